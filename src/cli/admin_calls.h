// Declares commands that are one call of the admin API.
#pragma once

#include "cli/command_set.h"

namespace fta::cli {

// Adds a command whose options are parsed into `operation`, and which prints its response with `print`.
template <class Operation, class Printer>
CLI::App& add_call(CommandSet& commands, CLI::App& parent, const char* name, const char* description,
                   const Operation& operation, Printer print) {
  return commands.add_command(parent, name, description, [&operation, print](const Session& session) -> Status {
    const auto response = FTA_TRY(session.client.call_admin(operation));
    session.print_outcome(to_json(response), print(response));
    return {};
  });
}

template <class Operation>
CLI::App& add_listing(CommandSet& commands, CLI::App& parent, const char* name, const char* description,
                      const Operation& operation) {
  return commands.add_command(parent, name, description, [&operation](const Session& session) {
    return session.print_rows(session.client.call_admin(operation));
  });
}

// Adds a command that applies `operation` to the NAME arguments, and prints "2 NOUNs STATE".
template <class Operation>
CLI::App& add_change(CommandSet& commands, CLI::App& parent, const char* name, const char* description,
                     Operation initial, const char* noun, const char* state) {
  Operation& operation = commands.make_options<Operation>() = std::move(initial);
  const auto change_names = [&operation, noun, state](const Session& session) -> Status {
    const auto outcome = FTA_TRY(session.client.call_admin<Operation, NameListOutcome>(operation));
    Progress progress(std::ssize(operation.names), 0, noun);
    for (const NameFailure& failure : outcome.failed) progress.add_failure(failure.name, {failure.code, failure.error});
    for (const std::string& warning : outcome.warnings) progress.print_notice(warning);
    Status status = progress.report_outcome();
    session.print_outcome(to_json(catalog::ItemCount{outcome.item_count}),
                          fmt::format("{} {}", format_count(outcome.item_count, noun), state));
    return status;
  };
  CLI::App& command = commands.add_command(parent, name, description, change_names);
  CLI::Option* names = command.add_option("NAME", operation.names);
  if constexpr (requires { operation.selects_all; }) {
    command.add_flag("--all", operation.selects_all, "Select all")->excludes(names);
    command.parse_complete_callback([&operation] {
      if (operation.names.empty() && !operation.selects_all) throw CLI::RequiredError("NAME or --all");
    });
  } else {
    names->required();
  }
  return command;
}

}  // namespace fta::cli
