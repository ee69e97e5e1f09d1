// The commands of docs/media.md.
#include "catalog/class_operations.h"
#include "catalog/media_operations.h"
#include "cli/admin_calls.h"
#include "cli/deleted_files.h"
#include "common/clock.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

using catalog::MigrationRow;
using catalog::MigrationState;

constexpr double kProgressIntervalS = 5;

std::string format_migration(const MigrationRow& migration) {
  return fmt::format("Migration {} of {} to class {}: {}; {} ({}) migrated, {} ({}) pending", migration.migration_id,
                     escape_for_terminal(migration.path), migration.storage_class, get_name(migration.state),
                     format_count(migration.migrated_files, "file"), format_bytes(migration.migrated_bytes),
                     migration.pending_files, format_bytes(migration.pending_bytes));
}

// Updates `migration` until it ends, and prints its progress on standard error.
Status wait_for_migration(const Session& session, MigrationRow& migration) {
  std::string printed_text;
  double printed_at_s = -kProgressIntervalS;
  return session.wait_until("the migration, which continues", [&]() -> Result<bool> {
    const auto rows = FTA_TRY(session.client.call_admin(catalog::ListMigrations{migration.migration_id}));
    if (rows.empty())
      return make_error(ErrorCode::not_found, "migration {} has left the catalog", migration.migration_id);
    migration = rows.front();
    if (migration.state == MigrationState::finished || migration.state == MigrationState::cancelled) return true;
    if (get_monotonic_s() >= printed_at_s + kProgressIntervalS && format_migration(migration) != printed_text) {
      printed_at_s = get_monotonic_s();
      printed_text = format_migration(migration);
      print_diagnostic(fmt::format("{}\n", printed_text));
    }
    return false;
  });
}

void add_migration_commands(CLI::App& group, CommandSet& commands) {
  auto& request = commands.make_options<catalog::StartMigration>();
  auto& skips_wait = commands.make_options<bool>();
  const auto migrate_files = [&](const Session& session) -> Status {
    MigrationRow migration = FTA_TRY(session.client.call_admin(request));
    if (!skips_wait) FTA_TRY(wait_for_migration(session, migration));
    session.print_outcome(to_json(migration), format_migration(migration));
    if (migration.state != MigrationState::cancelled) return {};
    return make_error(ErrorCode::precondition_failed, "{} was given another class meanwhile", request.path);
  };
  CLI::App& migrate =
      commands.add_command(group, "migrate", "Set the class of a directory and of its existing files", migrate_files);
  migrate.add_option("PATH", request.path)->required()->transform(make_path_normalizer());
  migrate.add_option("NAME", request.storage_class)->required();
  migrate.add_flag("--no-wait", skips_wait, "Return once the migration is recorded");
  add_listing(commands, group, "migrations", "Show the progress of the migrations, from the newest",
              commands.make_options<catalog::ListMigrations>());
}

void add_pool_commands(CLI::App& group, CommandSet& commands) {
  add_listing(commands, group, "ls", "List the pools", commands.make_options<catalog::ListPools>());
  auto& creation = commands.make_options<catalog::CreatePool>();
  add_call(commands, group, "create", "Create a pool without tapes", creation,
           [&](catalog::Empty) { return fmt::format("Pool {} exists", creation.name); })
      .add_option("NAME", creation.name)
      ->required();

  auto& names = commands.make_options<std::vector<std::string>>();
  const auto remove_pools = [&](const Session& session) {
    Progress progress(std::ssize(names), 0, "pool");
    catalog::ItemCount removed;
    for (const std::string& name : names) {
      const auto outcome = session.client.call_admin(catalog::RemovePool{.name = name});
      outcome ? void(++removed.item_count) : progress.add_failure(name, outcome.error());
    }
    Status status = progress.report_outcome();
    session.print_outcome(to_json(removed), format_count(removed.item_count, "pool") + " removed");
    return status;
  };
  commands.add_command(group, "remove", "Remove pools without tapes, and the classes that name them", remove_pools)
      .add_option("NAME", names)
      ->required();
}

}  // namespace

void add_media_commands(CLI::App& app, CommandSet& commands) {
  add_migration_commands(*app.get_subcommand("class"), commands);

  CLI::App& tape = *app.get_subcommand("tape");
  add_change(commands, tape, "retire", "Empty tapes, erase the enabled ones, and never use them again",
             catalog::RetireTapes{}, "tape", "retiring");
  add_change(commands, tape, "remove", "Remove empty tapes permanently", catalog::RemoveTapes{}, "tape", "removed");

  add_pool_commands(CommandSet::add_group(app, "pool", "List, create and remove tape pools"), commands);

  CLI::App& library = CommandSet::add_group(app, "library", "List and remove libraries");
  add_listing(commands, library, "ls", "List the libraries", commands.make_options<catalog::ListLibraries>());
  add_change(commands, library, "remove", "Remove libraries without tapes and drives", catalog::RemoveLibraries{},
             "library", "removed");

  auto& options = commands.make_options<DeletedFilesOptions>();
  CLI::App& deleted_files =
      commands.add_command(app, "deleted-files", "List the files of deletes with their tapes, or extract them",
                           [&](const Session& session) { return recover_deleted_files(session, options); });
  deleted_files.add_option("DELETE_ID", options.delete_ids, "From `fta deletes`")->required();
  deleted_files.add_option("--extract", options.output_directory, "Write the files below this directory")
      ->type_name("DIR");
}

}  // namespace fta::cli
