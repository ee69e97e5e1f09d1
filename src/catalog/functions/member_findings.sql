-- Called by the primary's supervisor, outside execute_batch; see catalog_member/findings_publisher.h. `request` is
-- that of set_disputes with the further member `alarms`, which maps member names to messages and replaces all earlier
-- ones.
CREATE FUNCTION set_member_findings(request jsonb) RETURNS jsonb LANGUAGE plpgsql SET search_path = fta, public AS $$
BEGIN
  DELETE FROM member_alarms;
  INSERT INTO member_alarms SELECT * FROM jsonb_each_text(request->'alarms');
  RETURN set_disputes(request);
END $$;
