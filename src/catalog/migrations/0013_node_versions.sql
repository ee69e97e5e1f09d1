-- The version of each node's row in the node list. Writers only append to changed_nodes. load_membership assigns the
-- versions, so they are in the order of commits without a counter that every writer would lock.
CREATE TABLE changed_nodes (node_id int NOT NULL) WITH (vacuum_truncate = off);
CREATE TABLE node_versions (node_id int PRIMARY KEY, list_version bigint NOT NULL) WITH (vacuum_truncate = off);
CREATE INDEX ON node_versions (list_version);
INSERT INTO changed_nodes SELECT node_id FROM nodes;
