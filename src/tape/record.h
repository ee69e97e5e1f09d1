// Checksummed records: the framing that a tape and its cartridge memory share.
#pragma once

#include <boost/endian/conversion.hpp>
#include <string>
#include <string_view>

#include "tape/format.h"

namespace fta::tape {

enum class RecordType : char { label = 'L', header = 'H', data = 'D', trailer = 'T', memory = 'M' };

inline constexpr size_t kRecordPrefixBytes = 5;

template <class Integer>
void append_integer(std::string& output, Integer value) {
  boost::endian::native_to_little_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Removes a little-endian integer from the front of `input`, which must be long enough.
template <class Integer>
Integer take_integer(std::string_view& input) {
  FTA_CHECK(input.size() >= sizeof(Integer));
  const auto* bytes = reinterpret_cast<const unsigned char*>(input.data());
  input.remove_prefix(sizeof(Integer));
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::little>(bytes);
}

// Appends a record whose body of `body_bytes` comes from `body`. Returns that body, valid until `output` changes.
Result<std::string_view> append_record(std::string& output, RecordType type, size_t body_bytes, const ByteSource& body);
void append_record(std::string& output, RecordType type, std::string_view body);

// Reads one record of `type` into `buffer` and returns its body, whose length must lie in [min_bytes, max_bytes].
Result<std::string_view> read_record(const ByteSource& source, RecordType type, size_t min_bytes, size_t max_bytes,
                                     std::string& buffer);

// Returns a source that consumes `data`, which must outlive it.
ByteSource make_memory_source(std::string_view data);

}  // namespace fta::tape
