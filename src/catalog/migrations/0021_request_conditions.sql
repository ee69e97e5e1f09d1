-- Null for an outcome that was stored without it, which any conditions match.
ALTER TABLE request_outcomes ADD conditions_digest uuid;
