/*
 * The life cycle of a file: write, record, evict, recall, delete, repack and reclaim, with crashes and stale owners.
 *
 * A d_step on catalog variables is one transaction under the row locks of R4. Any process can be delayed between two
 * steps, which is a pause, and the leader can revoke any mount at any time. File 0 goes through the whole cycle. File 1
 * is only archived, so that a stale writer has something to overwrite. One tape copy is required, because copies are
 * independent. Each BREAK_* macro removes one rule, and must make a check fail.
 */
#define NONE 255
#define TAPE_COUNT 2
#define SLOT_COUNT 3
#define MAX_MOUNT_COUNT 3
#define RECALLED 2 /* Replicas 0 and 1 are the upload's. */
#define BIT(replica) (1 << (replica))
#define SLOT(tape, position) slots[(tape) * SLOT_COUNT + (position)]

mtype = { absent, uploading, aborted, live, deleted, purged };

/* The catalog. Sets of replicas are bit masks. */
mtype state = absent;
byte replica_rows, unlink_orders;
bool is_pinned, has_job[2];
byte claimed_by[2], segment_tape[2] = NONE, segment_position[2];
byte generation[TAPE_COUNT], end_position[TAPE_COUNT], mount_of[TAPE_COUNT], mount_count;
bool is_repacking[TAPE_COUNT];

/* Disks and tapes. A slot holds a file's number plus one. */
byte on_disk, marked, referenced, destroyed;
byte slots[TAPE_COUNT * SLOT_COUNT], label[TAPE_COUNT];
bool is_cartridge_locked[TAPE_COUNT];

#define IS_ON_TAPE(file) (segment_tape[file] != NONE && SLOT(segment_tape[file], segment_position[file]) == (file) + 1 && \
                          label[segment_tape[file]] == generation[segment_tape[file]])
#define IS_EVICTABLE (segment_tape[0] != NONE && !has_job[0] && !is_pinned)

active proctype monitor() {
end:
  do
  /* P2: the catalog's segments are on tape. */
  :: atomic { (segment_tape[0] != NONE && !IS_ON_TAPE(0)) || (segment_tape[1] != NONE && !IS_ON_TAPE(1)) -> assert(false) }
  /* P1: an acknowledged file survives the loss of one disk. */
  :: atomic { state == live && !(replica_rows & on_disk) && !IS_ON_TAPE(0) -> assert(false) }
  /* P4: a replica stays while it is read, and a pinned file keeps its replica. */
  :: atomic { referenced & ~(on_disk | destroyed) -> assert(false) }
  :: atomic { is_pinned && !replica_rows -> assert(false) }
  /* P3: nothing of a purged file comes back, and what remains on disk has its unlink order. */
  :: atomic { state == purged && (replica_rows || segment_tape[0] != NONE || (on_disk & 3 & ~unlink_orders)) -> assert(false) }
  od
}

active proctype gateway() {
  d_step { state = uploading; has_job[1] = true }
  on_disk = BIT(0);
#ifndef BREAK_SECOND_REPLICA
  d_step { on_disk = on_disk | BIT(1); unlink_orders = (state == aborted -> 3 : 0) }
#endif
  d_step {
    if
#ifdef BREAK_UPLOAD_FENCE
    :: state == aborted -> state = live; replica_rows = 3; has_job[0] = true
#endif
    :: state == uploading -> state = live; replica_rows = 3; has_job[0] = true
    :: else
    fi
  }
}

/* The steps that need no local state: cleanup, unlink, pins, delete, purge, and the leader's work. */
active proctype environment() {
end:
  do
  :: d_step { state == uploading -> state = aborted; unlink_orders = 3 }
  :: d_step { state == live && !destroyed && (on_disk & BIT(0)) -> destroyed = BIT(0); on_disk = on_disk & ~BIT(0) }
#ifdef BREAK_READER_REFERENCE
  :: d_step { unlink_orders -> on_disk = on_disk & ~unlink_orders; unlink_orders = 0 }
#else
  :: d_step { unlink_orders & ~referenced -> on_disk = on_disk & ~(unlink_orders & ~referenced); unlink_orders = unlink_orders & referenced }
#endif
  :: d_step { state == live && replica_rows && segment_tape[0] != NONE -> is_pinned = !is_pinned }
  :: d_step { state == live -> state = deleted }
  :: d_step {
       state == deleted -> state = purged; unlink_orders = unlink_orders | replica_rows; replica_rows = 0;
       is_pinned = false; has_job[0] = false; claimed_by[0] = 0; segment_tape[0] = NONE
     }
  :: d_step { segment_tape[0] == 0 -> is_repacking[0] = true }
  :: d_step { segment_tape[0] == 0 && is_repacking[0] && replica_rows -> has_job[0] = true }
  :: d_step {
       end_position[0] > 0 && segment_tape[0] != 0 && segment_tape[1] != 0 && !mount_of[0] ->
       generation[0]++; end_position[0] = 0; is_repacking[0] = false
     }
  :: d_step { mount_of[0] -> mount_of[0] = 0 }
  :: d_step { mount_of[1] -> mount_of[1] = 0 }
  od
}

