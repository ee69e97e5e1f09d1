-- See ApplyDecisions::unblocked_tape_ids and borrowing_tape_ids in scheduler_operations.h.
ALTER TABLE scheduler_state ADD unblocked_tape_ids int[] NOT NULL DEFAULT '{}',
                            ADD borrowing_tape_ids int[] NOT NULL DEFAULT '{}';
