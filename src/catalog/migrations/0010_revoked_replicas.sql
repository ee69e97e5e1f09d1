-- The replicas of an upload that have been replaced, or whose node has restarted or lost its lease. The upload cannot
-- commit while replica_ids holds one of them.
ALTER TABLE uploads ADD revoked_replica_ids bigint[] NOT NULL DEFAULT '{}';
