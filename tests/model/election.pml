/*
 * The safety of the catalog's election (docs/election.md): a term promotes one member once, to the timeline of its
 * number, and every primary holds every commit that is ever acknowledged in an earlier term.
 *
 * Each BREAK_* macro removes one rule, and must make an assertion fail.
 *
 * Abstractions:
 * - A message is a read of its sender's state, on which the recipient acts in a later step. No step is forced, which
 *   covers loss, delay, pauses, downtime and partitions in either direction.
 * - Timeouts, the pre-vote, verification and successors only restrict who proposes a term. Here anyone may.
 * - Adopting a term, syncing it and fencing are one step. Others could only learn the term in between, and a candidate
 *   may raise its term without a reason.
 * - Any member may stream from any other without confirming, and rewind towards any higher position.
 * - A rewind is one step. The simulation covers copies that are unusable during a rewind or a clone.
 * - A follower is caught up once it has all its primary's WAL, which rule 5's quorum commit implies.
 */

/* Bounds. Sets of members are bit masks. Member 0 starts as the primary of term 1, and the others follow it. */
#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
#define ALL_MEMBERS ((1 << MEMBER_COUNT) - 1)
#ifndef FIRST_MEMBERS
#define FIRST_MEMBERS ALL_MEMBERS
#endif
#ifndef MAX_TERM
#define MAX_TERM 2 /* At most 4. */
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1 /* At most 2. Each promotion writes a record too, which can also be committed. */
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 0 /* At most 3. */
#endif
#define UNLIMITED 255
#ifndef MAX_RESTARTS
#define MAX_RESTARTS UNLIMITED
#endif
#ifndef CANDIDATES /* The others adopt a term only to learn, vote or follow, and stream only as followers. */
#define CANDIDATES ALL_MEMBERS
#endif
#ifndef CHANGED_MEMBERS
#define CHANGED_MEMBERS ALL_MEMBERS
#endif
#ifndef RESTARTING_MEMBERS
#define RESTARTING_MEMBERS ALL_MEMBERS
#endif

#define NONE 255
#define ABSTAINED 254
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* A member list is (term, version, members) in one number, so that newer lists are greater. */
#define MAKE_LIST(list_term, version, members) ((list_term) << 7 | (version) << 5 | (members))
#define MEMBERS (list[self] & ALL_MEMBERS)
#define MAJORITY (COUNT(MEMBERS) / 2 + 1)
#define IS_MAJORITY(set) (COUNT((set) & MEMBERS) >= MAJORITY)
#define IS_EVERY_MEMBER(set) (((set) & MEMBERS) == MEMBERS)

/* WAL is a set of records, with three bits for each timeline, so that higher positions are greater. 0 is empty. */
#define FIRST_RECORD(timeline) BIT(3 * ((timeline) - 1))
#define TIMELINE(records) (((records) >= 1) + ((records) >= 8) + ((records) >= 64) + ((records) >= 512))
#define LOWEST_BIT(set) ((set) & -(set))
#define FIRST_DIFFERENCE LOWEST_BIT(wal[self] ^ wal[peer])
#define IS_BEHIND_PEER (FIRST_DIFFERENCE > wal[self])
#define HAS_FORKED_FROM_PEER (wal[self] != wal[peer] && FIRST_DIFFERENCE <= wal[self] && FIRST_DIFFERENCE <= wal[peer])

/* On each member's disk. */
byte term[MEMBER_COUNT] = 1;
short wal[MEMBER_COUNT] = 1;
short list[MEMBER_COUNT] = MAKE_LIST(1, 0, FIRST_MEMBERS);

/* In each member's memory. followed_term is the term in the standby's name, or 0 while it confirms nothing. */
bool has_learned[MEMBER_COUNT] = true, is_caught_up[MEMBER_COUNT] = true;
byte heard[MEMBER_COUNT], vote[MEMBER_COUNT] = ABSTAINED, followed_term[MEMBER_COUNT] = 1;
byte primaries = 1, confirmers[MEMBER_COUNT]; /* Who has confirmed a primary's last record. */
byte voters[MEMBER_COUNT], reporters[MEMBER_COUNT], caught_up_reporters[MEMBER_COUNT];
short highest_report[MEMBER_COUNT];

