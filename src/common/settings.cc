#include "common/settings.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <limits>

#include "common/host_patterns.h"

namespace fta {
namespace {

using Units = std::map<std::string_view, double>;

Units get_units(std::string_view key) {
  if (key.ends_with("_bytes") || key.ends_with("_bytes_per_s")) {
    return {{"B", 1},        {"kB", 1e3},     {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12},   {"PB", 1e15},
            {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"PiB", 0x1p50}};
  }
  if (key.ends_with("_s") && !key.ends_with("_per_s")) {
    return {{"ms", 1e-3},     {"s", 1},       {"sec", 1},      {"second", 1},   {"seconds", 1},
            {"min", 60},      {"minute", 60}, {"minutes", 60}, {"h", 3'600},    {"hour", 3'600},
            {"hours", 3'600}, {"d", 86'400},  {"day", 86'400}, {"days", 86'400}};
  }
  return {};
}

template <class AnySettings, class Visitor>
void visit_settings(AnySettings& settings, Visitor visit) {
  boost::mp11::mp_for_each<SettingsGroups>([&]<class Group>(const Group&) {
    visit_fields(static_cast<std::conditional_t<std::is_const_v<AnySettings>, const Group&, Group&>>(settings), visit);
  });
}

template <class Number>
Status read_number(std::string_view key, const json::value& value, Number& field) {
  double number = 0;
  if (value.is_string()) {
    number = FTA_TRY(parse_quantity(key, value.get_string()));
  } else {
    FTA_TRY(read_json(value, number));
  }
  const auto limit = static_cast<double>(std::numeric_limits<Number>::max());
  if (!(number >= 0 && number < limit)) return make_error(ErrorCode::invalid_argument, "negative or too large");
  if constexpr (std::is_integral_v<Number>) {
    if (key.find("_bytes") != std::string_view::npos) number = std::round(number);
    if (number != std::floor(number)) return make_error(ErrorCode::invalid_argument, "expected an integer");
  }
  field = static_cast<Number>(number);
  return {};
}

template <class Field>
Status read_setting(std::string_view key, const json::value& value, Field& field) {
  if constexpr (std::is_same_v<Field, bool>) {
    const json::value word = normalize_keyword(value);
    const bool is_true = word == "true" || word == "yes" || word == "on";
    return read_json(is_true || word == "false" || word == "no" || word == "off" ? json::value(is_true) : value, field);
  } else if constexpr (NamedEnum<Field>) {
    return read_json(normalize_keyword(value), field);
  } else if constexpr (std::is_arithmetic_v<Field>) {
    return read_number(key, value, field);
  } else if constexpr (std::is_same_v<Field, std::vector<std::string>>) {
    if (!value.is_string()) return read_json(value, field);
    boost::split(field, std::string(value.get_string()), boost::is_any_of(","));
    std::erase(field, "");
    return {};
  } else {
    if (key == "log_level") return read_json(normalize_keyword(value), field);
    if (!key.ends_with("_hosts") || !value.is_array()) return read_json(value, field);
    field = boost::join(FTA_TRY(from_json<std::vector<std::string>>(value)), ",");
    return {};
  }
}

}  // namespace

json::value normalize_keyword(const json::value& value) {
  return value.is_string() ? to_json(boost::to_lower_copy(boost::trim_copy(std::string(value.get_string())))) : value;
}

Result<double> parse_quantity(std::string_view key, std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || !std::isfinite(number)) {
    return make_error(ErrorCode::invalid_argument, "expected a number");
  }
  std::string unit = boost::trim_copy(std::string(end, text.end()));
  if (unit.empty()) return number;
  if (key.ends_with("_bytes_per_s") && boost::iends_with(unit, "/s")) unit.resize(unit.size() - 2);
  const Units units = get_units(key);
  const auto match = std::ranges::find_if(units, [&](const auto& entry) { return boost::iequals(entry.first, unit); });
  if (match != units.end()) {
    // In "gb" the case means nothing, but "Gb" is the symbol for gigabits.
    const bool can_mean_bits = unit.ends_with('b') && unit != boost::to_lower_copy(unit);
    if (!can_mean_bits) return number * match->second;
    return make_error(ErrorCode::invalid_argument, "\"{}\" can mean bits; write {} for bytes", unit, match->first);
  }
  std::string names;
  for (const auto& entry : units) names += fmt::format(" {}", entry.first);
  return make_error(ErrorCode::invalid_argument, "unknown unit \"{}\" (valid units:{})", unit,
                    names.empty() ? " none" : names);
}

