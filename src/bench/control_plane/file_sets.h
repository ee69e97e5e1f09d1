// The preloaded files. A tape group is one tape for each copy, all with the same files.
#pragma once

#include "bench/control_plane/run.h"

namespace fta::control_bench {

// Files of equal number on consecutive tape groups, with one subdirectory for each group.
struct FileSet {
  std::string directory;
  int64_t first_group = 0;
  int64_t group_count = 0;
  int64_t group_file_count = 0;

  int64_t get_file_count() const { return group_count * group_file_count; }
  std::string get_path(int64_t index) const;
  // The files of the first `fraction` of the groups.
  FileSet get_prefix(double fraction) const;
};

struct FileSets {
  FileSet campaign;  // bulk_file_count files, on all groups but the hot ones.
  FileSet hot;       // Half as many, on ten groups.
  FileSet rest;      // On the same tapes as `campaign`.
};

Result<FileSets> plan_file_sets(const Options& options, int tape_copies);

// Writes the tapes and records them in the catalog.
Status load_file_sets(const Run& run, const FileSets& sets);

// The paths of one bulk request.
struct Batch {
  FileSet set;
  int64_t begin = 0;
  int64_t end = 0;

  std::vector<std::string> list_paths() const;
};

std::vector<Batch> split_into_batches(std::span<const FileSet> sets);
int64_t count_files(std::span<const FileSet> sets);

}  // namespace fta::control_bench
