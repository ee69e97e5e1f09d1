// Runs one function of catalog_member/comparison.h for the tests. The argument and the output are JSON.
#include "catalog_member/comparison.h"
#include "common/json.h"

namespace fta::catalog_member {
namespace {

struct Request {
  std::string function;
  std::vector<ConnectionParameters> members;
  int thread_count = 1;
  double duty_cycle = 1;
  bool is_compared = false;
  FTA_FIELDS(Request, function, members, thread_count, duty_cycle, is_compared)
};

Result<json::object> run_request(std::string_view text) {
  const Request request = FTA_TRY(parse_json<Request>(text));
  const PassOptions options{request.thread_count, request.duty_cycle, request.is_compared};
  if (request.function == "install_extensions") {
    FTA_TRY(install_extensions(request.members.at(0), {}));
    return json::object();
  }
  if (request.function == "check_member_structure") {
    const auto damage = FTA_TRY(check_member_structure(request.members.at(0), options, {}));
    return json::object{{"damage", to_json(damage)}};
  }
  const Comparison result = FTA_TRY(compare_members(request.members.at(0), request.members.at(1), options, {}));
  return json::object{{"first_damage", to_json(result.first_damage)},
                      {"second_damage", to_json(result.second_damage)},
                      {"difference", describe_difference(result.difference)},
                      {"file_ids", to_json(result.file_ids)},
                      {"tape_ids", to_json(result.tape_ids)},
                      {"row_count", result.row_count}};
}

}  // namespace
}  // namespace fta::catalog_member

int main(int argument_count, char** arguments) {
  FTA_CHECK(argument_count == 2);
  auto response = fta::catalog_member::run_request(arguments[1]);
  if (!response) {
    response = fta::json::object{{"error", fta::to_json(response.error().code)}, {"message", response.error().message}};
  }
  fmt::print("{}\n", fta::json::serialize(*response));
}
