#include "catalog/catalog.h"

#include <deque>
#include <span>

#include "catalog/transport.h"
#include "common/clock.h"
#include "common/progress.h"

namespace fta::catalog {
namespace {

constexpr size_t kMaxBatchRequestCount = 512;
constexpr size_t kMaxBatchBytes = 1 << 20;
// With two, one batch executes while the other waits for the standby.
constexpr int kMaxConcurrentBatchCount = 2;

struct Call {
  std::string request;
  double deadline_s = 0;
  bool is_taken = false;
  std::optional<Result<json::value>> response;
  std::condition_variable changed;
};

struct CallQueue {
  std::deque<Call*> calls;
  int running_batch_count = 0;
};

}  // namespace

// Group commit without a timer or a thread of its own: a caller whose request is first in the queue runs the batch of
// all the requests that arrived while the previous batches were running.
class Catalog::Implementation {
 public:
  Implementation(const ClusterConfig& config, CatalogOptions options)
      : transport(config, std::move(options)), default_timeout_s(config.settings.catalog_wait_s) {}

  Result<json::value> execute_one(const std::string& function, Lane lane, const std::string& request,
                                  double deadline_s) {
    return unwrap_response(
        std::move(FTA_TRY(transport.execute_with_retries(function, lane, "[" + request + "]", deadline_s)).front()));
  }

  Result<json::value> execute_batched(const std::string& function, std::string request, double deadline_s) {
    Call call{.request = std::move(request), .deadline_s = deadline_s};
    std::unique_lock lock(mutex_);
    CallQueue& queue = queues_[function];
    queue.calls.push_back(&call);
    while (!call.response) {
      if (call.is_taken) {
        call.changed.wait(lock);
      } else if (queue.calls.front() == &call && queue.running_batch_count < kMaxConcurrentBatchCount) {
        run_batch(function, queue, lock);
      } else if (get_monotonic_s() >= deadline_s) {
        std::erase(queue.calls, &call);
        wake_first_call(queue);
        return make_error(ErrorCode::unavailable, "the catalog is unavailable: earlier calls of {} have not returned",
                          function);
      } else {
        call.changed.wait_for(lock, Seconds(deadline_s - get_monotonic_s()));
      }
    }
    return std::move(*call.response);
  }

  Transport transport;
  const double default_timeout_s;

 private:
  static void wake_first_call(CallQueue& queue) {
    if (!queue.calls.empty()) queue.calls.front()->changed.notify_one();
  }

  // An exception ends the process: if a request handler caught it, the batch's other callers would wait forever.
  void run_batch(const std::string& function, CallQueue& queue, std::unique_lock<std::mutex>& lock) noexcept {
    std::vector<Call*> batch;
    for (size_t byte_count = 0;
         !queue.calls.empty() && batch.size() < kMaxBatchRequestCount && byte_count < kMaxBatchBytes;) {
      batch.push_back(queue.calls.front());
      queue.calls.pop_front();
      batch.back()->is_taken = true;
      byte_count += batch.back()->request.size();
    }
    ++queue.running_batch_count;
    wake_first_call(queue);
    lock.unlock();
    std::vector<Result<json::value>> responses = execute_all(function, batch);
    lock.lock();
    --queue.running_batch_count;
    for (size_t index = batch.size(); index-- > 0;) {
      Call& call = *batch[index];
      const bool is_unavailable = !responses[index] && responses[index].error().code == ErrorCode::unavailable;
      if (is_unavailable && call.deadline_s > get_monotonic_s() + 1 && !transport.is_shut_down()) {
        call.is_taken = false;  // The batch ended at another call's deadline.
        queue.calls.push_front(&call);
      } else {
        call.response = std::move(responses[index]);
      }
      call.changed.notify_one();
    }
    wake_first_call(queue);
  }

  std::vector<Result<json::value>> execute_all(const std::string& function, std::span<Call* const> batch) {
    std::string requests;
    double deadline_s = batch.front()->deadline_s;
    for (const Call* call : batch) {
      requests.append(requests.empty() ? "[" : ",").append(call->request);
      deadline_s = std::min(deadline_s, call->deadline_s);
    }
    Result<json::array> values = transport.execute_with_retries(function, Lane::batched, requests + "]", deadline_s);
    std::vector<Result<json::value>> responses;
    if (!values && batch.size() > 1 &&
        (values.error().code == ErrorCode::internal || values.error().code == ErrorCode::corrupt)) {
      // One request must not fail the rest. Bisection isolates it in a logarithmic number of commits.
      responses = execute_all(function, batch.first(batch.size() / 2));
      std::ranges::move(execute_all(function, batch.subspan(batch.size() / 2)), std::back_inserter(responses));
      return responses;
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      responses.push_back(values ? unwrap_response(std::move((*values)[index])) : tl::unexpected(values.error()));
    }
    return responses;
  }

  std::mutex mutex_;
  std::map<std::string, CallQueue> queues_;
};

Catalog::Catalog(const ClusterConfig& config, CatalogOptions options)
    : implementation_(std::make_unique<Implementation>(config, std::move(options))) {}

Catalog::~Catalog() = default;

Result<json::value> Catalog::call_function(const std::string& function, Lane lane, std::string request,
                                           std::optional<double> timeout_s) {
  const double deadline_s = get_monotonic_s() + timeout_s.value_or(implementation_->default_timeout_s);
  Result<json::value> response = lane == Lane::batched
                                     ? implementation_->execute_batched(function, std::move(request), deadline_s)
                                     : implementation_->execute_one(function, lane, request, deadline_s);
  report_progress();
  if (!response && response.error().code == ErrorCode::unavailable) report_outage();
  // To callers, `corrupt` describes a replica or a tape. This call can succeed once another member is the primary.
  if (!response && response.error().code == ErrorCode::corrupt) {
    return make_error(ErrorCode::unavailable, "the catalog is damaged: {}", response.error().message);
  }
  return response;
}

Status Catalog::execute_utility_statement(const std::string& sql, const std::stop_token& stop) {
  return implementation_->transport.execute_utility_statement(sql, stop);
}

CatalogPosition Catalog::get_position() const { return implementation_->transport.get_position(); }

void Catalog::record_heartbeat_count(int64_t heartbeat_count) {
  implementation_->transport.advance_position({.heartbeat_count = heartbeat_count});
}

void Catalog::shut_down() { implementation_->transport.shut_down(); }

}  // namespace fta::catalog
