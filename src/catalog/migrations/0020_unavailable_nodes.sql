-- For the view located_replicas.
CREATE INDEX ON nodes (node_id) WHERE NOT (is_alive AND is_ready);
