#include "catalog/connection.h"

#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <iomanip>
#include <sstream>

#include "common/clock.h"

namespace fta::catalog {
namespace {

constexpr int kPollIntervalMs = 50;

std::string get_field(const PGresult* result, int field) {
  const char* value = PQresultErrorField(result, field);
  return value == nullptr ? "" : value;
}

// A lost connection has no SQLSTATE. The classes are connection (08), read-only transaction (25), deadlock and
// serialization (40), resources (53), lock timeout (55), shutdown (57) and system (58).
bool is_transient(const std::string& sql_state) {
  return sql_state.empty() ||
         std::string_view("08 25 40 53 55 57 58").find(sql_state.substr(0, 2)) != std::string::npos;
}

// The internal errors of a statement during which another version replaced the schema `fta`. It has rolled back.
bool has_lost_schema(const std::string& sql_state, const std::string& message) {
  return sql_state == "XX000" &&
         (message.starts_with("cache lookup failed") || message.starts_with("could not open relation with OID"));
}

// The states are data_corrupted and index_corrupted, or else io_error and undefined_file, which PostgreSQL also reports
// for shared memory, libraries and temporary files. A truncated pg_xact has no state of its own.
bool is_corruption(const std::string& sql_state, const std::string& message) {
  constexpr std::array kDataDirectories = {"\"base/", "\"global", "\"pg_tblspc", "\"pg_xact"};
  const auto has_text = [&](const char* text) { return message.find(text) != std::string::npos; };
  const bool is_file_error = sql_state == "58030" || sql_state == "58P01";
  return sql_state == "XX001" || sql_state == "XX002" ||
         (is_file_error && std::ranges::any_of(kDataDirectories, has_text) && !has_text("pgsql_tmp")) ||
         ((is_file_error || sql_state == "XX000") && has_text("could not access status of transaction"));
}

ErrorCode classify_error(const PGresult* result) {
  const std::string sql_state = get_field(result, PG_DIAG_SQLSTATE);
  const std::string message = get_field(result, PG_DIAG_MESSAGE_PRIMARY);
  if (sql_state == "FTA10") return ErrorCode::corrupt;  // A SQL function found two records that disagree (R10).
  if (is_corruption(sql_state, message)) {
    // A PANIC can interrupt a commit whose record has been written.
    return get_field(result, PG_DIAG_SEVERITY_NONLOCALIZED) == "ERROR" ? ErrorCode::corrupt : ErrorCode::unavailable;
  }
  return is_transient(sql_state) || has_lost_schema(sql_state, message) ? ErrorCode::unavailable : ErrorCode::internal;
}

// libpq exposes the SQLSTATE of a failed connection only in its verbose message. The start of a session reads nothing
// but system catalogs, so an internal error or a missing database (3D000) is damage too.
tl::unexpected<Error> classify_startup_error(std::string message) {
  constexpr size_t kStateLength = 5;
  for (const std::string_view severity : {"FATAL:  ", "PANIC:  "}) {
    if (message.find(severity) == std::string::npos) continue;
    const size_t start = message.find(severity) + severity.size();
    if (message.find(": ", start) != start + kStateLength) continue;
    const std::string sql_state = message.substr(start, kStateLength);
    message.erase(start, kStateLength + 2);
    if (message.find("could not write init file") != std::string::npos) break;  // XX000, but from a full disk.
    if (sql_state == "XX000" || sql_state == "3D000" || is_corruption(sql_state, message))
      return make_error(ErrorCode::corrupt, "{}", message);
  }
  return make_error(ErrorCode::unavailable, "{}", message);
}

}  // namespace

AbandonCheck make_deadline_check(double timeout_s) {
  return [deadline_s = get_monotonic_s() + timeout_s] { return get_monotonic_s() > deadline_s; };
}

std::string format_connection_string(const std::map<std::string, std::string>& parameters) {
  std::ostringstream text;
  for (const auto& [keyword, value] : parameters) text << keyword << '=' << std::quoted(value, '\'') << ' ';
  return text.str();
}

std::map<std::string, std::string> make_connection_parameters(const Settings& settings, const NodeConfig& member) {
  return {{"host", member.host},
          {"port", std::to_string(member.port)},
          {"client_encoding", "UTF8"},
          {"gssencmode", "disable"},
          {"sslmode", settings.tls_certificate_file.empty() ? "disable" : "verify-full"},
          {"sslrootcert", settings.tls_ca_file},
          // SCRAM channel binding needs the hash function of the certificate's signature, and EdDSA has none. The
          // verified certificate authenticates the server.
          {"channel_binding", "disable"},
          {"keepalives_idle", "5"},
          {"keepalives_interval", "2"},
          {"tcp_user_timeout", "15000"}};
}

std::map<std::string, std::string> make_client_parameters(const ClusterConfig& config, const NodeConfig& member) {
  auto parameters = make_connection_parameters(config.settings, member);
  parameters.insert({{"dbname", "fta"}, {"user", "fta"}, {"password", config.catalog_password}});
  return parameters;
}

Result<std::unique_ptr<Connection>> Connection::open(const std::map<std::string, std::string>& parameters,
                                                     const AbandonCheck& should_abandon) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : parameters) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  std::unique_ptr<Connection> self(new Connection);
  self->connection_ = PQconnectStartParams(keywords.data(), values.data(), 0);
  PQsetErrorVerbosity(self->connection_, PQERRORS_VERBOSE);
  PostgresPollingStatusType state =
      PQstatus(self->connection_) == CONNECTION_BAD ? PGRES_POLLING_FAILED : PGRES_POLLING_WRITING;
  while (state != PGRES_POLLING_OK) {
    if (state == PGRES_POLLING_FAILED) return classify_startup_error(self->make_connection_error().value().message);
    FTA_TRY(self->wait_for_socket(state == PGRES_POLLING_READING ? POLLIN : POLLOUT, should_abandon));
    state = PQconnectPoll(self->connection_);
  }
  PQsetErrorVerbosity(self->connection_, PQERRORS_DEFAULT);
  if (PQsetnonblocking(self->connection_, 1) != 0) return self->make_connection_error();
  PQsetNoticeReceiver(
      self->connection_,
      [](void* warning, const PGresult* notice) {
        if (get_field(notice, PG_DIAG_SEVERITY_NONLOCALIZED) != "WARNING") return;
        std::string message = get_field(notice, PG_DIAG_MESSAGE_PRIMARY);
        // A checksum warning says nothing about the commit. An error follows it, unless the server can rebuild the
        // page.
        if (is_corruption(get_field(notice, PG_DIAG_SQLSTATE), message)) return;
        *static_cast<std::string*>(warning) = std::move(message);
      },
      &self->warning_);
  return self;
}

