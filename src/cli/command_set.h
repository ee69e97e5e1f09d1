// Declares commands to the argument parser.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/session.h"

namespace fta::cli {

// A command runs as a callback of CLI::App::parse, after all arguments have been parsed.
class CommandSet {
 public:
  // Adds the options that are accepted before and after any command.
  explicit CommandSet(CLI::App& app);

  // Adds a command that needs a running cluster.
  CLI::App& add_command(CLI::App& parent, std::string name, std::string description,
                        std::function<Status(const Session&)> run);
  CLI::App& add_local_command(CLI::App& parent, std::string name, std::string description, std::function<Status()> run);
  static CLI::App& add_group(CLI::App& parent, std::string name, std::string description);

  // Returns an object that lives as long as this set, for a command's options to be parsed into.
  template <class Options>
  Options& make_options() {
    return *static_cast<Options*>(options_.emplace_back(std::make_shared<Options>()).get());
  }

  // Throws a usage error without --dir.
  const std::string& get_directory() const;
  bool is_json() const { return is_json_; }
  Status& get_outcome() { return outcome_; }

 private:
  Result<client::ClientOptions> find_cluster() const;

  std::string directory_;
  std::optional<double> timeout_s_;
  bool is_json_ = false;
  std::vector<std::shared_ptr<void>> options_;
  Status outcome_;
};

// Transforms for CLI::Option::transform.
CLI::Validator make_path_normalizer();
CLI::Validator make_unit_parser(const std::string& key);  // See parse_quantity.

void add_file_commands(CLI::App& app, CommandSet& commands);
void add_credential_commands(CLI::App& app, CommandSet& commands);
void add_operator_commands(CLI::App& app, CommandSet& commands);
void add_media_commands(CLI::App& app, CommandSet& commands);  // Extends the groups `class` and `tape`.

}  // namespace fta::cli
