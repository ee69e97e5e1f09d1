#include "catalog_member/patroni.h"

#include "catalog_member/etcd_client.h"
#include "catalog_member/postgresql.h"
#include "common/process.h"

namespace fta::catalog_member {
namespace {

constexpr const char* kLauncherSource =
#include "patroni_launcher.inc"
    ;

// An unfinished clone or rewind leaves a directory that can look valid, so a marker file brackets both.
std::string make_marking_script(std::string_view on_failure) {
  return fmt::format(R"sh(#!/bin/sh
program="$(dirname "$0")/real/$(basename "$0")"
[ "$1" = --help ] && exec "$program" --help
directory="$(dirname "$0")/.."
touch "$directory/{0}" && sync "$directory" || exit
"$program" "$@" || {1} || exit
rm "$directory/{0}" && sync "$directory"
)sh",
                     Postgresql::kChangeMarker, on_failure);
}

Status create_program_directory(const Settings& settings, const MemberDirectory& directory) {
  FTA_TRY(directory.remove("bin"));
  FTA_TRY(create_synced_directories(directory.get_path("bin")));
  std::map<std::string, std::string> links = {{"real", settings.postgresql_bin_directory}};
  for (const std::string name : {"postgres", "pg_ctl", "pg_controldata", "pg_isready", "pg_waldump"}) {
    links[name] = "real/" + name;
  }
  for (const auto& [name, target] : links) {
    if (::symlink(target.c_str(), directory.get_path("bin/" + name).c_str()) != 0) {
      return make_system_error("symlink", name);
    }
  }
  // Patroni must not start a server on what a failed rewind left. The supervisor replaces it with a clone.
  FTA_TRY(directory.write("bin/pg_rewind", make_marking_script("{ kill -KILL $PPID; false; }"), 0700));
  // A clone fails if its source is promoted meanwhile, and Patroni would repeat it only after 5 s.
  return directory.write("bin/pg_basebackup", make_marking_script(R"("$program" "$@")"), 0700);
}

// Patroni runs curl to ask the supervisor whether it may promote.
std::string make_curl_configuration(const Members& members, const NodeConfig& node) {
  std::string text = fmt::format(
      "url = \"{}/promote\"\nheader = \"Authorization: Bearer {}\"\ndata = \"\"\nnoproxy = \"*\"\n"
      "max-time = 20\nfail\nsilent\ngloboff\noutput = /dev/null\n",
      members.get_url(node, kSupervisorPort), members.get_secrets().supervisor_token);
  if (members.has_tls()) text += fmt::format("cacert = \"{}\"\n", members.get_settings().tls_ca_file);
  return text;
}

// There is no `bootstrap` section, so Patroni never creates a database.
json::object make_local_configuration(const Members& members, const NodeConfig& node, const MemberDirectory& directory,
                                      const std::string& curl_path) {
  const Settings& settings = members.get_settings();
  json::object user = {{"username", "postgres"}, {"password", members.get_secrets().superuser_password}};
  json::object api = {
      {"listen", format_address(node.listen_address, node.port + kPatroniPort)},
      {"connect_address", format_address(node.host, node.port + kPatroniPort)},
      {"authentication", {{"username", "patroni"}, {"password", members.get_secrets().patroni_password}}}};
  // Only the member's own etcd, so that an unresponsive peer cannot stall Patroni.
  json::object etcd = {{"hosts", format_address(node.host, node.port + kEtcdClientPort)},
                       {"use_proxies", true},
                       {"username", "root"},
                       {"password", members.get_secrets().etcd_password}};
  if (members.has_tls()) {
    // Patroni reaches its own server as "localhost", which the certificate need not name.
    // For channel_binding, see catalog::make_connection_parameters.
    user.insert({{"sslmode", "verify-ca"}, {"sslrootcert", settings.tls_ca_file}, {"channel_binding", "disable"}});
    api.insert({{"certfile", settings.tls_certificate_file},
                {"keyfile", settings.tls_key_file},
                {"cafile", settings.tls_ca_file}});
    etcd.insert({{"protocol", "https"}, {"cacert", settings.tls_ca_file}});
  }
  const json::object postgresql = {
      {"listen", format_address(node.listen_address, node.port)},
      {"connect_address", format_address(node.host, node.port)},
      {"data_dir", directory.get_path(Postgresql::kDataDirectory)},
      {"bin_dir", directory.get_path("bin")},
      {"pgpass", directory.get_path("pgpass")},
      {"pg_ctl_timeout", 5},  // For this long, a starting standby is not pointed to a new primary.
      {"authentication", {{"superuser", user}, {"replication", user}}},
      {"pre_promote", fmt::format("{} --disable --config {}", curl_path, directory.get_path("promote.curl"))},
      // With a slot, pg_basebackup reports flush positions, and could confirm commits as a synchronous standby.
      {"basebackup", json::array{"no-slot", json::object{{"checkpoint", "fast"}}}}};
  return {{"scope", EtcdClient::kScope},
          {"name", node.name},
          {"restapi", api},
          {"etcd3", etcd},
          {"postgresql", postgresql},
          {"watchdog", json::object{{"mode", "off"}, {"safety_margin", -1}}},
          {"log", json::object{{"level", settings.log_level == "debug" ? "INFO" : "WARNING"}}}};
}

}  // namespace

std::string make_dynamic_configuration(const Members& members) {
  const int ttl_s = members.get_settings().catalog_leader_ttl_s;
  const bool has_standby = members.get_nodes().size() > 1;
  json::array backup_slots;
  for (const NodeConfig& node : members.get_backup_nodes())
    backup_slots.push_back({{"name", get_slot_name(node)}, {"type", "physical"}});
  return json::serialize(json::object{
      {"ttl", ttl_s},
      {"ignore_slots", backup_slots},
      {"loop_wait", 1},
      {"retry_timeout", (ttl_s - 1) / 2},
      {"primary_start_timeout", has_standby ? 0 : 300},
      // A clean shutdown waits for an unresponsive standby.
      {"primary_stop_timeout", 5},
      {"maximum_lag_on_failover", int64_t{1} << 62},
      {"synchronous_mode", has_standby},
      {"synchronous_mode_strict", has_standby},
      {"postgresql", {{"use_pg_rewind", true}, {"parameters", to_json(make_server_parameters(members))}}}});
}

Result<pid_t> start_patroni(const Members& members, const NodeConfig& node, const MemberDirectory& directory,
                            int log_descriptor) {
  FTA_TRY(create_program_directory(members.get_settings(), directory));
  FTA_TRY(directory.write("promote.curl", make_curl_configuration(members, node)));
  const json::object configuration = make_local_configuration(members, node, directory, FTA_TRY(find_program("curl")));
  FTA_TRY(directory.write("patroni.yml", json::serialize(configuration)));
  FTA_TRY(directory.write("bin/patroni", kLauncherSource));
  return start_child({FTA_TRY(find_program(members.get_settings().python_program)), directory.get_path("bin/patroni"),
                      directory.get_path("patroni.yml")},
                     STDIN_FILENO, STDOUT_FILENO, log_descriptor);
}

}  // namespace fta::catalog_member
