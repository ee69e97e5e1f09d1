#include "catalog_member/comparison.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "catalog_member/file_comparison.h"
#include "catalog_member/pass.h"
#include "catalog_member/transaction_statuses.h"
#include "common/clock.h"

namespace fta::catalog_member {
namespace {

// A range whose digests differ is divided into ranges of this size, and only those that differ are read item by item.
constexpr int64_t kItemRangeBlockCount = 16;
// The delay before each repeated read of differing items. Two reads decide for row versions. The others are for items
// that can return to an earlier value: index pages, and rows of system catalogs that are updated in place.
constexpr std::array kRereadDelaysS = {0.0, 0.0, 0.005, 0.02};
// Most indexes are this small, and planning a query for each would take longer than reading them.
constexpr int64_t kSmallIndexBlockCount = 8;
constexpr size_t kIndexGroupSize = 32;
constexpr size_t kMaxFileIdCount = 1'000'000;

struct Item {
  std::string tid;
  int64_t hash = 0;
  FTA_FIELDS(Item, tid, hash)

  bool operator<(const Item& other) const { return std::tie(hash, tid) < std::tie(other.hash, other.tid); }
  int64_t get_block() const { return std::stoll(tid.substr(1)); }
};

using ItemSets = std::array<std::set<Item>, 2>;  // By member.

struct Reference {
  bool is_tape = false;
  int64_t id = 0;
  FTA_FIELDS(Reference, is_tape, id)
};

// Columns are recognized by name. The entry_id of a file is its file_id.
constexpr const char* kReferencesSql = R"(
  SELECT key ~ 'tape' AS is_tape, id
  FROM (SELECT to_jsonb(source.*) FROM ONLY {} source WHERE ctid = ANY ('{{"{}"}}'::tid[])) differing(fields),
       jsonb_each(fields), jsonb_path_query(value, '$[*] ? (@.type() == "number")') id
  WHERE key ~ '(^|_)(file|tape)_ids?$' OR key = 'entry_id' AND fields->>'is_directory' = 'false')";

// The names of WAL segments and of history files start with their timeline.
constexpr const char* kLatestTimelineSql =
    "SELECT max(left(name, 8)) FROM pg_ls_dir('pg_wal') name WHERE name ~ '^[0-9A-F]{8}'";

// Returns the items that only one member has, and that no concurrent write explains. The members are read in turn, each
// after it has caught up with the other's last read. An item exists for one interval of the history, so an item that
// one member has in two reads must be in the other member's read between them.
Result<ItemSets> find_unmatched_items(MemberPair& members, const std::string& item_query) {
  ItemSets unmatched;
  const auto first_reads = FTA_TRY(members.query_rows<Item>(item_query));
  for (const size_t index : {0, 1}) {
    unmatched[index] = {first_reads[index].begin(), first_reads[index].end()};
    for (const Item& item : first_reads[1 - index]) unmatched[index].erase(item);
  }
  for (const double delay_s : kRereadDelaysS) {
    for (const size_t index : {0, 1}) {
      if (unmatched[0].empty() && unmatched[1].empty()) return unmatched;
      sleep_for(delay_s);
      FTA_TRY(members.sessions[index].catch_up_with(members.sessions[1 - index]));
      std::set<Item> remaining;
      for (const Item& item : FTA_TRY(members.sessions[index].query_rows<Item>(item_query))) {
        remaining.insert(unmatched[index].extract(item));
        unmatched[1 - index].erase(item);
      }
      unmatched[index] = std::move(remaining);
    }
  }
  return unmatched;
}

// Two standbys at one position can have different snapshots: one that started from a list of running transactions hides
// the commits that were then waiting for their quorum, until it replays a later commit. Erases the rows that this
// explains.
Status erase_rows_of_hidden_commits(MemberPair& members, const Relation& relation, ItemSets& items) {
  constexpr const char* kSql = R"(
    SELECT ctid AS tid FROM ONLY {0}
    WHERE ctid = ANY ('{{"{1}"}}'::tid[]) AND ARRAY[xmin, xmax] && ARRAY(
      SELECT id::text::xid8::xid
      FROM generate_series(least(pg_snapshot_xmin('{2}'), pg_snapshot_xmin('{3}'))::text::bigint,
                           greatest(pg_snapshot_xmax('{2}'), pg_snapshot_xmax('{3}'))::text::bigint) id
      WHERE pg_visible_in_snapshot(id::text::xid8, '{2}') <> pg_visible_in_snapshot(id::text::xid8, '{3}')))";
  for (const size_t index : {0, 1}) {
    if (items[index].empty()) continue;
    const auto snapshots = FTA_TRY(members.query_texts("SELECT pg_current_snapshot() WHERE pg_is_in_recovery()"));
    if (snapshots[0].empty() || snapshots[1].empty()) return {};
    std::vector<std::string> tids;
    for (const Item& item : items[index]) tids.push_back(item.tid);
    const std::string sql = fmt::format(kSql, relation.name, fmt::join(tids, "\",\""), snapshots[0], snapshots[1]);
    for (const Item& row : FTA_TRY(members.sessions[index].query_rows<Item>(sql))) {
      std::erase_if(items[index], [&](const Item& item) { return item.tid == row.tid; });
    }
  }
  return {};
}

