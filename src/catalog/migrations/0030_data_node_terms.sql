-- False until a buffer or tape node opens a session in the term. No request can be acknowledged before that.
ALTER TABLE terms ADD can_change_data boolean NOT NULL DEFAULT true;
