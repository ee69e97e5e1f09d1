-- The newest call of claim_archive_jobs for the tape. An attempt that is not newer claims nothing.
ALTER TABLE tape_datasets ADD last_mount_id bigint, ADD last_claim_id bigint;
