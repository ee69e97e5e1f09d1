#include "admin/admin_api.h"

#include <spdlog/spdlog.h>

#include "admin/audit.h"
#include "admin/deleted_copies.h"
#include "admin/erase_permits.h"
#include "admin/metrics.h"
#include "catalog/admin_operations.h"
#include "catalog/class_operations.h"
#include "catalog/media_operations.h"
#include "catalog/name_operations.h"
#include "catalog/revocation_operations.h"
#include "catalog/stage_operations.h"
#include "common/api.h"
#include "common/clock.h"
#include "common/path.h"
#include "common/random.h"
#include "common/strict_json.h"
#include "http/cancellation.h"
#include "node/request_identity.h"
#include "node/restriction_records.h"
#include "node/visible_entry.h"

namespace fta::admin {
namespace {

using auth::Permission;

constexpr int kMaxRowLimit = 100'000;
constexpr size_t kMaxRequestBytes = 4 << 20;

enum class Effect { none, change };

bool has_only_printable_text(const json::value& value) {
  if (value.is_string()) return is_printable_text(value.get_string());
  if (value.is_array()) return std::ranges::all_of(value.get_array(), has_only_printable_text);
  return !value.is_object() || std::ranges::all_of(value.get_object(), [](const auto& member) {
    return has_only_printable_text(member.value());
  });
}

// The state that a setter assigns has no default: `false` would lift a protection or take drives down.
template <class Operation>
Status check_state_is_given(const Operation& operation, const json::object& body) {
  Status status;
  visit_fields(operation, [&](std::string_view name, const auto&) {
    const json::value* member = body.if_contains(name);
    if (name.starts_with("is_") && (member == nullptr || member->is_null())) {
      status = make_error(ErrorCode::invalid_argument, "member {:?} is missing; expected true or false", name);
    }
  });
  return status;
}

template <class Operation>
Status normalize_selection(Operation& operation) {
  if constexpr (requires { operation.filter; }) FTA_TRY(normalize_selection(operation.filter));
  if constexpr (requires { operation.path; }) operation.path = FTA_TRY(normalize_path(operation.path));
  if constexpr (requires { operation.limit; }) {
    if (operation.limit < 1 || operation.limit > kMaxRowLimit) {
      return make_error(ErrorCode::invalid_argument, "limit is {}; expected 1 to {}", operation.limit, kMaxRowLimit);
    }
  }
  return {};
}

// Reads an operation from the request, and establishes the catalog's preconditions on its fields.
template <class Operation>
Result<Operation> read_operation(http::Exchange& exchange, const auth::Principal& principal, Effect effect) {
  const json::value body = FTA_TRY(exchange.read_json(kMaxRequestBytes));
  auto operation = FTA_TRY(from_strict_json<Operation>(body));
  if (effect == Effect::change) FTA_TRY(check_state_is_given(operation, body.get_object()));
  FTA_TRY(normalize_selection(operation));
  if constexpr (requires { operation.identity; }) {
    operation.identity = FTA_TRY(node::parse_request_identity(principal.subject, exchange.get_request().headers));
  }
  if (!has_only_printable_text(to_json(operation))) {
    return make_error(ErrorCode::invalid_argument, "a string in the request contains a control character");
  }
  if (effect != Effect::none) FTA_TRY(exchange.check_client_is_waiting());
  return operation;
}

template <class Operation>
concept NameListChange = std::same_as<typename Operation::Response, catalog::ItemCount> && requires {
  &Operation::names;
};

// Sends a refused list again in parts, and splits each refused part in turn, so that a bad name fails alone.
template <NameListChange Operation>
Status change_names_in_parts(catalog::Catalog& catalog, Operation operation, NameListOutcome& outcome) {
  constexpr ptrdiff_t kPartCount = 16;  // Halves would take two calls for each name if most names are bad.
  const std::vector<std::string> names = std::exchange(operation.names, {});
  const ptrdiff_t part_size = (std::ssize(names) + kPartCount - 1) / kPartCount;
  for (ptrdiff_t start = 0; start < std::ssize(names); start += part_size) {
    operation.names.assign(names.begin() + start, names.begin() + std::min(start + part_size, std::ssize(names)));
    const auto result = catalog.call(operation);
    if (result) {
      outcome.item_count += result->item_count;
    } else if (result.error().is_retryable()) {
      return tl::unexpected(result.error());
    } else if (operation.names.size() > 1) {
      FTA_TRY(change_names_in_parts(catalog, operation, outcome));
    } else {
      outcome.failed.push_back({operation.names.front(), result.error().code, result.error().message});
    }
  }
  return {};
}

// The catalog refuses a list without a change if it refuses one name.
template <NameListChange Operation>
Result<json::value> change_names(catalog::Catalog& catalog, const Operation& operation) {
  const auto count = catalog.call(operation);
  if (count) return to_json(*count);
  if (count.error().is_retryable()) return tl::unexpected(count.error());
  NameListOutcome outcome;
  FTA_TRY(change_names_in_parts(catalog, operation, outcome));
  if (outcome.failed.size() == operation.names.size()) return tl::unexpected(count.error());
  return to_json(outcome);
}

template <class Operation>
Result<json::value> call_operation(const node::NodeContext& context, const Operation& operation,
                                   const auth::Principal& principal) {
  catalog::Catalog& catalog = context.get_catalog();
  if constexpr (NameListChange<Operation>) {
    return change_names(catalog, operation);
  } else if constexpr (std::same_as<Operation, catalog::RevokeTokens> ||
                       std::same_as<Operation, catalog::RemoveRevocation>) {
    const double issuer_time_s = context.tokens.estimate_issuer_time_s(operation.name);
    json::value request = to_json(operation);
    request.get_object()["caller"] = to_json(catalog::RevocationCaller{
        principal.subject, principal.token_id, principal.issued_at_s, principal.revocation_version, issuer_time_s});
    return catalog.call_function(Operation::kFunction, Operation::kLane, json::serialize(request));
  } else if constexpr (std::same_as<Operation, catalog::RepairNames>) {
    return to_json(FTA_TRY(catalog.call(operation, kRepairNamesTimeoutS)));
  } else {
    return to_json(FTA_TRY(catalog.call(operation)));
  }
}

// Stores what a committed `operation` has restricted or lifted, if anything.
template <class Operation>
Status record_restrictions(const node::NodeContext& context, const Operation& operation, const json::value& response) {
  node::RestrictionRecord record{context.get_catalog().get_position()};
  if constexpr (std::same_as<Operation, catalog::RevokeTokens>) {
    record.added.revocations = {FTA_TRY(from_json<auth::Revocation>(response))};
  } else if constexpr (std::same_as<Operation, catalog::RemoveRevocation>) {
    record.lifted.revocations = {{operation.kind, operation.name}};
  } else if constexpr (std::same_as<Operation, catalog::SetDirectoryProtected>) {
    (operation.is_protected ? record.added : record.lifted).protected_paths = {operation.path};
  } else if constexpr (std::same_as<Operation, catalog::SetTapesDisabled>) {
    (operation.is_disabled ? record.added : record.lifted).disabled_tapes = operation.names;
  } else {
    return {};
  }
  return node::store_restriction_record(context.cluster_directory, generate_random_id(), record);
}

template <class... Operations>
void add_operator_routes(const node::NodeContext& context, Effect effect) {
  const auto add_route = [&]<class Operation>(std::type_identity<Operation>) {
    const auto handle = [&context, effect](http::Exchange& exchange, const auth::Principal& principal) -> Status {
      const auto operation = FTA_TRY(read_operation<Operation>(exchange, principal, effect));
      if constexpr (std::same_as<Operation, catalog::RevokeTokens>) {
        FTA_TRY(context.tokens.check_subject_issuer(operation.name));
      }
      json::value response = FTA_TRY(call_operation(context, operation, principal));
      if (effect == Effect::change) {
        spdlog::info("operator call: user={:?} function={} request={}", principal.subject, Operation::kFunction,
                     format_json(operation));
        // The change has taken effect, so a full disk must not report it as failed.
        if (const Status status = record_restrictions(context, operation, response); !status) {
          spdlog::error("only the catalog records this {}: {}", Operation::kFunction, status.error().message);
        }
      }
      if constexpr (std::same_as<Operation, catalog::SetTapesDisabled>) {
        if (operation.is_disabled) {
          const auto warnings = FTA_TRY(wait_for_erases(context, operation.names));
          if (!warnings.empty()) response.get_object()["warnings"] = to_json(warnings);
        }
      }
      return exchange.respond_json(response);
    };
    context.add_route("POST", std::string("/api/admin/") + Operation::kFunction, Permission::admin, handle);
  };
  (add_route(std::type_identity<Operations>()), ...);
}

template <class Operation>
void add_user_route(const node::NodeContext& context, const char* target, Permission permission = Permission::stat) {
  context.add_route("POST", target, Permission::authenticated,
                    [&context, permission](http::Exchange& exchange, const auth::Principal& principal) -> Status {
                      auto operation = FTA_TRY(read_operation<Operation>(exchange, principal, Effect::none));
                      FTA_TRY(principal.require_permission(permission, operation.path));
                      return exchange.respond_json(FTA_TRY(context.get_catalog().call(operation)));
                    });
}

// Ignores LookUpEntry::file_id, which would bypass the check of the path.
void add_stat_route(const node::NodeContext& context) {
  const auto handle = [&context](http::Exchange& exchange, const auth::Principal& principal) -> Status {
    const auto operation = FTA_TRY(read_operation<catalog::LookUpEntry>(exchange, principal, Effect::none));
    return exchange.respond_json(FTA_TRY(node::look_up_visible_entry(
        context.get_catalog(), principal, operation.path, operation.include_details, operation.stage_request_id)));
  };
  context.add_route("POST", kStatTarget, Permission::authenticated, handle);
}

// Serves operators too, whose tokens need not have a storage scope.
void add_explain_route(const node::NodeContext& context) {
  const auto handle = [&context](http::Exchange& exchange, const auth::Principal& principal) -> Status {
    const auto operation = FTA_TRY(read_operation<catalog::ExplainFile>(exchange, principal, Effect::none));
    if (!principal.has_permission(Permission::admin)) {
      FTA_TRY(principal.require_permission(Permission::stat, operation.path));
    }
    return exchange.respond_json(FTA_TRY(context.get_catalog().call(operation)));
  };
  context.add_route("POST", catalog::kExplainTarget, Permission::authenticated, handle);
}

void add_own_requests_route(const node::NodeContext& context) {
  const auto handle = [&context](http::Exchange& exchange, const auth::Principal& principal) -> Status {
    auto operation = FTA_TRY(read_operation<catalog::ListStageRequests>(exchange, principal, Effect::none));
    operation.user = principal.subject;
    auto rows = FTA_TRY(context.get_catalog().call(operation));
    const Settings& settings = context.config.settings;
    for (catalog::StageRequestRow& row : rows) {
      if (row.waiting_count == 0) continue;
      row.drive_time_s =
          settings.mount_s + settings.full_locate_s / 2 + 1.0 * row.waiting_bytes / settings.drive_rate_bytes_per_s;
    }
    return exchange.respond_json(rows);
  };
  context.add_route("POST", catalog::kOwnRequestsTarget, Permission::authenticated, handle);
}

void add_status_routes(const node::NodeContext& context) {
  const catalog::GetStatus operation{context.config.settings.reclaim_deadline_s};
  const auto get_status = [&context, operation] {
    return context.get_catalog().call(operation).map(add_cluster_alarms);
  };
  context.add_route("GET", kStatusTarget, Permission::admin,
                    [get_status](http::Exchange& exchange, const auth::Principal&) -> Status {
                      return exchange.respond_json(FTA_TRY(get_status()));
                    });
  context.add_route(
      "GET", "/metrics/cluster", Permission::authenticated,
      [get_status](http::Exchange& exchange, const auth::Principal&) -> Status {
        return exchange.send_response(
            {200, {{"Content-Type", "text/plain; version=0.0.4"}}, format_metrics(FTA_TRY(get_status()))});
      });
  context.add_route(
      "POST", kAuditTarget, Permission::admin, [&context](http::Exchange& exchange, const auth::Principal&) -> Status {
        const auto request = FTA_TRY(exchange.read_json(kMaxRequestBytes).and_then(from_strict_json<AuditRequest>));
        const auto audit = [&](const std::stop_token& stop) { return audit_cluster(context, request, stop); };
        return exchange.respond_json(FTA_TRY(http::run_cancellable_task(exchange, audit)));
      });
}

// These files hold no data, so they need no token; the page asks for one.
void add_page_routes(http::Router& router) {
  const auto add_file = [&](const char* path, const char* content_type, const char* content) {
    const http::Headers headers{{"Content-Type", content_type},
                                {"Content-Security-Policy",
                                 "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src "
                                 "data:; frame-ancestors 'none'"},
                                {"X-Content-Type-Options", "nosniff"}};
    router.add_route("GET", path, [headers, content](http::Exchange& exchange) {
      return exchange.send_response({200, headers, content});
    });
  };
  for (const char* path : {"/ui", "/ui/"}) {
    add_file(path, "text/html; charset=utf-8",
#include "index.html.inc"
    );
  }
  add_file("/ui/status.css", "text/css",
#include "status.css.inc"
  );
  add_file("/ui/status.js", "text/javascript; charset=utf-8",
#include "status.js.inc"
  );
}

}  // namespace

Status start_admin_api(const node::NodeContext& context) {
  using namespace catalog;
  add_operator_routes<ListDrives, DescribeTapes, ListQueues, ListStageRequests, ListNodes, ListStorageClasses,
                      ListProtectedDirectories, ListDeletes, ListLostFiles, ExplainFile, GetTraffic>(context,
                                                                                                     Effect::none);
  add_operator_routes<SetDrivesUp, AddTapes, SetTapesDisabled, RepackTapes, DeleteStageRequest, SetNodesDraining,
                      RemoveNodes, DefineStorageClass, RepairNames, SetDirectoryClass, SetDirectoryProtected>(
      context, Effect::change);
  add_operator_routes<ListMigrations, ListPools, ListLibraries, ListDeletedFiles>(context, Effect::none);
  add_operator_routes<StartMigration, RetireTapes, RemoveTapes, CreatePool, RemovePool, RemoveLibraries>(
      context, Effect::change);
  add_deleted_copy_route(context);
  add_operator_routes<ListRevocations, ScanDeletes>(context, Effect::none);
  add_operator_routes<RevokeTokens, RemoveRevocation>(context, Effect::change);
  add_stat_route(context);
  add_user_route<ListDirectory>(context, kListTarget);
  add_user_route<GetDirectoryUsage>(context, kUsageTarget);
  add_user_route<CheckDelete>(context, kCheckDeleteTarget, Permission::modify);
  add_explain_route(context);
  add_own_requests_route(context);
  add_status_routes(context);
  add_page_routes(context.router);
  return {};
}

}  // namespace fta::admin
