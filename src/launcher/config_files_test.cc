#include "launcher/config_files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/json.h"
#include "launcher/topology.h"

namespace fta::launcher {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

constexpr std::string_view kCatalog = R"({role = "catalog"}, )";
constexpr std::string_view kBuffer = R"({role = "buffer"}, )";
constexpr std::string_view kOthers = R"({role = "scheduler"}, {role = "tape", drives = 1}, )";

std::string format_host(std::string_view name, const std::vector<std::string_view>& nodes,
                        std::string_view libraries = "{tapes = 1}") {
  return fmt::format("[[hosts]]\nname = \"{}\"\nnodes = [{}]\nlibraries = [{}]\n", name, fmt::join(nodes, ""),
                     libraries);
}

std::string format_full_host(std::string_view name) { return format_host(name, {kCatalog, kBuffer, kOthers}); }
std::string format_three_hosts() { return format_full_host("a") + format_full_host("b") + format_full_host("c"); }

HostPlan resolve_inventory(const std::string& text, const std::string& host_name = "b") {
  const std::string path = fmt::format("{}/inventory-{}.toml", testing::TempDir(), getpid());
  std::ofstream(path) << text;
  HostPlan plan = read_inventory(path, host_name).value();
  std::filesystem::remove(path);
  const Status status = complete_topology(plan.config);
  EXPECT_TRUE(status) << status.error().message;
  return plan;
}

std::string get_change_error(const std::string& text) {
  const Status status =
      check_positional_defaults(resolve_inventory(text), resolve_inventory(format_three_hosts()).config);
  return status ? "" : status.error().message;
}

std::vector<std::string> list_backup_names(const std::string& text) {
  std::vector<std::string> names;
  for (const NodeConfig& node : select_nodes(resolve_inventory(text).config.nodes, Role::backup))
    names.push_back(node.name);
  return names;
}

TEST(Inventory, RemovingANodeNeedsTheLaterPorts) {
  const std::string other_hosts = format_full_host("b") + format_full_host("c");
  EXPECT_THAT(get_change_error(format_host("a", {kCatalog, kOthers}) + other_hosts),
              EndsWith("machine:\n  node a-scheduler: port = 7406\n  node a-tape: port = 7407"));
  constexpr std::string_view kExplicit =
      R"({role = "scheduler", port = 7406}, {role = "tape", drives = 1, port = 7407},)";
  const std::string text = format_host("a", {kCatalog, kExplicit, R"({role = "buffer", name = "new"})"}) + other_hosts;
  EXPECT_EQ(get_change_error(text), "");
  EXPECT_EQ(resolve_inventory(text).config.nodes.at(3).port, 7408);
}

TEST(Inventory, RemovingALibraryNeedsTheLaterPools) {
  EXPECT_THAT(get_change_error(format_full_host("b") + format_full_host("c")),
              EndsWith("machine:\n  library b-library: pool = \"pool-1\"\n  library c-library: pool = \"pool-0\""));
  EXPECT_EQ(get_change_error(format_host("b", {kCatalog, kBuffer, kOthers}, R"({tapes = 1, pool = "pool-1"})") +
                             format_host("c", {kCatalog, kBuffer, kOthers}, R"({tapes = 1, pool = "pool-0"})")),
            "");
}

TEST(Inventory, AllowsAppendingAHostAndChangingFirstPort) {
  EXPECT_EQ(get_change_error(format_three_hosts() + format_host("d", {kBuffer, kOthers})), "");
  EXPECT_EQ(get_change_error(format_three_hosts() + "first_port = 9000\n"), "");
}

TEST(Inventory, GetsTwoBackupNodesInDifferentDomainsAwayFromMembers) {
  EXPECT_THAT(list_backup_names(format_three_hosts()), ElementsAre("a-backup", "b-backup"));
  const std::string text = format_three_hosts() + format_host("d", {kBuffer}, "") + format_host("e", {kBuffer}, "");
  EXPECT_THAT(list_backup_names(text), ElementsAre("d-backup", "e-backup"));
  EXPECT_THAT(list_backup_names(text + "failure_domain = \"d\"\n"), ElementsAre("d-backup", "a-backup"));
  EXPECT_THAT(resolve_inventory(text, "d").node_names, ElementsAre("d-buffer", "d-backup"));
  EXPECT_EQ(format_json(resolve_inventory(text, "a").config), format_json(resolve_inventory(text, "e").config));
  EXPECT_TRUE(resolve_inventory(text).config.settings.backup_is_synchronous);
  EXPECT_TRUE(resolve_inventory("[settings]\nbackup_nodes = 1\n" + text).config.settings.backup_is_synchronous);
}

TEST(Inventory, KeepsExplicitBackupChoices) {
  EXPECT_THAT(list_backup_names("[settings]\nbackup_nodes = 0\n" + format_three_hosts()), ElementsAre());
  const std::string listed = format_three_hosts() + format_host("d", {R"({role = "backup"})"}, "");
  EXPECT_THAT(list_backup_names(listed), ElementsAre("d-backup"));
  for (const std::string& text : {listed, "[settings]\nbackup_is_synchronous = true\n" + format_three_hosts()}) {
    EXPECT_TRUE(resolve_inventory(text).config.settings.backup_is_synchronous);
  }
}

}  // namespace
}  // namespace fta::launcher
