#include "disk/admission.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <map>

#include "catalog/membership.h"
#include "common/checksum.h"
#include "common/file.h"
#include "common/random.h"
#include "tape/cartridge_files.h"

namespace fta::disk {
namespace {

namespace fs = std::filesystem;

bool has_file(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

tl::unexpected<Error> make_missing_identity_error(const Disk& disk) {
  return make_error(ErrorCode::precondition_failed, "{} {}", disk.directory.native(),
                    has_file(disk.directory) ? "has no " + disk.get_identity_file_name() : "does not exist");
}

// Succeeds if the directory has every recorded byte of `tapes`, and no data on any other tape.
Status check_tape_files(const Disk& disk, const std::vector<catalog::TapeLength>& tapes) {
  std::map<fs::path, uintmax_t> sizes;
  std::error_code error;
  for (fs::directory_iterator entry(disk.directory, error), end; !error && entry != end;) {
    if (entry->path().extension() == ".tape") sizes[entry->path()] = entry->file_size(error);
    if (!error) entry.increment(error);
  }
  if (error) return make_error(ErrorCode::io_error, "list {}: {}", disk.directory.native(), error.message());
  for (const auto& [name, length] : tapes) {
    const fs::path path = tape::get_tape_path(disk.directory, name);
    if (std::cmp_less(sizes[path], length)) {
      return make_error(ErrorCode::precondition_failed, "{} has {} of {} recorded bytes", path.native(), sizes[path],
                        length);
    }
    sizes.erase(path);
  }
  for (const auto& [path, size] : sizes) {
    if (size == 0) continue;
    return make_error(ErrorCode::precondition_failed, "{} is not a tape of {}", path.native(), disk.owner.name);
  }
  return {};
}

// Succeeds if a directory without an identity can get one: at the owner's first start, or if version 0.1.0 wrote it.
Status check_first_identity(const Disk& disk, const catalog::DiskRecord& record) {
  if (record.disk_id || has_file(disk.usage_marker_path)) return make_missing_identity_error(disk);
  if (disk.owner.kind == catalog::DiskKind::library && has_file(disk.directory)) {
    return check_tape_files(disk, record.tapes);
  }
  if (record.has_run && !catalog::read_node_state(disk.directory)) return make_missing_identity_error(disk);
  return {};
}

// A pending replacement excludes the recorded disk. Otherwise it would later displace a disk that was in use meanwhile.
Status check_disk_id(const Disk& disk, const std::string& disk_id, const Result<std::string>& replacement_id,
                     const std::optional<std::string>& recorded_id) {
  const std::string expected_id = replacement_id.value_or(recorded_id.value_or(disk_id));
  if (disk_id == expected_id) return {};
  return make_error(ErrorCode::precondition_failed, "{} has disk_id {}, but {} {}", disk.directory.native(), disk_id,
                    expected_id == recorded_id ? "the catalog records" : "`replace-disk` has accepted", expected_id);
}

// The generation of the disk at the directory's last admission or `replace-disk`. A copy has its original's.
struct GenerationRecord {
  int64_t generation = 0;
  FTA_FIELDS(GenerationRecord, generation)
};

fs::path get_generation_path(const Disk& disk) {
  return disk.directory / fmt::format("{}-generation.json", get_name(disk.owner.kind));
}

// Returns 0 if the file is absent or damaged.
int64_t read_generation(const Disk& disk) {
  const auto stored = read_file(get_generation_path(disk)).and_then(parse_json<GenerationRecord>);
  return stored ? stored->generation : 0;
}

// Returns the disk_id in `replacement`, the content of disk.replacement_path. The catalog's generation at that
// `replace-disk` follows it, if it was known. A directory that has been admitted since ends the replacement.
Result<std::string> get_replacement_id(const Result<std::string>& replacement, int64_t stored_generation) {
  const size_t separator = replacement ? replacement->find(' ') : std::string::npos;
  if (separator == std::string::npos) return replacement;
  if (stored_generation > std::atoll(replacement->c_str() + separator)) {
    return make_error(ErrorCode::not_found, "the replacement is superseded");
  }
  return replacement->substr(0, separator);
}

// Only the recorded machine may serve a directory of an earlier generation: its first start can have been interrupted
// before store_generation, or the directory is an older copy that has replaced the current one.
Status check_generation(const Disk& disk, const std::string& machine, int64_t stored_generation,
                        const catalog::DiskRecord& record) {
  if (stored_generation >= record.generation || record.machine.value_or(machine) == machine) return {};
  return make_error(ErrorCode::fenced, "{} on {} is superseded by the directory on {}", disk.directory.native(),
                    machine, *record.machine);
}

Status store_generation(const Disk& disk, int64_t generation) {
  const fs::path path = get_generation_path(disk);
  const fs::path temporary_path = path.native() + "." + generate_random_id();  // Other tape servers write it too.
  Status status = replace_file(temporary_path, format_json(GenerationRecord{generation}) + "\n");
  if (status) status = rename_file(temporary_path, path);
  if (!status) FTA_TRY(remove_file(temporary_path.native() + ".tmp"));
  return status;
}

Status create_usage_marker(const Disk& disk) {
  if (has_file(disk.usage_marker_path)) return {};
  FTA_TRY(File::open(disk.usage_marker_path, O_WRONLY | O_CREAT));
  return sync_directory(disk.usage_marker_path.parent_path());
}

// A disk of another kind has another identity file, which read_disk_id does not see.
Status check_other_kinds(const Disk& disk, const std::vector<Disk>& local_disks) {
  using catalog::DiskKind;
  for (const DiskKind kind : {DiskKind::library, DiskKind::buffer, DiskKind::backup}) {
    const fs::path path = disk.directory / Disk{.owner = {kind}}.get_identity_file_name();
    const auto is_configured_here = [&](const Disk& other) {
      std::error_code ignored;
      return other.owner.kind == kind && fs::equivalent(other.directory, disk.directory, ignored);
    };
    if (!has_file(path) || std::ranges::any_of(local_disks, is_configured_here)) continue;
    return make_error(ErrorCode::precondition_failed, "{} belongs to the owner in {}", disk.directory.native(),
                      path.native());
  }
  return {};
}

}  // namespace

std::string describe_machine(const NodeConfig& node, const fs::path& cluster_directory) {
  std::error_code ignored;
  const std::string location = node.host + ":" + fs::weakly_canonical(cluster_directory, ignored).native();
  // machine-id(5) asks not to publish the id itself.
  const uint32_t id_checksum = compute_crc32c(read_file("/etc/machine-id").value_or(""));
  return fmt::format("{} (machine {:08x})", location, id_checksum);
}

// The tape servers of a library run this concurrently. The reads are in the reverse order of the writes, so that one
// server's partial progress never looks like a missing disk to another.
Result<Admission> admit_disk(const Disk& disk, const std::string& machine, const fs::path& data_directory,
                             catalog::Catalog& catalog) {
  const Result<std::string> replacement = read_file(disk.replacement_path);
  const int64_t stored_generation = read_generation(disk);
  const Result<std::string> replacement_id = get_replacement_id(replacement, stored_generation);
  const catalog::DiskRecord record = FTA_TRY(catalog.call(catalog::LookUpDisk{disk.owner}));
  const Status first_identity_status = check_first_identity(disk, record);
  std::optional<std::string> disk_id = FTA_TRY(read_disk_id(disk));
  if (is_read_only(disk.directory)) {
    return make_error(ErrorCode::precondition_failed, "{} is read-only", disk.directory.native());
  }
  if (!disk_id) {
    if (replacement_id) return make_missing_identity_error(disk);
    FTA_TRY(first_identity_status);
    disk_id = FTA_TRY(create_disk_id(disk));
  }
  FTA_TRY(check_disk_id(disk, *disk_id, replacement_id, record.disk_id));
  FTA_TRY(check_generation(disk, machine, stored_generation, record));
  // The holder can be this node, started from another cluster directory, which RegisterDisk would fence. Other errors
  // are left to Membership::join, which also creates a tape server's data_directory.
  const Result<File> lock = catalog::lock_data_directory(data_directory);
  if (!lock && lock.error().code == ErrorCode::already_exists) return tl::unexpected(lock.error());
  const catalog::RegisterDisk request{.owner = disk.owner,
                                      .disk_id = *disk_id,
                                      .previous_disk_id = record.disk_id,
                                      .previous_generation = record.generation,
                                      .directory_generation = stored_generation,
                                      .machine = machine};
  const int64_t generation = FTA_TRY(catalog.call(request)).generation;
  if (generation != stored_generation) {
    // A full disk is still admitted, and its next start repeats the write.
    if (const Status status = store_generation(disk, generation); !status) {
      spdlog::warn("cannot record the generation of {}: {}", disk.owner.name, status.error().message);
    }
    FTA_TRY(sync_directory(disk.directory));
  }
  if (replacement) FTA_TRY(remove_file(disk.replacement_path));
  if (const Status status = create_usage_marker(disk); !status) {  // The secrets directory can be read-only.
    spdlog::warn("only the catalog records that {} has a disk: {}", disk.owner.name, status.error().message);
  }
  return Admission{*disk_id, generation};
}

Status check_disk_presence(const Disk& disk, const std::string& machine, const catalog::DiskRecord& record) {
  const Result<std::string> replacement_id =
      get_replacement_id(read_file(disk.replacement_path), read_generation(disk));
  if (const std::optional<std::string> disk_id = FTA_TRY(read_disk_id(disk))) {
    FTA_TRY(check_disk_id(disk, *disk_id, replacement_id, record.disk_id));
    return check_generation(disk, machine, read_generation(disk), record);
  }
  if (replacement_id || record.disk_id || has_file(disk.usage_marker_path)) return make_missing_identity_error(disk);
  return {};
}

std::string describe_unavailable_disk(const Disk& disk, const Error& error) {
  const bool is_superseded = error.code == ErrorCode::fenced;
  return fmt::format("the disk is unavailable: {}. {}, or run `fta cluster replace-disk {}` if {}", error.message,
                     is_superseded ? "Stop the nodes of the superseded one" : "Mount the disk", disk.owner.name,
                     is_superseded ? "the other is gone. The catalog must be up for that, as after `up --catalog-only`"
                                   : "it was replaced");
}

Status accept_replacement(const Disk& disk, const std::vector<Disk>& local_disks, int64_t generation) {
  FTA_TRY(check_other_kinds(disk, local_disks));
  if (const auto existing_id = read_disk_id(disk); !existing_id) {
    if (existing_id.error().code != ErrorCode::corrupt) return tl::unexpected(existing_id.error());
    FTA_TRY(remove_file(disk.directory / disk.get_identity_file_name()));
  }
  const int64_t stored_generation = read_generation(disk);
  std::string replacement = FTA_TRY(create_disk_id(disk));
  if (generation > 0) replacement += fmt::format(" {}", std::max(generation, stored_generation));
  FTA_TRY(replace_file(disk.replacement_path, replacement));
  if (generation <= stored_generation) return {};
  FTA_TRY(store_generation(disk, generation));
  return sync_directory(disk.directory);
}

}  // namespace fta::disk
