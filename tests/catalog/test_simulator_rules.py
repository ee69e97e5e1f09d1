"""The simulator repeats two rules that the catalog has in SQL: which jobs a mount claims, and which copy a recall
reads. Both implementations get the same generated steps, and must decide alike."""

import json
import os
import pathlib
import random
import subprocess

import pytest

BIN_DIRECTORY = pathlib.Path(os.environ.get("FTA_BIN_DIRECTORY", pathlib.Path(__file__).parents[2] / "build/test/bin"))
TAPE_IDS = range(1, 7)
# The simulator's tapes alternate between the libraries.
MODEL_TAPE_IDS = dict(zip(TAPE_IDS, (1, 3, 5, 2, 4, 6)))


class GeneratedCase:
    """Applies random steps to the catalog, and records them and their results in the simulator's terms."""

    def __init__(self, catalog, seed):
        self.catalog = catalog
        self.random = random.Random(seed)
        self.time_s = 0
        self.paths, self.file_ids, self.steps, self.results = [], [], [], []
        catalog.query("DELETE FROM drives")
        catalog.query("""INSERT INTO drives (drive_id, name, node_id, library_id) OVERRIDING SYSTEM VALUE
                         SELECT tape_id, name, %s, library_id FROM tapes""", catalog.servers[0]["node_id"])
        catalog.query("""CREATE OR REPLACE FUNCTION fta.get_time() RETURNS float8 LANGUAGE sql STABLE
                         RETURN current_setting('test.time_s')::float8""")

    def begin_step(self, written_tape_ids, **fields):
        self.time_s += self.random.choice((0.25, 0.5, 2))
        loaded_tape_ids = self.random.sample(TAPE_IDS, 2)
        # The costs differ in parity, because only the hash that breaks a tie is not the same in both.
        costs = [{"library_id": index + 1, "read_cost": 2 * self.random.randrange(20) + index,
                  "has_spare_drives": self.random.random() < 0.6, "writes_batches": self.random.random() < 0.5}
                 for index in range(2)]
        self.catalog.query("SELECT set_config('test.time_s', %s, false)", str(self.time_s))
        self.catalog.query("UPDATE drives SET loaded_tape_id = CASE WHEN drive_id = ANY (%s) THEN drive_id END",
                           loaded_tape_ids)
        self.catalog.query("DELETE FROM mounts WHERE tape_id <> ALL (%s)", list(written_tape_ids))
        self.catalog.require("apply_decisions", term=self.catalog.term, library_costs=costs, mounts=[
            {"drive_id": tape_id, "tape_id": tape_id, "kind": "write", "is_repack": False}
            for tape_id in written_tape_ids])
        self.steps.append({"time_s": self.time_s, "library_costs": costs, **fields,
                           "written_tape_ids": [MODEL_TAPE_IDS[tape_id] for tape_id in written_tape_ids],
                           "loaded_tape_ids": [MODEL_TAPE_IDS[tape_id] for tape_id in loaded_tape_ids]})

    def put_file(self):
        self.paths.append(f"/{int(12 * self.random.random() ** 2)}/{len(self.paths)}")
        self.begin_step(TAPE_IDS, action="put", path=self.paths[-1])
        request = self.catalog.begin_upload(self.paths[-1])
        self.file_ids.append(self.catalog.require("commit_upload", **request)["file_id"])

    def claim_and_record(self, tape_id):
        """Returns true if the queue may have more jobs."""
        limits = {"max_bypass_s": 8, "min_bytes": self.random.choice((50, 150, 250)), "max_bytes": 310,
                  "max_batch_bytes": 810, "batch_bytes_per_s": 20, "tape_free_bytes": 10**6}
        self.begin_step(TAPE_IDS, action="claim", tape_id=MODEL_TAPE_IDS[tape_id], claim=limits)
        mount = {"mount_id": self.catalog.get_value("SELECT mount_id FROM mounts WHERE tape_id = %s", tape_id)}
        tape = self.catalog.require("begin_mount", **mount)["tape"]
        claim = self.catalog.claim(mount, **limits)
        start = tape["end_position"]
        segments = [job | {"position": start + 200 * index, "length": 200} for index, job in enumerate(claim["jobs"])]
        self.catalog.require("record_segments", **mount, generation=tape["generation"], start_position=start,
                             end_position=start + 200 * len(segments), segments=segments)
        self.results.append([self.file_ids.index(job["file_id"]) for job in claim["jobs"]])
        return bool(segments) or claim["is_waiting"]

    def recall_file(self, index):
        self.begin_step(self.random.sample(TAPE_IDS, 2), action="recall", path=self.paths[index])
        self.catalog.stage(self.paths[index])
        tape_id = self.catalog.get_value("SELECT tape_id FROM recall_jobs WHERE file_id = %s", self.file_ids[index])
        self.results.append([MODEL_TAPE_IDS[tape_id]])


@pytest.mark.parametrize("seed", range(10))
def test_the_simulator_claims_and_recalls_like_the_catalog(catalog, seed):
    case = GeneratedCase(catalog, seed)
    while len(case.paths) < 80:
        case.put_file()
        while case.random.random() < 0.2 + seed / 30:
            case.claim_and_record(case.random.choice(TAPE_IDS))
    for tape_ids in (TAPE_IDS[:3], TAPE_IDS[3:]):
        while case.claim_and_record(case.random.choice(tape_ids)):
            pass
    catalog.evict_all()
    for index in case.random.sample(range(len(case.paths)), 20):
        case.recall_file(index)
    output = subprocess.check_output(BIN_DIRECTORY / "model-catalog-driver", input=json.dumps(case.steps), text=True)
    assert json.loads(output) == case.results