// Returns the relations that either member has, each with the greater of its sizes, and locked only if both are.
Result<std::map<int64_t, Relation>> merge_relations(MemberPair& members, std::optional<int64_t> oid = {}) {
  std::map<int64_t, Relation> merged;
  const auto lists = FTA_TRY(members.query_both([&](Session& session) { return list_all_relations(session, oid); }));
  for (const std::vector<Relation>& relations : lists) {
    for (const Relation& relation : relations) {
      Relation& entry = merged.emplace(relation.oid, relation).first->second;
      entry.block_count = std::max(entry.block_count, relation.block_count);
      if (relation.locked_file_path.empty()) entry.locked_file_path.clear();
    }
  }
  return merged;
}

class ComparisonPass {
 public:
  ComparisonPass(const ConnectionParameters& first, const ConnectionParameters& second, const PassOptions& options,
                 const std::stop_token& stop)
      : options_(options), stop_(stop) {
    for (int index = 0; index < options.thread_count; ++index) {
      pairs_.push_back({{Session(first, stop), Session(second, stop)}});
    }
  }

  Result<Comparison> run_pass() {
    const Status status = compare_all();
    if (!status && !result_.first_damage && !result_.second_damage) {
      return make_error(ErrorCode::unavailable, "{}", status.error().message);
    }
    result_.file_ids.assign(file_ids_.begin(), file_ids_.end());
    result_.tape_ids.assign(tape_ids_.begin(), tape_ids_.end());
    result_.row_count = row_count_;
    return result_;
  }

 private:
  Status compare_all() {
    std::map<int64_t, Relation> relations;
    std::array<std::string, 2> timelines;
    MemberPair& members = pairs_.at(0);
    FTA_TRY(run_check(members, "system catalogs", [&](bool) -> Status {
      timelines = FTA_TRY(members.query_texts(kLatestTimelineSql));
      FTA_TRY(members.synchronize_members());
      const auto extensions = FTA_TRY(members.query_both(find_extensions));
      extensions_ = extensions[extensions[0].pageinspect.empty() ? 0 : 1];
      relations = FTA_TRY(list_unlocked_relations(members));
      return {};
    }));
    FTA_TRY(run_check(members, "pg_xact", [&](bool) -> Status {
      std::optional<int64_t>& transaction_id = result_.difference.transaction_id;
      transaction_id = FTA_TRY(find_differing_transaction(members));
      if (!transaction_id) return {};
      if (const auto index = FTA_TRY(find_wrong_status(members, *transaction_id))) {
        (*index == 0 ? result_.first_damage : result_.second_damage) =
            fmt::format("pg_xact: the status of transaction {} contradicts its commit timestamp", *transaction_id);
      }
      return {};
    }));
    const std::vector<Step> steps = FTA_TRY(plan_steps(members, relations));
    FTA_TRY(run_steps(steps, options_, stop_,
                      [&](size_t thread_index, const Step& step) { return compare_step(pairs_[thread_index], step); }));
    FTA_TRY(compare_locked_relations(members));
    // After a failover the members' histories can have forked, and WAL positions no longer order their reads. That can
    // only invent a difference: a damaged item is unmatched in any order of the reads.
    if (result_.difference.empty()) return {};
    return run_check(members, "pg_wal", [&](bool) -> Status {
      if (FTA_TRY(members.query_texts(kLatestTimelineSql)) == timelines) return {};
      return make_error(ErrorCode::unavailable, "a new timeline began during the pass");
    });
  }