active proctype evictor() {
  byte candidates;
end:
  do
  :: d_step { (replica_rows & ~referenced) && IS_EVICTABLE -> candidates = replica_rows & ~referenced; marked = candidates }
     d_step {
       if
#ifdef BREAK_EVICTION_RECHECK
       :: true ->
#else
       :: IS_EVICTABLE ->
#endif
          unlink_orders = unlink_orders | (candidates & replica_rows); replica_rows = replica_rows & ~candidates
       :: else
       fi;
       marked = 0; candidates = 0
     }
  od
}

active proctype reader() {
  byte located;
end:
  d_step { state == live && replica_rows -> located = replica_rows }
  d_step { referenced = located & on_disk & ~marked; located = 0 }
  referenced = 0
}

active proctype recall() {
  byte tape, position;
end:
  d_step { segment_tape[0] != NONE && !replica_rows -> tape = segment_tape[0]; position = segment_position[0] }
  d_step { on_disk = on_disk | (SLOT(tape, position) == 1 -> BIT(RECALLED) : 0); tape = 0; position = 0 }
  d_step {
    if
#ifdef BREAK_PUBLISH_CHECK
    :: (on_disk & BIT(RECALLED)) -> replica_rows = replica_rows | BIT(RECALLED)
#else
    :: (on_disk & BIT(RECALLED)) && state == live -> replica_rows = replica_rows | BIT(RECALLED)
#endif
    :: else -> unlink_orders = unlink_orders | BIT(RECALLED)
    fi
  }
}

#define IS_CLAIM_HELD(file) (claimed_by[file] && (claimed_by[file] == mount_of[0] || claimed_by[file] == mount_of[1]))
#define IS_MOUNT_VALID (mount_of[tape] == mount)

active [2] proctype tape_server() {
  byte tape, mount, position, file, index, read_generation;
end:
  atomic {
    mount_count < MAX_MOUNT_COUNT && (has_job[0] || has_job[1]);
    if
    :: !mount_of[0] && !is_repacking[0] -> tape = 0
    :: !mount_of[1] -> tape = 1
    :: else -> goto end
    fi;
    mount_count++; mount = mount_count; mount_of[tape] = mount
  }
#ifndef BREAK_CARTRIDGE_ORDER
  d_step { !is_cartridge_locked[tape] -> is_cartridge_locked[tape] = true }
#endif
  atomic {
    position = end_position[tape]; read_generation = generation[tape];
    if
    :: IS_MOUNT_VALID && has_job[0] && !IS_CLAIM_HELD(0) && (replica_rows & on_disk) -> file = 0
    :: IS_MOUNT_VALID && has_job[1] && !IS_CLAIM_HELD(1) -> file = 1
    :: true -> goto finish
    fi;
    claimed_by[file] = mount
  }
#ifdef BREAK_CARTRIDGE_ORDER
  d_step { !is_cartridge_locked[tape] -> is_cartridge_locked[tape] = true }
#endif
  d_step {
    for (index : position .. SLOT_COUNT - 1) { SLOT(tape, index) = 0 }
    SLOT(tape, position) = file + 1; label[tape] = (position == 0 -> read_generation : label[tape]); index = 0
  }
  atomic {
    if
    :: true /* The server crashes before it records. */
#ifdef BREAK_RECORD_FENCE
    :: true ->
#else
    :: IS_MOUNT_VALID && end_position[tape] == position ->
#endif
       end_position[tape] = position + 1;
       if
       :: has_job[file] && claimed_by[file] == mount ->
          has_job[file] = false; segment_tape[file] = tape; segment_position[file] = position
       :: else
       fi
    fi;
finish:
    claimed_by[file] = (claimed_by[file] == mount -> 0 : claimed_by[file]);
    mount_of[tape] = (IS_MOUNT_VALID -> 0 : mount_of[tape]);
    is_cartridge_locked[tape] = false;
    tape = 0; mount = 0; position = 0; file = 0; read_generation = 0;
    goto end
  }
}
