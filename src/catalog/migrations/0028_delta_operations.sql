-- The statement that appended the delta: INSERT, UPDATE or DELETE. See record_traffic.
ALTER TABLE queue_deltas ADD operation text;
