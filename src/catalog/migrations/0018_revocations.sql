-- See auth/revocation.h.
CREATE TABLE revocations (
  kind text NOT NULL,
  name text NOT NULL,
  is_blocked boolean NOT NULL,
  revoked_at_s float8 NOT NULL,
  revoked_by text NOT NULL,
  PRIMARY KEY (kind, name)
);

-- Changes with that table. Zero until the first revocation.
ALTER TABLE cluster ADD revocations_version bigint NOT NULL DEFAULT 0;