Connection::~Connection() { PQfinish(connection_); }

tl::unexpected<Error> Connection::make_connection_error() const {
  const std::string_view message = PQerrorMessage(connection_);
  return make_error(ErrorCode::unavailable, "{}", message.substr(0, message.find('\n')));
}

Status Connection::wait_for_socket(short events, const AbandonCheck& should_abandon) const {
  pollfd socket{.fd = PQsocket(connection_), .events = events};
  if (socket.fd < 0) return make_connection_error();
  while (::poll(&socket, 1, kPollIntervalMs) <= 0) {
    if (should_abandon())
      return make_error(ErrorCode::unavailable, "no answer from {}:{}", PQhost(connection_), PQport(connection_));
  }
  return {};
}

Status Connection::wait_for_result(const AbandonCheck& should_abandon) {
  while (true) {
    const int unsent = PQflush(connection_);
    if (unsent < 0) return make_connection_error();
    if (unsent == 0 && PQisBusy(connection_) == 0) return {};
    FTA_TRY(wait_for_socket(unsent > 0 ? POLLIN | POLLOUT : POLLIN, should_abandon));
    if (PQconsumeInput(connection_) == 0) return make_connection_error();
  }
}

Result<std::string> Connection::execute_sql(const std::string& sql, const std::vector<const char*>& parameters,
                                            const AbandonCheck& should_abandon, int column_index) {
  const int is_sent = parameters.empty()
                          ? PQsendQuery(connection_, sql.c_str())
                          : PQsendQueryParams(connection_, sql.c_str(), static_cast<int>(parameters.size()), nullptr,
                                              parameters.data(), nullptr, nullptr, 0);
  return read_outcome(is_sent, should_abandon, column_index);
}

Result<std::string> Connection::execute_prepared(const std::string& sql, const std::vector<const char*>& parameters,
                                                 const AbandonCheck& should_abandon) {
  if (!statement_names_.contains(sql)) {
    const std::string name = fmt::format("statement_{}", statement_names_.size());
    FTA_TRY(read_outcome(PQsendPrepare(connection_, name.c_str(), sql.c_str(), 0, nullptr), should_abandon));
    statement_names_[sql] = name;
  }
  const int is_sent = PQsendQueryPrepared(connection_, statement_names_[sql].c_str(),
                                          static_cast<int>(parameters.size()), parameters.data(), nullptr, nullptr, 0);
  return read_outcome(is_sent, should_abandon);
}

Result<std::string> Connection::read_outcome(int is_sent, const AbandonCheck& should_abandon, int column_index) {
  warning_.clear();
  sql_state_.clear();
  if (is_sent == 0) return make_connection_error();
  // The rows can arrive before the commit. Only the end of all results confirms it.
  Result<std::string> outcome;
  while (true) {
    FTA_TRY(wait_for_result(should_abandon));
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_), PQclear);
    if (!result) break;
    if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
      sql_state_ = get_field(result.get(), PG_DIAG_SQLSTATE);
      has_primary_ = !sql_state_.starts_with("25") && !sql_state_.starts_with("57");
      outcome = make_error(classify_error(result.get()), "{}",
                           boost::trim_copy(std::string(PQresultErrorMessage(result.get()))));
    } else if (outcome && PQntuples(result.get()) > 0) {
      outcome->assign(PQgetvalue(result.get(), 0, column_index), PQgetlength(result.get(), 0, column_index));
    }
  }
  if (!warning_.empty()) return make_error(ErrorCode::unavailable, "outcome unknown: {}", warning_);
  if (outcome && !is_reusable()) return make_connection_error();
  return outcome;
}

int Connection::get_backend_pid() const { return PQbackendPID(connection_); }

bool Connection::is_reusable() const { return has_primary_ && PQtransactionStatus(connection_) == PQTRANS_IDLE; }

}  // namespace fta::catalog