/* What no member knows: the history, and what remains of the bounds. */
short timeline_wal[MAX_TERM + 1], acknowledged = 1;
byte promoted[MAX_TERM + 1];
short past_lists[MAX_TERM + MAX_CHANGES] = MAKE_LIST(1, 0, FIRST_MEMBERS);
byte list_count = 1, old_member = NONE;
byte writes_left = MAX_WRITES, changes_left = MAX_CHANGES, restarts_left = MAX_RESTARTS;

hidden byte k, matching;

#define IS_PRIMARY(member) HAS(primaries, member)
#define WAS_PROMOTED(member, in_term) (timeline_wal[in_term] && promoted[in_term] == (member))

inline check_acknowledged_commits() {
  for (k : 2 .. MAX_TERM) {
    assert(!timeline_wal[k] || !(acknowledged & (FIRST_RECORD(k) - 1) & ~timeline_wal[k]))
  }
  skip
}

inline discard_reports() {
  voters[self] = 0; reporters[self] = 0; caught_up_reporters[self] = 0; highest_report[self] = 0
}

inline stop_leading() {
  primaries = primaries & ~BIT(self); confirmers[self] = 0; discard_reports()
}

inline adopt_term(new_term) {
  term[self] = new_term;
  vote[self] = (has_learned[self] -> NONE : ABSTAINED);
#ifndef BREAK_FENCE
  followed_term[self] = 0; /* Rule 4. */
#endif
  stop_leading()
}

inline adopt_peer_term() {
  if
  :: term[peer] > term[self] -> adopt_term(term[peer])
  :: else
  fi
}

inline start_incarnation() {
  has_learned[self] = false; is_caught_up[self] = false; heard[self] = 0; vote[self] = ABSTAINED;
  followed_term[self] = 0; /* Rule 1. */
  stop_leading()
}

inline restart_member() {
  restarts_left = (restarts_left == UNLIMITED -> UNLIMITED : restarts_left - 1);
#ifdef BREAK_SYNC_TERM
  term[self] = TIMELINE(wal[self]);
#endif
  start_incarnation()
}

inline publish_list(new_list) {
  list[self] = new_list; past_lists[list_count] = list[self]; list_count++
}

/* Rule 2. */
#ifdef BREAK_LEARN_TERM /* A majority that includes the member itself. */
#define HAS_HEARD_ENOUGH IS_MAJORITY(heard[self] | BIT(self))
#else
#define HAS_HEARD_ENOUGH (IS_MAJORITY(heard[self]) || IS_EVERY_MEMBER(heard[self] | BIT(self)))
#endif

inline finish_learning() {
  has_learned[self] = true; heard[self] = 0;
#ifdef BREAK_ABSTAIN
  vote[self] = NONE
#endif
}

/* Rule 3. */
#ifdef BREAK_VOTE_ONCE
#define MAY_VOTE (vote[self] != ABSTAINED && vote[self] != self)
#else
#define MAY_VOTE (vote[self] == NONE)
#endif

/* Rule 5. */
#ifdef BREAK_CAUGHT_UP
#define HAS_QUORUM IS_MAJORITY(reporters[self])
#else
#define HAS_QUORUM (IS_MAJORITY(caught_up_reporters[self]) || COUNT(reporters[self] & MEMBERS) > MAJORITY || \
                    IS_EVERY_MEMBER(reporters[self]))
#endif

/* Rule 7. PostgreSQL picks a timeline above every one that it knows, whatever the term. */
#if defined(BREAK_HIGHEST_POSITION)
#define HAS_PROMOTABLE_WAL (TIMELINE(wal[self]) < term[self])
#elif defined(BREAK_TIMELINE_BELOW_TERM)
#define HAS_PROMOTABLE_WAL (wal[self] >= highest_report[self])
#else
#define HAS_PROMOTABLE_WAL (wal[self] >= highest_report[self] && TIMELINE(wal[self]) < term[self])
#endif

