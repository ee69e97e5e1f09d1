#include <rapidcheck.h>

#include <random>

#include "tape/cartridge_reader.h"
#include "tape/cartridge_writer.h"
#include "tape/record.h"
#include "tape/test_support.h"

namespace fta::tape {
namespace {

struct TestFile {
  FileHeader header;
  std::string content;
};

// Sizes cluster around the block boundaries.
TestFile generate_file() {
  const int64_t size = *rc::gen::inRange(0, 3) * kDataBlockBytes + *rc::gen::inRange(-2, 40);
  std::string content(std::max<int64_t>(0, size), '\0');
  std::generate(content.begin(), content.end(), std::minstd_rand(*rc::gen::arbitrary<uint32_t>()));
  return {{FileId{*rc::gen::arbitrary<int64_t>()}, std::ssize(content), compute_adler32(content),
           *rc::gen::inRange(1, 9), *rc::gen::arbitrary<std::string>()},
          content};
}

Result<std::string> encode_file(const TestFile& file) {
  const ByteSource payload = make_memory_source(file.content);
  std::string segment;
  for (SegmentEncoder encoder(file.header); !encoder.is_finished();) segment += FTA_TRY(encoder.encode_next(payload));
  return segment;
}

ByteSink make_string_sink(std::string& output) {
  return [&output](std::string_view block) {
    output += block;
    return Status{};
  };
}

Status decode_file(std::string_view segment, TestFile& file) {
  const ByteSource source = make_memory_source(segment);
  file.header = FTA_TRY(read_header(source));
  return read_payload(source, file.header, make_string_sink(file.content));
}

void check_property(const std::function<void()>& property) {
  rc::detail::TestParams parameters;
  parameters.seed = 1;
  parameters.maxSuccess = 200;
  const rc::detail::TestResult result = rc::detail::checkTestable(property, rc::detail::TestMetadata(), parameters);
  EXPECT_TRUE(result.is<rc::detail::SuccessResult>()) << result;
}

TEST(FormatTest, RoundTripsWithThePredictedLength) {
  check_property([] {
    const TestFile file = generate_file();
    const std::string segment = encode_file(file).value();
    RC_ASSERT(std::ssize(segment) == file.header.get_length());
    TestFile decoded;
    RC_ASSERT(decode_file(segment, decoded).has_value());
    RC_ASSERT(decoded.header == file.header && decoded.content == file.content);
  });
}

TEST(FormatTest, DamageYieldsOnlyAProperPrefix) {
  check_property([] {
    const TestFile file = generate_file();
    std::string segment = encode_file(file).value();
    const size_t distance = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, segment.size()));
    const size_t index = *rc::gen::element(distance, distance % 60, segment.size() - 1 - distance % 60);
    if (*rc::gen::arbitrary<bool>()) {
      segment[index] ^= 1 << *rc::gen::inRange(0, 8);
    } else {
      segment.resize(index);
    }
    TestFile decoded;
    RC_ASSERT(get_error_code(decode_file(segment, decoded)) == ErrorCode::corrupt);
    RC_ASSERT(file.content.starts_with(decoded.content) && (file.content.empty() || decoded.content != file.content));
  });
}

TEST(FormatTest, MaxFileSizeFitsOnABlankTape) {
  check_property([] {
    const int64_t capacity_bytes = int64_t{10'000} << *rc::gen::inRange(0, 32);
    const size_t path_bytes = *rc::gen::inRange<size_t>(1, 4097);
    RC_ASSERT(kLabelBytes + get_segment_length(get_max_file_size(capacity_bytes, path_bytes), path_bytes) <=
              capacity_bytes);
  });
}

TEST(FormatTest, WrongAdler32GetsNoTrailer) {
  EXPECT_EQ(get_error_code(encode_file({{FileId{1}, 3, compute_adler32("abd"), 1, "/a"}, "abc"})),
            ErrorCode::digest_mismatch);
}

using CartridgeTest = LibraryTest;

TEST_F(CartridgeTest, ReaderListsAndExtractsWhatTheWriterWrote) {
  const Label label{cluster_id, TapeId{7}, 3};
  CartridgeWriter writer = CartridgeWriter::create(directory, "T", label, 300).value();
  const catalog::ImportedFile first = append_file(writer, FileId{1}, 2, "/a", "first").value();
  const catalog::ImportedFile second = append_file(writer, FileId{2}, 2, "/b", "second").value();
  EXPECT_EQ(get_error_code(append_file(writer, FileId{3}, 2, "/c", std::string(100, 'x'))), ErrorCode::end_of_tape);
  ASSERT_TRUE(writer.finish());
  EXPECT_EQ(get_error_code(CartridgeWriter::create(directory, "T", label, 300)), ErrorCode::already_exists);

  const CartridgeReader reader = CartridgeReader::open(tape_path).value();
  EXPECT_EQ(reader.get_label(), label);
  std::string content;
  EXPECT_EQ(reader.extract_file(second.position, make_string_sink(content)).value().path, "/b");
  EXPECT_EQ(content, "second");

  std::filesystem::resize_file(tape_path, second.position + second.length - 1);
  std::vector<int64_t> positions;
  const Status listing = reader.list_files([&](int64_t position, const FileHeader&) {
    positions.push_back(position);
    return Status{};
  });
  EXPECT_EQ(get_error_code(listing), ErrorCode::corrupt);
  EXPECT_EQ(positions, std::vector{first.position});
}

}  // namespace
}  // namespace fta::tape
