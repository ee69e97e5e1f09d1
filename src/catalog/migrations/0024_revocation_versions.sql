-- See auth/revocation.h. The existing rows cover the same tokens as before.
ALTER TABLE revocations ADD version bigint NOT NULL DEFAULT 1, ADD clock_skew_s float8 NOT NULL DEFAULT 0;
UPDATE revocations SET clock_skew_s = 60 WHERE kind = 'subject' AND name LIKE '%#%';