  // Adds the others to locked_relations_.
  Result<std::map<int64_t, Relation>> list_unlocked_relations(MemberPair& members, std::optional<int64_t> oid = {}) {
    const std::map<int64_t, Relation> relations = FTA_TRY(merge_relations(members, oid));
    std::map<int64_t, Relation> unlocked;
    const std::lock_guard lock(mutex_);
    for (const auto& entry : relations) {
      (entry.second.locked_file_path.empty() ? unlocked : locked_relations_).insert(entry);
    }
    return unlocked;
  }

  Status compare_locked_relations(MemberPair& members) {
    if (locked_relations_.empty() || extensions_.pageinspect.empty()) return {};
    const int64_t redo_lsn = std::ranges::min(FTA_TRY(members.query_both(write_restartpoint)));
    return run_check(members, "locked relations", [&](bool) -> Status {
      for (const auto& [oid, relation] : locked_relations_) {
        const std::set<int64_t> blocks = FTA_TRY(compare_relation_files(members, relation, redo_lsn, extensions_));
        if (blocks.empty()) continue;
        result_.difference.relations[relation.name] = {.is_index = true,  // Its items are pages.
                                                       .item_count = blocks.size(),
                                                       .first_block = *blocks.begin(),
                                                       .last_block = *blocks.rbegin()};
      }
      return {};
    });
  }

  // Leaves out relations that are empty on both members, and groups of small indexes that are equal.
  Result<std::vector<Step>> plan_steps(MemberPair& members, const std::map<int64_t, Relation>& relations) const {
    std::vector<Step> steps;
    std::vector<std::vector<int64_t>> groups;
    for (const auto& [oid, relation] : relations) {
      const bool is_index = relation.kind == RelationKind::index;
      if (relation.block_count == 0 || (is_index && extensions_.pageinspect.empty())) continue;
      if (!is_index || relation.block_count > kSmallIndexBlockCount) {
        append_steps(relation, steps);
        continue;
      }
      if (groups.empty() || groups.back().size() == kIndexGroupSize) groups.emplace_back();
      groups.back().push_back(oid);
    }
    for (const std::vector<int64_t>& oids : groups) {
      const auto digests =
          members.query_texts(make_digest_query(make_index_group_query(oids, kSmallIndexBlockCount, extensions_)));
      if (!digests && digests.error().code == ErrorCode::timeout) FTA_TRY(digests);
      if (digests && digests->front() == digests->back()) continue;
      for (const int64_t oid : oids) append_steps(relations.at(oid), steps);
    }
    return steps;
  }

  // Runs `attempt` with retries, and records the damage if its last error is a member's corruption.
  Status run_check(MemberPair& members, std::string_view subject, const std::function<Status(bool)>& attempt) {
    const Status status = run_with_retries(stop_, attempt);
    if (status) return {};
    const std::lock_guard lock(mutex_);
    for (const size_t index : {0, 1}) {
      const std::optional<std::string> damage = members.get_damage(index);
      if (!damage || status.error().code == ErrorCode::cancelled) continue;
      (index == 0 ? result_.first_damage : result_.second_damage) = fmt::format("{}: {}", subject, *damage);
    }
    return make_error(status.error().code, "{}: {}", subject, status.error().message);
  }

