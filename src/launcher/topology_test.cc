#include "launcher/topology.h"

#include <gmock/gmock.h>

#include "launcher/ports.h"

namespace fta::launcher {
namespace {

std::vector<std::pair<std::string, int>> list_drive_counts(const ClusterConfig& config) {
  std::vector<std::pair<std::string, int>> counts;
  for (const NodeConfig& node : select_nodes(config.nodes, Role::tape))
    counts.emplace_back(node.library, node.drive_count);
  return counts;
}

TEST(Topology, SplitsDrivesAndTapesEvenly) {
  Settings settings;
  settings.tape_servers = 3;
  settings.drives = 9;
  settings.tapes = 11;
  const ClusterConfig config = make_local_topology("/c", settings).value();
  EXPECT_THAT(list_drive_counts(config),
              testing::ElementsAre(std::pair("library-0", 3), std::pair("library-1", 4), std::pair("library-0", 2)));
  EXPECT_EQ(config.libraries[0].tape_count, 6);
  EXPECT_EQ(config.libraries[1].tape_count, 5);
  EXPECT_EQ(config.libraries[1].pool, "pool-1");
}

TEST(Topology, HasNoMoreTapeServersThanDrives) {
  Settings settings;
  settings.drives = 2;
  EXPECT_THAT(list_drive_counts(make_local_topology("/c", settings).value()),
              testing::ElementsAre(std::pair("library-0", 1), std::pair("library-1", 1)));
}

TEST(Topology, RejectsCopiesThatShareAFailureDomain) {
  ClusterConfig config = make_local_topology("/c", {}).value();
  config.libraries[1].failure_domain = config.libraries[0].failure_domain;
  EXPECT_THAT(complete_topology(config).error().message, testing::HasSubstr("shares failure domain"));
}

TEST(Topology, RejectsCatalogMembersThatShareAFailureDomain) {
  ClusterConfig config = make_local_topology("/c", {}).value();
  config.nodes[1].failure_domain = config.nodes[0].failure_domain;
  EXPECT_THAT(complete_topology(config).error().message, testing::HasSubstr("catalog-1 shares failure domain"));
}

TEST(Topology, RejectsAmbiguousReplicationSlots) {
  ClusterConfig config = make_local_topology("/c", {}).value();
  for (const auto& [name, message] :
       {std::pair("fta-backup-catalog", "fta_backup_catalog has the backup nodes' prefix"),
        {"catalog.0", "another has the replication slot catalog_0"}}) {
    config.nodes[1].name = name;
    const Status status = complete_topology(config);
    ASSERT_FALSE(status) << name;
    EXPECT_THAT(status.error().message, testing::HasSubstr(message));
  }
}

TEST(Topology, RejectsADefaultPoolWithoutALibrary) {
  ClusterConfig config = make_local_topology("/c", {}).value();
  config.libraries[1].pool = "west";
  EXPECT_THAT(complete_topology(config).error().message, testing::HasSubstr("tape server is in pool-1"));
}

TEST(PortReservation, ExcludesOthersUntilReleased) {
  auto reservation = PortReservation::reserve(40, 0).value();
  const int port = reservation->get_first_port();
  EXPECT_EQ(PortReservation::try_reserve(port + 32, 1), nullptr);
  EXPECT_NE(PortReservation::reserve(1, port).value()->get_first_port(), port);
  reservation.reset();
  EXPECT_EQ(PortReservation::reserve(40, port).value()->get_first_port(), port);
}

}  // namespace
}  // namespace fta::launcher