Status assign_setting(Settings& settings, std::string_view key, const json::value& value) {
  // The cluster directories and inventories of release 0.1.0 contain these.
  constexpr std::array kObsoleteKeys = {"catalog_connections", "catalog_leader_ttl_s", "python_program", "etcd_program",
                                        "drive_read_ahead_bytes"};
  if (std::ranges::count(kObsoleteKeys, key) > 0) return {};
  Status status = make_error(ErrorCode::invalid_argument, "unknown key \"{}\"", key);
  visit_settings(settings, [&](const char* name, auto& field) {
    if (name != key) return;
    status = read_setting(key, value, field);
    if (!status) {
      status.error().message =
          fmt::format("invalid value {} for {}: {}", json::serialize(value), key, status.error().message);
    }
  });
  return status;
}

Status apply_assignment(Settings& settings, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "expected KEY=VALUE, not \"{}\"", assignment);
  }
  return assign_setting(settings, boost::trim_copy(std::string(assignment.substr(0, separator))),
                        to_json(boost::trim_copy(std::string(assignment.substr(separator + 1)))));
}

Status validate_settings(const Settings& settings) {
  const auto values = list_settings(settings);
  const std::map<std::string, double> minimums = {
      {"buffer_capacity_bytes", 1},
      {"tape_capacity_bytes", 1},
      {"drive_rate_bytes_per_s", 1},
      {"tape_copies", 1},
      {"max_connections", 1},
      {"scrub_rate_bytes_per_s", 1},
      {"peer_timeout_s", 0.001},
      {"notice_poll_interval_s", 0.001},
      {"access_log_max_bytes", settings.access_log_max_bytes == 0 ? 0 : 1e6},
      {"catalog_wait_s", 0.01},
      {"idle_timeout_s", 0.01},
      {"heartbeat_interval_s", 0.01},
      {"lease_timeout_s", 2 * settings.heartbeat_interval_s},
      {"catalog_election_timeout_s", 0.3},
      {"catalog_shared_buffers_bytes", 16 << 20},
      {"catalog_max_wal_bytes", 64 << 20},
      {"stall_timeout_s", 2}};
  for (const auto& [key, minimum] : minimums) {
    const auto value = values.at(key).to_number<double>();
    if (value < minimum) {
      return make_error(ErrorCode::invalid_argument, "{} is {}, but must be at least {}", key, value, minimum);
    }
  }
  if (constexpr double kMaxGraceFraction = 0.5; settings.delete_grace_fraction > kMaxGraceFraction) {
    return make_error(ErrorCode::invalid_argument, "delete_grace_fraction is {}, but must be at most {}",
                      settings.delete_grace_fraction, kMaxGraceFraction);
  }
  constexpr double kRoundingError = 1e-9;
  if (settings.ingest_floor_fraction + settings.recall_floor_fraction + settings.repack_floor_fraction >
      1 + kRoundingError) {
    return make_error(ErrorCode::invalid_argument,
                      "ingest_floor_fraction, recall_floor_fraction and repack_floor_fraction must sum to at most 1");
  }
  constexpr std::array kLogLevels = {"trace", "debug", "info", "warn", "warning", "err", "error", "critical"};
  if (std::ranges::count(kLogLevels, settings.log_level) == 0) {
    return make_error(ErrorCode::invalid_argument, "log_level {:?} is not debug, info, warning or error",
                      settings.log_level);
  }
  if (const Status status = check_host_patterns(settings.third_party_copy_hosts); !status) {
    return make_error(ErrorCode::invalid_argument, "third_party_copy_hosts: {}", status.error().message);
  }
  if (settings.tls_certificate_file.empty() != settings.tls_key_file.empty()) {
    return make_error(ErrorCode::invalid_argument, "tls_certificate_file and tls_key_file must be set together");
  }
  for (const std::string& parameter : settings.catalog_parameters) {
    if (parameter.find('=') == std::string::npos) {
      return make_error(ErrorCode::invalid_argument, "catalog_parameters: expected NAME=VALUE, not \"{}\"", parameter);
    }
  }
  return {};
}

std::map<std::string, json::value> list_settings(const Settings& settings) {
  std::map<std::string, json::value> values;
  visit_settings(settings,
                 [&](const char* name, const auto& field) { FTA_CHECK(values.emplace(name, to_json(field)).second); });
  return values;
}

}  // namespace fta
