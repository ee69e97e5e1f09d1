#include "bench/replay/user_tokens.h"

#include "common/path.h"
#include "http/message.h"

namespace fta::bench {
namespace {

std::string_view get_scope_name(OperationKind kind) {
  switch (kind) {
    case OperationKind::put:
      return "storage.create";
    case OperationKind::recall:
      return "storage.stage";
    case OperationKind::get:
      return "storage.read";
    default:
      return "storage.modify";
  }
}

std::string get_parent(const std::string& path) { return path.substr(0, std::max<size_t>(path.rfind('/'), 1)); }

}  // namespace

Result<UserTokens> UserTokens::create(const auth::TokenAuthority& authority, std::span<const Operation> operations) {
  decltype(tokens_) directories;
  const auto widen_scope = [&](const Operation& operation, OperationKind kind) {
    std::string& directory = directories[{operation.user, get_scope_name(kind)}];
    for (const std::string& path : operation.paths) {
      if (directory.empty()) directory = get_parent(path);
      while (!is_within_directory(path, directory)) directory = get_parent(directory);
    }
  };
  for (const Operation& operation : operations) {
    if (!operation.user.empty()) widen_scope(operation, operation.kind);
    if (operation.kind == OperationKind::recall) widen_scope(operation, OperationKind::get);
  }
  UserTokens tokens;
  for (const auto& [key, directory] : directories) {
    const std::string scope = directory.empty() ? "" : fmt::format("{}:{}", key.second, http::encode_path(directory));
    tokens.tokens_[key] = FTA_TRY(authority.create_token({.subject = key.first, .scopes = scope, .lifetime_s = {}}));
  }
  return tokens;
}

const std::string& UserTokens::get_token(const Operation& operation, OperationKind kind) const {
  return tokens_.at({operation.user, get_scope_name(kind)});
}

}  // namespace fta::bench