  Status compare_step(MemberPair& members, const Step& step) {
    if (is_truncated_) return {};
    return run_check(members, step.relation->name, [&](bool is_retry) -> Status {
      if (!is_retry) return compare_range(members, *step.relation, step.range);
      // The relation can have been altered or dropped.
      FTA_TRY(members.synchronize_members());
      for (const auto& [oid, relation] : FTA_TRY(list_unlocked_relations(members, step.relation->oid))) {
        FTA_TRY(compare_range(members, relation, step.range));
      }
      return {};
    });
  }

  Status compare_range(MemberPair& members, const Relation& relation, BlockRange range) {
    const auto digests = FTA_TRY(members.query_texts(make_digest_query(make_item_query(relation, range, extensions_))));
    // Blocks that were added after the start of the pass are left to the next one.
    const int64_t end = digests[0] == digests[1] ? range.start : std::min(range.end, relation.block_count + 1);
    for (int64_t start = range.start; start < end; start += kItemRangeBlockCount) {
      const std::string item_query = make_item_query(relation, {start, start + kItemRangeBlockCount}, extensions_);
      const auto [first, second] = FTA_TRY(members.query_texts(make_digest_query(item_query)));
      if (first == second) continue;
      ItemSets items = FTA_TRY(find_unmatched_items(members, item_query));
      if (relation.kind != RelationKind::index) FTA_TRY(erase_rows_of_hidden_commits(members, relation, items));
      FTA_TRY(record_items(members, relation, items));
    }
    if (relation.kind != RelationKind::index) row_count_ += std::stoll(digests[0]);
    return {};
  }

  Status record_items(MemberPair& members, const Relation& relation, const ItemSets& items) {
    std::set<std::string> tids;
    std::set<int64_t> blocks;
    for (const std::set<Item>& member_items : items) {
      for (const Item& item : member_items) {
        tids.insert(item.tid);
        blocks.insert(item.get_block());
      }
    }
    if (tids.empty()) return {};
    std::array<std::vector<Reference>, 2> references;
    if (relation.kind == RelationKind::table && relation.name.starts_with("public.")) {
      references =
          FTA_TRY(members.query_rows<Reference>(fmt::format(kReferencesSql, relation.name, fmt::join(tids, "\",\""))));
    }
    const std::lock_guard lock(mutex_);
    for (const std::vector<Reference>& member_references : references) {
      for (const auto& [is_tape, id] : member_references) (is_tape ? tape_ids_ : file_ids_).insert(id);
    }
    is_truncated_ = file_ids_.size() >= kMaxFileIdCount;
    RelationDifference& difference = result_.difference.relations[relation.name];
    difference.is_index = relation.kind == RelationKind::index;
    difference.item_count += tids.size();
    difference.first_block = std::min(difference.first_block, *blocks.begin());
    difference.last_block = std::max(difference.last_block, *blocks.rbegin());
    return {};
  }

  const PassOptions options_;
  const std::stop_token stop_;
  std::vector<MemberPair> pairs_;  // By thread.
  ExtensionSchemas extensions_;
  std::atomic<int64_t> row_count_ = 0;
  std::atomic<bool> is_truncated_ = false;

  std::mutex mutex_;
  Comparison result_;
  std::map<int64_t, Relation> locked_relations_;
  std::set<int64_t> file_ids_;
  std::set<int64_t> tape_ids_;
};

}  // namespace

Result<Comparison> compare_members(const ConnectionParameters& first, const ConnectionParameters& second,
                                   const PassOptions& options, const std::stop_token& stop) {
  return ComparisonPass(first, second, options, stop).run_pass();
}

}  // namespace fta::catalog_member
