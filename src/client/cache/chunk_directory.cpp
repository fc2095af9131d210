#include "client/cache/chunk_directory.hpp"

#include "client/cache/checksummed_bytes.hpp"
#include "common/core/file.hpp"

namespace larkspur::cache {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlockSize = 4 * kKiB;
constexpr const char* kUsageFileName = "usage";
constexpr size_t kEncodedUsageSize = 2 * sizeof(uint64_t);

}  // namespace

uint64_t round_to_blocks(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

size_t get_shard_index(const ChunkAddress& address) { return address.get_prefix() % kShardCount; }

void Usage::add_file(const ChunkFile& file) {
  total_bytes += file.allocated_bytes;
  if (file.is_pinned) pinned_bytes += file.allocated_bytes;
}

void Usage::remove_file(const ChunkFile& file) {
  total_bytes -= std::min(total_bytes, file.allocated_bytes);
  if (file.is_pinned) pinned_bytes -= std::min(pinned_bytes, file.allocated_bytes);
}

Usage sum_usages(const ShardUsages& usages) {
  Usage sum;
  for (const Usage& usage : usages) {
    sum.total_bytes += usage.total_bytes;
    sum.pinned_bytes += usage.pinned_bytes;
  }
  return sum;
}

fs::path ChunkDirectory::get_shard_path(size_t shard_index, bool is_pinned) const {
  return path_ / fmt::format("{:02}{}", shard_index, is_pinned ? "-pinned" : "");
}

fs::path ChunkDirectory::get_file_path(const ChunkAddress& address, bool is_pinned) const {
  return get_shard_path(get_shard_index(address), is_pinned) / address.to_hex();
}

void ChunkDirectory::create_shard(const ChunkAddress& address, bool is_pinned) const {
  std::error_code ignored_error;
  fs::create_directory(get_shard_path(get_shard_index(address), is_pinned), ignored_error);
}

std::optional<ChunkFile> ChunkDirectory::examine_file(const ChunkAddress& address,
                                                      bool is_pinned) const {
  const fs::path path = get_file_path(address, is_pinned);
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) return std::nullopt;
  return ChunkFile{address, is_pinned, round_to_blocks(size), fs::last_write_time(path, error)};
}

std::optional<ChunkFile> ChunkDirectory::find_file(const ChunkAddress& address) const {
  const std::optional<ChunkFile> file = examine_file(address, false);
  return file ? file : examine_file(address, true);
}

std::vector<ChunkFile> ChunkDirectory::list_shard(size_t shard_index, bool is_pinned) const {
  std::vector<ChunkFile> files;
  std::error_code error;
  for (fs::directory_iterator entry(get_shard_path(shard_index, is_pinned), error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const auto address = ChunkAddress::from_hex(entry->path().filename().string());
    if (!address || entry->path() != get_file_path(*address, is_pinned)) continue;
    if (const auto file = examine_file(*address, is_pinned)) files.push_back(*file);
  }
  return files;
}

std::optional<Payload> ChunkDirectory::read_chunk(const ChunkAddress& address) const {
  for (const bool is_pinned : {false, true}) {
    const auto file = File::open(get_file_path(address, is_pinned), FileAccess::kReadRegular);
    if (!file) continue;
    const auto status = file->get_status();
    if (!status || status->size == 0 || status->size > kMaxChunkSize) continue;
    PayloadBuffer buffer(status->size);
    if (file->read_at(0, buffer.get_span()) != status->size) continue;
    Payload chunk = std::move(buffer).to_payload();
    if (compute_chunk_address(chunk.get_bytes()) != address) continue;
    // A read-only cache still serves.
    std::error_code ignored_error;
    fs::last_write_time(file->get_path(), fs::file_time_type::clock::now(), ignored_error);
    return chunk;
  }
  return std::nullopt;
}

ShardUsages ChunkDirectory::count_usages() const {
  ShardUsages usages;
  for (size_t index = 0; index < kShardCount; ++index) {
    for (const bool is_pinned : {false, true}) {
      for (const ChunkFile& file : list_shard(index, is_pinned)) usages[index].add_file(file);
    }
  }
  return usages;
}

ShardUsages ChunkDirectory::load_usages() const {
  const std::string bytes = read_file(path_ / kUsageFileName, kBlockSize).value_or("");
  const std::string_view content = verify_checksum(bytes).value_or("");
  if (content.size() != kShardCount * kEncodedUsageSize) return count_usages();
  ShardUsages usages;
  for (size_t index = 0; index < kShardCount; ++index) {
    const char* fields = &content[index * kEncodedUsageSize];
    usages[index] = {decode_big_endian<uint64_t>(fields),
                     decode_big_endian<uint64_t>(fields + sizeof(uint64_t))};
  }
  return usages;
}

// It overwrites the file in place, which needs no free space. The checksum detects a torn write.
Result<> ChunkDirectory::store_usages(const ShardUsages& usages) const {
  std::string content;
  for (const Usage& usage : usages)
    content += encode_big_endian(usage.total_bytes) + encode_big_endian(usage.pinned_bytes);
  const std::string bytes = prepend_checksum(content);
  ASSIGN_OR_RETURN(const File file, File::open(path_ / kUsageFileName, FileAccess::kCreate));
  RETURN_IF_ERROR(file.write_at(0, bytes));
  return file.set_size(bytes.size());
}

}  // namespace larkspur::cache
