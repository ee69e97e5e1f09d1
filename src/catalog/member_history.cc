#include "catalog/member_history.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>

#include "common/json.h"

namespace fta::catalog {
namespace {

std::filesystem::path get_history_path(const ClusterConfig& config) {
  return std::filesystem::path(config.secrets_directory) / MemberHistory::kFileName;
}

}  // namespace

AddressBook list_member_addresses(const ClusterConfig& config) {
  AddressBook addresses;
  for (const NodeConfig& node : select_nodes(config.nodes, Role::catalog))
    addresses[node.name] = {node.host, node.port};
  return addresses;
}

Status MemberHistory::create_file(const ClusterConfig& config) {
  FTA_TRY(File::open(get_history_path(config), O_WRONLY | O_CREAT));
  return sync_directory(config.secrets_directory);
}

Result<MemberHistory> MemberHistory::open_file(const ClusterConfig& config) {
  const std::filesystem::path path = get_history_path(config);
  Result<File> file = File::open(path, ::access(path.c_str(), W_OK) == 0 ? O_RDWR | O_APPEND : O_RDONLY);
  MemberHistory history;
  if (file || file.error().code != ErrorCode::not_found) history.file_ = FTA_TRY(std::move(file));
  return history;
}

Result<AddressBook> MemberHistory::read_members() const {
  AddressBook members;
  if (file_.get_descriptor() < 0) return members;
  std::string text(FTA_TRY(file_.get_size()), '\0');
  text.resize(FTA_TRY(file_.read_at(0, text)));
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) members = parse_json<AddressBook>(line).value_or(members);
  return members;
}

Status MemberHistory::record_members(const AddressBook& members) const {
  if (file_.get_descriptor() < 0 || FTA_TRY(read_members()) == members) return {};
  // O_APPEND overrides the offset. The first newline ends a line that a crash has left incomplete.
  FTA_TRY(file_.write_at(0, fmt::format("\n{}\n", format_json(members))));
  return file_.sync();
}

}  // namespace fta::catalog
