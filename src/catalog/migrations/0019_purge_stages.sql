-- Each stage of the purge finds its next task without reading those of the other; see take_purge_task.
CREATE INDEX ON purge_queue ((directory_id IS NOT NULL), (purge_id + 0));