/* Rule 8. */
#ifdef BREAK_STANDBY_NAME /* Whoever streams from a primary confirms its commits. */
#define CONFIRMS_TO_PEER (IS_PRIMARY(peer) && MAY_STREAM)
#else
#define CONFIRMS_TO_PEER (IS_PRIMARY(peer) && followed_term[self] == term[peer])
#endif

/* A rewind reads whichever server has its source's address by then, so it must check that server. */
#ifdef BREAK_REWIND_SOURCE
#define IS_REWIND_SOURCE (wal[peer] > wal[self] || WAS_PROMOTED(peer, term[self]))
#else
#define IS_REWIND_SOURCE (wal[peer] > wal[self] || (IS_PRIMARY(peer) && term[peer] == term[self]))
#endif

inline record_report(reporter) {
  voters[self] = voters[self] & ~BIT(reporter);
  reporters[self] = reporters[self] | BIT(reporter);
  caught_up_reporters[self] = caught_up_reporters[self] | is_caught_up[reporter] << reporter;
  highest_report[self] = (wal[reporter] > highest_report[self] -> wal[reporter] : highest_report[self])
}

inline mark_caught_up() {
  is_caught_up[self] = true; old_member = (old_member == self -> NONE : old_member)
}

inline append_record(record) {
  wal[self] = wal[self] | (record); timeline_wal[term[self]] = wal[self]; confirmers[self] = 0
}

#define OWN_RECORDS (wal[self] & -FIRST_RECORD(term[self])) /* WAL that has these has all before them too. */
#define MAY_STREAM \
  (!IS_PRIMARY(self) && has_learned[self] && (HAS(CANDIDATES, self) || WAS_PROMOTED(peer, followed_term[self])))
#define MAY_RESTART (restarts_left && HAS(RESTARTING_MEMBERS, self))
#define HAS_COMMITTED (IS_PRIMARY(self) && IS_MAJORITY(confirmers[self] | BIT(self)))

/* Rule 9. */
#ifdef BREAK_SAME_LIST
#define HAS_SAME_LIST true
#else
#define HAS_SAME_LIST (list[peer] == list[self])
#endif
#ifdef BREAK_COMMIT_BEFORE_CHANGE
#define MAY_CHANGE_LIST IS_PRIMARY(self)
#else
#define MAY_CHANGE_LIST HAS_COMMITTED
#endif
#ifdef BREAK_THREE_MEMBERS
#define MIN_LIST_SIZE 2
#else
#define MIN_LIST_SIZE 3
#endif

/* The steps that one member takes by itself. */
proctype run_member(byte self) {
  byte choice;
end:
  do
  :: d_step { MAY_RESTART -> restart_member() }
  /* An old or empty disk: any prefix of any timeline up to its own, the lowest term for that, and any earlier list. */
  :: atomic { MAY_RESTART && (old_member == NONE || old_member == self) ->
       old_member = self;
       select (choice : 0 .. TIMELINE(wal[self]));
       wal[self] = (timeline_wal[choice] < wal[self] -> timeline_wal[choice] : wal[self]);
       select (choice : 0 .. 3 * TIMELINE(wal[self]));
       wal[self] = wal[self] & (BIT(choice) - 1);
       select (choice : 0 .. list_count - 1);
       list[self] = (past_lists[choice] < list[self] -> past_lists[choice] : list[self]);
       choice = 0;
       term[self] = (TIMELINE(wal[self]) > list[self] >> 7 -> TIMELINE(wal[self]) : list[self] >> 7);
       restart_member();
#ifdef BREAK_START_FENCED
       followed_term[self] = TIMELINE(wal[self])
#endif
     }
  :: d_step { !has_learned[self] && HAS_HEARD_ENOUGH -> finish_learning() }
  :: d_step { term[self] < MAX_TERM && HAS(CANDIDATES, self) -> adopt_term(term[self] + 1) }
  :: d_step { vote[self] == NONE && HAS(CANDIDATES & MEMBERS, self) -> vote[self] = self }
  /* Rule 6: only those who hold the promise at this moment can repeat their reports afterwards. */
  :: d_step { vote[self] == self && !reporters[self] ->
       matching = 0;
       for (k : 0 .. MEMBER_COUNT - 1) { matching = matching | (vote[k] == self && term[k] == term[self]) << k }
#ifdef BREAK_CONFIRM
       matching = ALL_MEMBERS;
#endif
       if
       :: IS_MAJORITY(matching) -> voters[self] = matching & MEMBERS; record_report(self)
       :: else
       fi
     }
  :: d_step { reporters[self] && HAS_QUORUM && HAS_PROMOTABLE_WAL ->
       assert(!timeline_wal[term[self]] && TIMELINE(wal[self]) < term[self]);
       primaries = primaries | BIT(self); promoted[term[self]] = self; vote[self] = ABSTAINED; followed_term[self] = 0;
       discard_reports();
       append_record(FIRST_RECORD(term[self]));
#if MAX_CHANGES > 0 && !defined(BREAK_STAMP_LIST)
       publish_list(MAKE_LIST(term[self], 0, MEMBERS));
#endif
       check_acknowledged_commits()
     }
  :: d_step { IS_PRIMARY(self) && writes_left ->
       writes_left--;
       append_record(OWN_RECORDS << 1)
     }
  :: d_step { HAS_COMMITTED ->
       acknowledged = acknowledged | OWN_RECORDS; mark_caught_up(); check_acknowledged_commits()
     }
  od
}

