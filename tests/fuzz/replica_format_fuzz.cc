#include <fcntl.h>
#include <unistd.h>

#include "buffer/replica_file.h"
#include "fuzz.h"

using fta::buffer::ReplicaFileReader;

// Writes a replica, overwrites and truncates it, and reads a range. The bytes must be right, or the read must fail.
void check_input(std::string_view input) {
  FuzzedDataProvider provider = make_provider(input);
  const auto path = std::filesystem::temp_directory_path() / fmt::format("fta-fuzz-{}", ::getpid());
  const fta::buffer::ReplicaKey key{fta::ReplicaId{1}, fta::FileId{2}};
  const std::string cluster_id(32, 'c');
  const int64_t size = provider.ConsumeIntegralInRange<int64_t>(0, 2) * fta::buffer::kBlockPayloadBytes +
                       provider.ConsumeIntegralInRange<int64_t>(-100, 100);
  if (size <= 0) return;
  static const std::string pattern = [] {
    std::string text;
    while (text.size() < 3 * fta::buffer::kBlockBytes) text += std::to_string(text.size());
    return text;
  }();
  const std::string_view content = std::string_view(pattern).substr(0, size);
  fta::buffer::ReplicaFileWriter writer(path, cluster_id, key);
  FTA_CHECK(writer.write(content) && writer.finish());

  const int64_t stored_length = fta::buffer::get_stored_length(size);
  const auto length_change = provider.ConsumeIntegral<int8_t>();
  const auto damage_offset = provider.ConsumeIntegralInRange<int64_t>(0, stored_length);
  const auto offset = provider.ConsumeIntegralInRange<int64_t>(0, size);
  const auto length = provider.ConsumeIntegralInRange<int64_t>(0, size - offset);
  const std::string damage = provider.ConsumeRemainingBytesAsString();
  std::filesystem::resize_file(path, std::max<int64_t>(stored_length + length_change, 0));
  FTA_CHECK(fta::File::open(path, O_WRONLY).value().write_at(stored_length - damage_offset, damage));

  auto reader = ReplicaFileReader::open(path, cluster_id, key);
  std::filesystem::remove(path);
  const bool is_damaged = length_change != 0 || !damage.empty();
  FTA_CHECK(reader || is_damaged);
  if (!reader) return;
  FTA_CHECK(reader->get_record().size == size && reader->set_range(offset, length));
  for (std::string_view expected = content.substr(offset, length); !expected.empty();) {
    const auto part = reader->read();
    FTA_CHECK(part ? !part->empty() && expected.starts_with(*part) : is_damaged);
    if (!part) return;
    expected.remove_prefix(part->size());
  }
}
