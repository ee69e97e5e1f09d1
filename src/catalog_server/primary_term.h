// What the server holds while its member is the primary of one term.
#pragma once

#include <cmath>
#include <shared_mutex>

#include "catalog/protocol.h"
#include "catalog_server/dispatcher.h"
#include "catalog_server/extension.h"
#include "catalog_server/server_options.h"
#include "http/channel.h"

namespace fta::catalog_server {

// An authenticated connection. The connection's handler owns it.
struct Client {
  http::Channel channel;
  catalog::Hello hello;
};

// Thread-safe.
class PrimaryTerm final : public ExtensionHost {
 public:
  // The references must outlive it.
  PrimaryTerm(const ServerOptions& options, BackendPool& pool);
  ~PrimaryTerm() override;

  // Migrates the schema, commits the term's id and creates the extension. Clients may call once it has succeeded.
  Status begin();

  // Makes begin and all calls fail soon. It takes no lock.
  void request_stop() { dispatcher_.request_stop(); }

  // Handles a `call` or a `subscribe`. Does not block.
  Status handle_message(const std::shared_ptr<const Client>& client, catalog::MessageHeader& header,
                        std::string_view body);
  void remove_client(const std::shared_ptr<const Client>& client);

  bool is_migrating() const { return is_migrating_; }
  const std::string& get_term_id() const { return term_id_; }
  Dispatcher& get_dispatcher() { return dispatcher_; }
  // Returns the monotonic time since which nothing has committed, or a backend has hung. It takes no lock.
  double get_progress_at_s() const { return std::min(dispatcher_.get_progress_at_s(), hung_at_s_.load()); }

  Result<json::value> call_function(const std::string& function, catalog::Lane lane, std::string request,
                                    double timeout_s) override;
  void publish(std::string topic, std::string payload) override;

 private:
  using ClientSet = std::set<std::weak_ptr<const Client>, std::owner_less<>>;

  Status migrate_schema();
  void handle_call(const std::shared_ptr<const Client>& client, catalog::MessageHeader& header, std::string_view body);
  void send_answer(const Client& client, int64_t call_id, int64_t lsn, const Result<std::string_view>& response) const;
  void observe_commit(const std::string& function, std::span<const std::string> topics);
  Result<std::string> query_as_superuser(const std::string& sql);
  void monitor_postgresql();
  void check_clock(double postgresql_time_s);
  void check_abandoned_backends();
  void probe_catalog();

  const ServerOptions& options_;
  const std::string term_id_;
  std::atomic<bool> is_migrating_ = false;
  std::atomic<double> hung_at_s_ = INFINITY;

  // For begin, and then for monitor_postgresql.
  std::unique_ptr<catalog::Connection> superuser_connection_;
  double postgresql_time_s_ = 0;            // Unix time.
  double reset_at_s_ = INFINITY;            // Of PostgreSQL's timers.
  std::map<int, double> exit_deadlines_s_;  // Of the abandoned backends, by process id.

  std::mutex clients_mutex_;
  ClientSet sessions_;  // The clients whose OpenSession has succeeded.
  std::map<std::string, ClientSet> subscribers_;

  std::shared_mutex extension_mutex_;
  std::unique_ptr<Extension> extension_;
  Dispatcher dispatcher_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::catalog_server
