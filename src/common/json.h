// Conversion between JSON and structs that list their fields with FTA_FIELDS.
//
// Supported field types: bool, numbers, std::string, Id, described enums (by name), std::optional, std::vector,
// std::map with string keys, json::value and nested structs. An empty optional and a zero Id are written as null. A
// member that is null or absent leaves the field's default, and unknown members are ignored.
#pragma once

#include <boost/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "common/fields.h"
#include "common/ids.h"
#include "common/result.h"

namespace fta {

namespace json = boost::json;

namespace json_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <class T>
concept Map = requires {
  typename T::mapped_type;
};

}  // namespace json_detail

template <class T>
json::value to_json(const T& source) {
  if constexpr (std::is_same_v<T, json::value> || std::is_arithmetic_v<T>) {
    return json::value(source);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return json::value(std::string_view(source));
  } else if constexpr (json_detail::kIsInstance<T, Id>) {
    return source ? json::value(source.value) : json::value();
  } else if constexpr (json_detail::kIsInstance<T, std::optional>) {
    return source ? to_json(*source) : json::value();
  } else if constexpr (NamedEnum<T>) {
    return json::value(get_name(source));
  } else if constexpr (HasFields<T>) {
    json::object object;
    visit_fields(source, [&](const char* name, const auto& field) { object.emplace(name, to_json(field)); });
    return object;
  } else if constexpr (json_detail::Map<T>) {
    json::object object;
    for (const auto& [key, element] : source) object.emplace(key, to_json(element));
    return object;
  } else {
    json::array array;
    array.reserve(source.size());
    for (const auto& element : source) array.push_back(to_json(element));
    return array;
  }
}

// Returns invalid_argument, with the name of the member, if `source` does not have the type of `target`.
template <class T>
Status read_json(const json::value& source, T& target) {
  const auto reject = [](const char* type) { return make_error(ErrorCode::invalid_argument, "expected {}", type); };
  if constexpr (std::is_same_v<T, json::value>) {
    target = source;
  } else if constexpr (std::is_same_v<T, bool>) {
    if (!source.is_bool()) return reject("a boolean");
    target = source.get_bool();
  } else if constexpr (std::is_arithmetic_v<T>) {
    json::error_code error;
    target = source.to_number<T>(error);
    if (error) return reject(std::is_integral_v<T> ? "an integer in range" : "a number");
  } else if constexpr (std::is_same_v<T, std::string>) {
    if (!source.is_string()) return reject("a string");
    target.assign(source.get_string().data(), source.get_string().size());
  } else if constexpr (json_detail::kIsInstance<T, Id>) {
    return read_json(source, target.value);
  } else if constexpr (json_detail::kIsInstance<T, std::optional>) {
    if (!source.is_null()) return read_json(source, target.emplace());
  } else if constexpr (NamedEnum<T>) {
    if (!source.is_string() || !boost::describe::enum_from_string(source.get_string().c_str(), target)) {
      return make_error(ErrorCode::invalid_argument, "unknown value {}", json::serialize(source));
    }
  } else if constexpr (HasFields<T>) {
    if (!source.is_object()) return reject("an object");
    Status status;
    visit_fields(target, [&](const char* name, auto& field) {
      const json::value* member = source.get_object().if_contains(name);
      if (!status || member == nullptr || member->is_null()) return;
      status = read_json(*member, field);
      if (!status) status.error().message = fmt::format("{}: {}", name, status.error().message);
    });
    return status;
  } else if constexpr (json_detail::Map<T>) {
    if (!source.is_object()) return reject("an object");
    for (const auto& member : source.get_object()) FTA_TRY(read_json(member.value(), target[member.key()]));
  } else {
    if (!source.is_array()) return reject("an array");
    target.clear();
    target.reserve(source.get_array().size());
    for (const auto& element : source.get_array()) FTA_TRY(read_json(element, target.emplace_back()));
  }
  return {};
}

template <class T>
Result<T> from_json(const json::value& source) {
  T target{};
  FTA_TRY(read_json(source, target));
  return target;
}

template <class T = json::value>
Result<T> parse_json(std::string_view text) {
  json::error_code error;
  json::value value = json::parse(text, error);
  if (error) return make_error(ErrorCode::invalid_argument, "malformed JSON: {}", error.message());
  if constexpr (std::is_same_v<T, json::value>) {
    return value;
  } else {
    return from_json<T>(value);
  }
}

template <class T>
std::string format_json(const T& source) {
  return json::serialize(to_json(source));
}

}  // namespace fta
