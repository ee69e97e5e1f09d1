"""Shows that the simulation can fail: removes each rule from the election's code, and searches for a violation.

Usage, in the repository's root: run_mutations.py SCHEDULE_COUNT [MUTATION...]
"""

import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCES = [*(Path(f"src/catalog_member/election{suffix}.cc") for suffix in ("", "_candidate", "_primary")),
           *Path(__file__).parent.glob("*.cc")]

# Each replaces the only occurrence of a text in SOURCES, whatever its line breaks.
MUTATIONS = {
    "learn_from_fewer": ("if (heard_count <", "if (heard_count + 1 <"),
    "vote_in_learned_term": ("has_learned_term_ = true; vote_ = name_;", "has_learned_term_ = true; vote_.clear();"),
    "accept_stale_echo": ("if (message.echoed_incarnation != incarnation_) return;", ""),
    "vote_twice": ("&& vote_.empty()", "&& vote_ != name_"),
    "report_unsaved": ("!voter.is_saved ||", ""),
    "report_unfenced": ("!voter.is_fenced ||", "(!voter.is_fenced && voter.name == name_) ||"),
    "count_any_majority": ("caught_up_count >= get_majority()", "members.size() >= get_majority()"),
    "catch_up_without_commit": ("&& server_.position >= WalPosition{state_.term, *lsn}", ""),
    "skip_confirmation": ("if (is_confirmed(reports))", ""),
    "ignore_positions": ("return report.position > server_.position;", "return false;"),
    "change_without_majority": ("if (holders.size() < get_majority()) return;", ""),
    "keep_stuck_candidate": ("!is_stuck &&", ""),
    "stay_caught_up_after_wal_loss": ("if (has_lost_wal) is_caught_up_ = false;", ""),
    "force_without_named_member": ("std::ranges::any_of(members, &ElectionStatus::is_forced)", "has_forced_member()"),
    "ignore_grown_inventory": ("state_.members.names.size() < 3;", "false;"),
    # These change the model of the executor.
    "keep_no_fallback": ("if (election.is_held_by_others(state_.position))", ""),
    "forget_abandoned_position": ("state_.position = previous_copy_.position;", "state_.position = {};"),
    "trust_crashed_server": ("if (!server_.is_answering()) ++state_.wal_loss_count;", ""),
    "ignore_shorter_wal": ("++state_.wal_loss_count; ++state_.copy_number;", ""),
    "copy_from_standby": ("|| !upstream_->is_primary()", ""),
}
# These are applied too. The fallback copy masks the loss of the abandoned position.
PREREQUISITES = {"forget_abandoned_position": ["keep_no_fallback"]}
LIVENESS_MUTATIONS = {"keep_stuck_candidate", "keep_no_fallback"}


def compile_source(text: str, object_path: Path) -> Path:
    command = ["g++", "-std=c++20", "-O2", "-w", "-Isrc", f"-I{Path(__file__).parent}", "-xc++", "-c", "-"]
    subprocess.run([*command, "-o", str(object_path)], input=text, text=True, check=True)
    return object_path


def build_mutant(name: str, objects: dict[Path, Path], directory: Path) -> Path:
    texts: dict[Path, str] = {}
    for mutation in [*PREREQUISITES.get(name, []), name]:
        original, replacement = MUTATIONS[mutation]
        pattern = re.compile(r"\s+".join(map(re.escape, original.split())))
        matches = [source for source in SOURCES for _ in pattern.finditer(source.read_text())]
        if len(matches) != 1:
            sys.exit(f"the text of mutation {mutation} occurs {len(matches)} times, expected 1")
        texts[matches[0]] = pattern.sub(replacement, texts.get(matches[0]) or matches[0].read_text())
    mutated = {source: compile_source(text, directory / f"{name}-{source.name}.o") for source, text in texts.items()}
    subprocess.run(["g++", *(objects | mutated).values(), "-lfmt", "-o", directory / name], check=True)
    return directory / name


def find_violation(program: Path, schedule_count: str) -> str | None:
    with subprocess.Popen([program, "1", schedule_count], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        kind = "liveness:" if program.name in LIVENESS_MUTATIONS else "safety:"
        violation = next((line.strip() for line in process.stdout if kind in line), None)
        process.kill()
    return violation


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    names = sys.argv[2:] or list(MUTATIONS)
    with tempfile.TemporaryDirectory() as directory_name, ThreadPoolExecutor() as pool:
        directory = Path(directory_name)
        object_paths = pool.map(lambda path: compile_source(path.read_text(), directory / f"{path.name}.o"), SOURCES)
        objects = dict(zip(SOURCES, object_paths))
        programs = list(pool.map(lambda name: build_mutant(name, objects, directory), names))
        violations = []
        for name, program in zip(names, programs):
            violations.append(find_violation(program, sys.argv[1]))
            print(f"{name}: {violations[-1] or 'NOT DETECTED'}", flush=True)
    sys.exit(0 if all(violations) else 1)


if __name__ == "__main__":
    main()