/* The steps of `self` that involve `peer`. */
proctype run_pair(byte self; byte peer) {
end:
  do
  /* A status arrives. */
  :: d_step { !has_learned[self] || list[peer] > list[self] ->
       adopt_peer_term();
       if
       :: list[peer] > list[self] -> list[self] = list[peer]; discard_reports()
       :: else
       fi;
       heard[self] = (has_learned[self] -> 0 : heard[self] | BIT(peer));
       if
       :: !has_learned[self] && HAS_HEARD_ENOUGH -> finish_learning()
       :: else
       fi
     }
  :: d_step { has_learned[self] && vote[peer] == peer &&
              (term[peer] > term[self] || (term[peer] == term[self] && MAY_VOTE)) ->
       adopt_peer_term(); vote[self] = peer
     }
  :: d_step { HAS(voters[self], peer) && vote[peer] == self && term[peer] == term[self] && HAS_SAME_LIST ->
       record_report(peer)
     }
  :: d_step { has_learned[self] && IS_PRIMARY(peer) && term[peer] >= term[self] && followed_term[self] != term[peer] ->
       adopt_peer_term(); followed_term[self] = term[self]; vote[self] = ABSTAINED; discard_reports()
     }
  :: d_step { MAY_STREAM && IS_BEHIND_PEER -> wal[self] = wal[self] | FIRST_DIFFERENCE }
  :: d_step { MAY_STREAM && HAS_FORKED_FROM_PEER && IS_REWIND_SOURCE ->
       wal[self] = wal[self] & (FIRST_DIFFERENCE - 1)
     }
  :: d_step { CONFIRMS_TO_PEER && wal[self] == wal[peer] ->
       confirmers[peer] = confirmers[peer] | BIT(self); mark_caught_up()
     }
  /* Rule 9: the primary adds or removes `peer`. */
  :: d_step { changes_left && HAS(CHANGED_MEMBERS, peer) && MAY_CHANGE_LIST ->
       matching = 0;
       for (k : 0 .. MEMBER_COUNT - 1) { matching = matching | (list[k] == list[self] && term[k] == term[self]) << k }
#ifdef BREAK_SYNC_BEFORE_CHANGE
       matching = ALL_MEMBERS;
#endif
       if
       :: IS_MAJORITY(matching) && COUNT(MEMBERS & ~BIT(peer)) >= MIN_LIST_SIZE ->
          changes_left--;
          publish_list((list[self] ^ BIT(peer)) + MAKE_LIST(0, 1, 0))
       :: else
       fi
     }
  od
}

init {
  byte member, other;
  atomic {
    followed_term[0] = 0;
    timeline_wal[1] = wal[0];
    for (member : 0 .. MEMBER_COUNT - 1) {
      run run_member(member);
      for (other : 0 .. MEMBER_COUNT - 1) {
        if
        :: other != member -> run run_pair(member, other)
        :: else
        fi
      }
    }
  }
}
