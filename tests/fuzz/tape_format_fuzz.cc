#include "fuzz.h"
#include "tape/record.h"

namespace fta::tape {
namespace {

// Returns the first file of `tape` encoded again, which must reproduce its bytes.
Result<std::string> transcode_segment(std::string_view tape) {
  const ByteSource source = make_memory_source(tape);
  const FileHeader header = FTA_TRY(read_header(source));
  std::string content;
  FTA_TRY(read_payload(source, header, [&](std::string_view block) {
    content += block;
    return Status{};
  }));
  const ByteSource payload = make_memory_source(content);
  std::string segment;
  for (SegmentEncoder encoder(header); !encoder.is_finished();) segment += encoder.encode_next(payload).value();
  FTA_CHECK(std::ssize(segment) == header.get_length());
  return segment;
}

void check_tape(std::string_view tape) {
  if (const auto label = read_label(make_memory_source(tape))) FTA_CHECK(tape.starts_with(encode_label(*label)));
  if (const auto segment = transcode_segment(tape)) FTA_CHECK(tape.starts_with(*segment));
}

// Gives each record a valid CRC32C, which a mutation would not find.
std::string frame_records(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  std::string tape;
  while (provider.remaining_bytes() > 0) {
    const RecordType type =
        provider.PickValueInArray({RecordType::label, RecordType::header, RecordType::data, RecordType::trailer});
    append_record(tape, type, provider.ConsumeBytesAsString(provider.ConsumeIntegral<uint8_t>()));
  }
  return tape;
}

void check_damage_is_detected(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  const std::string content(provider.ConsumeIntegralInRange<size_t>(0, 2 * kDataBlockBytes + 1), 'x');
  const FileHeader header{FileId{1}, std::ssize(content), compute_adler32(content), 1,
                          provider.ConsumeRandomLengthString()};
  const ByteSource payload = make_memory_source(content);
  std::string segment;
  for (SegmentEncoder encoder(header); !encoder.is_finished();) segment += encoder.encode_next(payload).value();
  FTA_CHECK(transcode_segment(segment).value() == segment);
  segment[provider.ConsumeIntegralInRange<size_t>(0, segment.size() - 1)] ^=
      provider.ConsumeIntegralInRange<char>(1, 127);
  FTA_CHECK(!transcode_segment(segment));
}

}  // namespace
}  // namespace fta::tape

void check_input(std::string_view input) {
  fta::tape::check_tape(input);
  fta::tape::check_tape(fta::tape::frame_records(input));
  if (input.starts_with('!')) fta::tape::check_damage_is_detected(input);
}
