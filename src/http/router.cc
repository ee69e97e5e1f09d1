#include <mutex>

#include "http/server.h"

namespace fta::http {

void Router::add_route(std::string method, std::string path, Handler handler) {
  const std::unique_lock lock(mutex_);
  const bool is_new_route =
      routes_[std::move(path)].emplace(std::move(method), std::make_shared<Handler>(std::move(handler))).second;
  FTA_CHECK(is_new_route);
}

void Router::set_fallback(Handler handler) {
  const std::unique_lock lock(mutex_);
  fallback_ = std::make_shared<Handler>(std::move(handler));
}

Status Router::dispatch_request(Exchange& exchange) const {
  const Request& request = exchange.get_request();
  std::shared_ptr<const Handler> handler;
  std::string allowed_methods;
  std::shared_lock lock(mutex_);
  // The candidates are the path itself, and then each of its prefixes that ends in "/".
  for (std::string_view path = request.path; !path.empty() && !handler;
       path = path.substr(0, path.substr(0, path.size() - 1).rfind('/') + 1)) {
    const auto route = routes_.find(path);
    if (route == routes_.end()) continue;
    for (const auto& [method, candidate] : route->second) {
      if (method == request.method || method == "*") handler = candidate;  // "*" sorts first.
      allowed_methods += (allowed_methods.empty() ? "" : ", ") + method;
    }
  }
  if (!handler && allowed_methods.empty()) handler = fallback_;
  lock.unlock();

  if (handler) return (*handler)(exchange);
  if (allowed_methods.empty()) return make_error(ErrorCode::unavailable, "this node does not serve {}", request.path);
  Response response = make_problem_response(
      {ErrorCode::invalid_argument, fmt::format("method {} is not allowed on {}", request.method, request.path)}, 405);
  response.headers.add("Allow", allowed_methods);
  return exchange.send_response(response);
}

}  // namespace fta::http
