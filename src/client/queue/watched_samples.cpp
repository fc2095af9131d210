#include "client/queue/watched_samples.hpp"

#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;
constexpr size_t kMaxRecheckedFileCount = 256;
constexpr int64_t kExfatTimeUnitNs = 10'000'000;

}  // namespace

uint64_t compute_sample_hash(const std::filesystem::path& directory, const WatchedFile& watched) {
  if (watched.size == 0) return 0;
  const Result<File> file = File::open(directory / watched.path, FileAccess::kReadRegular);
  if (!file) return 0;
  std::string block(std::min(watched.size, kBlockSize), '\0');
  const uint64_t last_offset = watched.size - block.size();
  Digest digest;
  for (const uint64_t offset : {uint64_t{0}, last_offset / 2, last_offset}) {
    if (file->read_at(offset, block) != block.size()) return 0;
    digest = compute_sha256({digest.get_view(), block});
  }
  return digest.get_prefix();
}

bool has_coarse_times(const File& file) {
  const auto status = file.get_status();
  return !status || status->change_time.nanoseconds % kExfatTimeUnitNs == 0;
}

bool sample_files(const std::string& directory, const FileVersions& known, uint64_t scan_index,
                  std::vector<WatchedFile>& files) {
  const size_t stride = files.size() / kMaxRecheckedFileCount + 1;
  bool is_replaced = false;
  for (size_t index = 0; index < files.size(); ++index) {
    WatchedFile& file = files[index];
    const bool was_known = known.contains(file);
    if (was_known && index % stride != scan_index % stride) continue;
    file.sample_hash = compute_sample_hash(directory, file);
    is_replaced |= was_known && !known.contains(file);
  }
  for (WatchedFile& file : files) {
    if (is_replaced && file.sample_hash == 0)
      file.sample_hash = compute_sample_hash(directory, file);
  }
  return is_replaced;
}

std::vector<WatchedFile> omit_replaced_files(const std::string& directory,
                                             std::vector<WatchedFile> files) {
  std::erase_if(files, [&](const WatchedFile& file) {
    const uint64_t hash = file.sample_hash == 0 ? 0 : compute_sample_hash(directory, file);
    return hash != 0 && hash != file.sample_hash;
  });
  return files;
}

}  // namespace larkspur
