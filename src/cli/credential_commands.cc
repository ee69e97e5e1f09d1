// `fta token` and `fta key`.
#include <boost/algorithm/string.hpp>
#include <iostream>

#include "auth/signing_keys.h"
#include "auth/token_authority.h"
#include "catalog/revocation_operations.h"
#include "cli/admin_calls.h"
#include "launcher/credentials.h"

namespace fta::cli {
namespace {

// Returns the error message for a value of --scope, or "". A node ignores unknown words, so the rest of a path with a
// space would grant another directory.
std::string check_scopes(const std::string& text) {
  std::vector<std::string> words;
  for (const std::string& word : boost::split(words, text, boost::is_space(), boost::token_compress_on)) {
    const auto grants = auth::parse_scopes(word);
    if (!grants) return grants.error().message;
    if (!grants->empty()) continue;
    return fmt::format("{:?} is not one of storage.{{read,create,modify,stage,poll}}:/PATH and fta.admin{}", word,
                       words.size() > 1 ? "; write a space in PATH as %20" : "");
  }
  return "";
}

void add_create_command(CLI::App& token, CommandSet& commands) {
  auto& claims = commands.make_options<auth::TokenClaims>() = {.lifetime_s = 86'400};
  auto& scopes = commands.make_options<std::vector<std::string>>();
  CLI::App& create = commands.add_local_command(
      token, "create", "Print a token from the cluster's own issuer; needs --dir", [&]() -> Status {
        const ClusterConfig config = FTA_TRY(mark_as_local(launcher::read_cluster_config(commands.get_directory())));
        claims.scopes = boost::join(scopes, " ");
        claims.revocation_version = launcher::find_revocation_version(commands.get_directory(), config, claims.subject);
        fmt::print("{}\n", FTA_TRY(FTA_TRY(mark_as_local(auth::TokenAuthority::load(config)))->create_token(claims)));
        return {};
      });
  create.add_option("--subject", claims.subject, "The user's name")->required();
  create.add_option("--scope", scopes, "Such as storage.read:/data or fta.admin")->required()->check(check_scopes);
  create.add_option("--lifetime", claims.lifetime_s, "Default: 1d")->transform(make_unit_parser("lifetime_s"));
}

// Adds the alternative ways to set operation.kind and operation.name.
template <class Operation>
void add_token_selection(CLI::App& command, Operation& operation) {
  const auto select_token = [&](std::string token) {
    if (token == "-") std::cin >> token;
    const Result<std::string> token_id = auth::compute_token_id(boost::trim_copy(token));
    if (!token_id) throw CLI::ValidationError("TOKEN", "expected a JWT; use --subject for a user, and --id for an id");
    operation.name = *token_id;
  };
  const auto select_subject = [&](const std::string& subject) {
    operation.kind = auth::RevocationKind::subject;
    operation.name = subject;
  };
  CLI::Option* token =
      command.add_option_function<std::string>("TOKEN", select_token, "One token; - reads it from standard input");
  CLI::Option* id = command.add_option("--id", operation.name, "One token, by its token_id in the access log");
  command.add_option_function<std::string>("--subject", select_subject, "All tokens of a user: NAME, or ISSUER#SUB")
      ->excludes(token)
      ->excludes(id->excludes(token));
  command.parse_complete_callback([&] {
    if (operation.name.empty()) throw CLI::RequiredError("TOKEN, --id or --subject");
  });
}

Status revoke_tokens(const catalog::RevokeTokens& operation, const Session& session) {
  const auth::Revocation revocation = FTA_TRY(session.client.call_admin(operation));
  const char* selection = "token";
  const char* note = "";
  if (operation.kind == auth::RevocationKind::subject) {
    selection = revocation.is_blocked ? "all present and future tokens of" : "the tokens issued so far to";
    if (!auth::is_outside_subject(revocation.name)) {
      note = ", of this cluster's own issuer only. A user of an outside issuer is ISSUER#SUB, as in the access log";
    } else if (!revocation.is_blocked) {
      note = ", and those of the next minute, because the issuer's clock can be ahead";
    }
  }
  session.print_outcome(to_json(revocation), fmt::format("Revoked {} {}{}", selection, revocation.name, note));
  return {};
}

void add_revocation_commands(CLI::App& token, CommandSet& commands) {
  auto& revocation = commands.make_options<catalog::RevokeTokens>();
  CLI::App& revoke = commands.add_command(token, "revoke", "Make every node refuse a token, or a user's tokens",
                                          std::bind_front(revoke_tokens, std::cref(revocation)));
  add_token_selection(revoke, revocation);
  revoke.add_flag("--block", revocation.is_blocked, "Also refuse the user's future tokens")->needs("--subject");

  auto& removal = commands.make_options<catalog::RemoveRevocation>();
  const auto format_removal = [](catalog::ItemCount count) {
    return format_count(count.item_count, "revocation") + " removed";
  };
  CLI::App& unrevoke =
      add_call(commands, token, "unrevoke", "Undo a revocation; its tokens are valid again", removal, format_removal);
  add_token_selection(unrevoke, removal);
  add_listing(commands, token, "revocations", "List the revocations",
              commands.make_options<catalog::ListRevocations>());
}

Status list_keys(const CommandSet& commands) {
  const ClusterConfig config = FTA_TRY(launcher::read_cluster_config(commands.get_directory()));
  json::array rows;
  for (const auth::SigningKey& key : FTA_TRY(auth::read_signing_keys(config.secrets_directory))) {
    rows.push_back(json::object{{"id", key.id}, {"state", rows.empty() ? "active" : "accepted"}});
  }
  fmt::print("{}", commands.is_json() ? json::serialize(rows) + '\n' : format_table(rows));
  return {};
}

void add_key_commands(CLI::App& key, CommandSet& commands) {
  const auto add_command = [&](const char* name, const char* description, const std::function<Status()>& run) {
    return &commands.add_local_command(key, name, description, [run] { return mark_as_local(run()); });
  };
  add_command("ls", "List the keys of this machine", [&] { return list_keys(commands); });
  add_command("add", "Add a key that is accepted but does not sign yet, and print its id", [&]() -> Status {
    const std::string id = FTA_TRY(launcher::add_signing_key(commands.get_directory()));
    fmt::print("{}\n", commands.is_json() ? json::serialize(json::object{{"id", id}}) : id);
    return {};
  });
  auto& key_id = commands.make_options<std::string>();
  add_command("activate", "Sign with a key that every machine has, and renew the token that --dir uses",
              [&] { return launcher::activate_signing_key(commands.get_directory(), key_id); })
      ->add_option("ID", key_id)
      ->required();
  add_command("retire", "Delete a key; the tokens that it signed stop working",
              [&] { return launcher::retire_signing_key(commands.get_directory(), key_id); })
      ->add_option("ID", key_id)
      ->required();
}

}  // namespace

void add_credential_commands(CLI::App& app, CommandSet& commands) {
  CLI::App& token = CommandSet::add_group(app, "token", "Create and revoke tokens");
  add_create_command(token, commands);
  add_revocation_commands(token, commands);
  add_key_commands(CommandSet::add_group(app, "key", "Rotate the key that signs tokens; needs --dir"), commands);
}

}  // namespace fta::cli
