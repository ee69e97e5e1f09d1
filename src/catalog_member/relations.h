// The relations of a member, and the SQL that reads their contents.
#pragma once

#include "catalog_member/session.h"

namespace fta::catalog_member {

BOOST_DEFINE_ENUM_CLASS(RelationKind, table, sequence, index)

// Strings are SQL fragments, in which the server has quoted all identifiers.
struct Relation {
  int64_t oid = 0;
  std::string name;
  RelationKind kind = RelationKind::table;  // System catalogs and TOAST tables are tables.
  int64_t block_count = 0;
  std::string hashed_columns;  // Of a table, each after a comma.
  // Not empty if replay holds a lock that keeps queries from the relation. block_count is then 0.
  std::string locked_file_path;
  FTA_FIELDS(Relation, oid, name, kind, block_count, hashed_columns, locked_file_path)
};

struct BlockRange {
  int64_t start = 0;
  int64_t end = 0;  // Exclusive. It can lie beyond the end of the relation.
};

// The quoted schema of each extension, or "" if it is not installed.
struct ExtensionSchemas {
  std::string amcheck;
  std::string pageinspect;
  std::string pg_visibility;
  FTA_FIELDS(ExtensionSchemas, amcheck, pageinspect, pg_visibility)
};

Result<ExtensionSchemas> find_extensions(Session& session);

// Returns the WAL-logged tables, sequences and valid B-tree indexes; with `oid`, only that one, if it still exists.
Result<std::vector<Relation>> list_all_relations(Session& session, std::optional<int64_t> oid = {});

// Omits those that unfinished DDL has locked on a standby: if its primary has crashed, only a promotion releases them.
Result<std::vector<Relation>> list_relations(Session& session, std::optional<int64_t> oid = {});

// True if replay holds a lock that keeps queries from a relation.
Result<bool> has_locked_relations(Session& session);

// Returns a query for the items in `range`, with the columns `tid` and `hash`. An item is a visible row version, the
// value of a sequence, or an index page. Intact members have equal items at equal WAL positions.
std::string make_item_query(const Relation& relation, BlockRange range, const ExtensionSchemas& extensions);

// Returns a query for the `block`, `lsn`, `hash` and `is_all_visible` of each page of `range` in the file of a locked
// relation. `hash` is 0 for a page without items. Precondition: `range` does not cross a multiple of 1 GiB.
std::string make_file_page_query(const Relation& relation, BlockRange range, const ExtensionSchemas& extensions);

// Returns a query for the `hash` of each of the first `block_count` pages of several indexes.
std::string make_index_group_query(const std::vector<int64_t>& oids, int64_t block_count,
                                   const ExtensionSchemas& extensions);

// Returns a query for one text value: the number of rows of `item_query`, a space, and a digest of them.
std::string make_digest_query(const std::string& item_query);

}  // namespace fta::catalog_member
