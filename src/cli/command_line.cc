#include "cli/command_line.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cli/command_set.h"
#include "common/standard_streams.h"
#include "http/tls_context.h"
#include "launcher/commands.h"

namespace fta::cli {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr int kRetryableExitStatus = 75;  // EX_TEMPFAIL.

// Throws a usage error for an empty value, as from an unset shell variable. Commands would treat it as absent, and
// CLI11 would give `--NAME=` the next argument as its value.
void reject_empty_values(const std::vector<std::string>& arguments) {
  const auto options_end = std::ranges::find(arguments, "--");
  for (auto argument = arguments.begin(); argument != arguments.end(); ++argument) {
    if (argument < options_end && argument->starts_with("--") && argument->find('=') == argument->size() - 1) {
      throw CLI::ValidationError(escape_lines_for_terminal(*argument), "the value is empty");
    }
    if (!argument->empty()) continue;
    throw CLI::ValidationError(fmt::format("argument {}, after {:?}", argument - arguments.begin() + 1,
                                           argument == arguments.begin() ? "fta" : argument[-1]),
                               "the value is empty");
  }
}

// The `cluster` commands declare their own --dir and --json, so options before the word move behind the command.
std::vector<std::string> reorder_arguments(std::vector<std::string> arguments) {
  auto command = arguments.begin();
  while (command != arguments.end() && (command->starts_with("--dir") || *command == "--json")) {
    command += *command == "--dir" && command + 1 != arguments.end() ? 2 : 1;
  }
  if (command != arguments.end() && *command == "cluster") std::rotate(arguments.begin(), command, arguments.end());
  std::reverse(arguments.begin(), arguments.end());  // CLI11 takes them from the back.
  return arguments;
}

int report_outcome(const Status& outcome) {
  if (outcome) return EXIT_SUCCESS;
  const Error& error = outcome.error();
  const char* advice = http::is_certificate_error(error)          ? " (check FTA_CA_FILE)"
                       : error.code == ErrorCode::unauthenticated ? " (check BEARER_TOKEN)"
                       : error.code == ErrorCode::buffer_full     ? " (the buffer drains to tape; try again later)"
                                                                  : "";
  print_diagnostic(fmt::format("fta: {}{}\n", escape_lines_for_terminal(error.message), advice));
  return error.is_retryable() ? kRetryableExitStatus : EXIT_FAILURE;
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  reserve_standard_descriptors();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fta"));
  CLI::App app("FTA, a disk-buffered tape archive", "fta");
  app.set_version_flag("--version", "fta " FTA_VERSION);
  CommandSet commands(app);
  add_file_commands(app, commands);
  add_operator_commands(app, commands);
  Status cluster_outcome;
  const std::string footer = app.get_footer();  // Subcommands inherit it, and it does not apply to these.
  launcher::add_cluster_commands(*app.footer(""), cluster_outcome);
  app.footer(footer);
  try {
    const std::vector<std::string> argument_list(arguments + 1, arguments + argument_count);
    reject_empty_values(argument_list);
    app.parse(reorder_arguments(argument_list));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  } catch (const std::system_error& error) {  // fmt::print could not write.
    return report_outcome(make_error(ErrorCode::internal, "{}", error.what()));
  }
  if (std::fflush(stdout) != 0)
    return report_outcome(mark_as_local<void>(make_system_error("write", "standard output")));
  if (std::ferror(stdout) != 0) {
    return report_outcome(make_error(ErrorCode::internal, "an earlier write to standard output failed"));
  }
  return report_outcome(cluster_outcome ? commands.get_outcome() : mark_as_local(cluster_outcome));
}

}  // namespace fta::cli
