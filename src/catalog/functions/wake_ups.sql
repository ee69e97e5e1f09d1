-- The changes that cause each wake-up of wake_ups.h. Triggers, so that no function that makes such a change can omit
-- it. Names are qualified, because repair tools change these tables outside execute_batch.

-- Sends the wake-up that the trigger's argument names.
CREATE FUNCTION send_wake_up() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE ignored text := fta.wake_subscribers(TG_ARGV[0]);  -- An assignment is cheaper than PERFORM.
BEGIN
  RETURN NULL;
END $$;

CREATE FUNCTION record_node_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO public.changed_nodes VALUES (NEW.node_id);
  PERFORM fta.wake_subscribers('nodes'), fta.wake_subscribers('tick');
  RETURN NULL;
END $$;
CREATE TRIGGER on_change AFTER INSERT OR UPDATE ON nodes FOR EACH ROW EXECUTE FUNCTION record_node_change();
CREATE TRIGGER wake_nodes AFTER UPDATE ON leader FOR EACH ROW EXECUTE FUNCTION send_wake_up('nodes');
CREATE TRIGGER wake_nodes AFTER UPDATE ON cluster FOR EACH ROW EXECUTE FUNCTION send_wake_up('nodes');

CREATE FUNCTION wake_buffer_nodes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fta.wake_subscribers('notices/' || node_id) FROM new_rows GROUP BY node_id;
  RETURN NULL;
END $$;
CREATE TRIGGER wake_notices AFTER INSERT ON replica_notices REFERENCING NEW TABLE new_rows
  EXECUTE FUNCTION wake_buffer_nodes();

CREATE FUNCTION wake_tape_server() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_TABLE_NAME = 'tapes' THEN
    PERFORM fta.wake_subscribers('mounts/' || node_id) FROM public.mounts WHERE tape_id = NEW.tape_id;
  ELSE
    PERFORM fta.wake_subscribers('mounts/' || coalesce(NEW.node_id, OLD.node_id));
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER wake_mounts AFTER INSERT OR DELETE OR UPDATE OF should_stop ON mounts FOR EACH ROW
  EXECUTE FUNCTION wake_tape_server();
CREATE TRIGGER wake_mounts AFTER UPDATE OF is_up ON drives FOR EACH ROW EXECUTE FUNCTION wake_tape_server();
CREATE TRIGGER wake_mounts AFTER UPDATE OF is_disabled, is_retired, is_repacking, intact_length ON tapes FOR EACH ROW
  EXECUTE FUNCTION wake_tape_server();

-- The leader waits for a wake-up only while there is no mount, so changes of mounts need none.
CREATE TRIGGER wake_tick AFTER INSERT ON queue_deltas FOR EACH ROW EXECUTE FUNCTION send_wake_up('tick');
CREATE TRIGGER wake_tick AFTER INSERT ON changed_tapes EXECUTE FUNCTION send_wake_up('tick');
CREATE TRIGGER wake_tick AFTER INSERT OR UPDATE ON drives FOR EACH ROW EXECUTE FUNCTION send_wake_up('tick');

CREATE TRIGGER wake_purge AFTER INSERT ON purge_queue FOR EACH ROW EXECUTE FUNCTION send_wake_up('purge');
CREATE TRIGGER wake_repairs AFTER INSERT ON repair_cursors EXECUTE FUNCTION send_wake_up('repairs');
CREATE TRIGGER wake_repacks AFTER INSERT OR UPDATE ON repack_cursors FOR EACH ROW
  EXECUTE FUNCTION send_wake_up('repacks');
CREATE TRIGGER wake_repacks AFTER INSERT ON class_scans FOR EACH ROW EXECUTE FUNCTION send_wake_up('repacks');
CREATE TRIGGER wake_repacks AFTER INSERT ON copied_files FOR EACH ROW EXECUTE FUNCTION send_wake_up('repacks');
CREATE TRIGGER wake_reclaim AFTER UPDATE ON tapes FOR EACH ROW
  WHEN (NEW.live_file_count = 0 OR NEW.intact_length IS NOT NULL OR NEW.repack_position > 0)
  EXECUTE FUNCTION send_wake_up('reclaim');
CREATE TRIGGER wake_links AFTER UPDATE OF needs_rewrite ON entry_links FOR EACH ROW
  WHEN (NEW.needs_rewrite) EXECUTE FUNCTION send_wake_up('links');
CREATE TRIGGER wake_pins AFTER INSERT ON pin_waiters FOR EACH ROW EXECUTE FUNCTION send_wake_up('pins');

-- Part of each tick. These tasks can leave work undone, for reasons that end with no change that a trigger sees.
CREATE FUNCTION wake_postponed_tasks(purge_lag_s float8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF purge_lag_s > 0 THEN PERFORM wake_subscribers('purge'); END IF;
  IF get_blocked_users() <> '{}' OR (SELECT min(user_name) FROM pin_waiters) IS NOT NULL THEN
    PERFORM wake_subscribers('pins');
  END IF;
END $$;
