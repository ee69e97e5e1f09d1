-- What verification has found on each catalog member. The primary's supervisor writes it.
CREATE TABLE member_alarms (
  member_name text PRIMARY KEY,
  message text NOT NULL
) WITH (vacuum_truncate = off);
