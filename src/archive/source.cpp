#include "archive/source.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "core/async.hpp"
#include "core/file.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBatchSize = 256;

std::unexpected<Error> make_unreadable_error(const std::string& path, std::error_code error) {
  return make_error(ErrorCode::kSourceUnreadable, "cannot read '{}': {}", path, error.message());
}

std::unexpected<Error> make_unreadable_error(const std::string& path) {
  return make_unreadable_error(path, {errno, std::generic_category()});
}

std::unexpected<Error> make_changed_error(const SourceEntry& entry) {
  const bool is_directory = entry.metadata.type == EntryType::kDirectory;
  return make_error(ErrorCode::kSourceChanged, "{}'{}' changed while it was being read",
                    is_directory ? "the entries of " : "", entry.path);
}

// Omits the inode number, which FAT and exFAT assign anew when an inode leaves the cache.
uint64_t compute_fingerprint(const std::string& path, const struct stat& status) {
  return std::hash<std::string>()(
      fmt::format("{} {} {} {} {} {} {}", status.st_mode, status.st_size, status.st_mtim.tv_sec,
                  status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec, path));
}

Result<File> open_source_file(const SourceEntry& entry) {
  // O_NONBLOCK keeps a FIFO that has replaced the file from blocking the call.
  auto file = File::open(entry.path, O_RDONLY | O_NONBLOCK);
  if (file) return file;
  if (file.error().code == ErrorCode::kNotFound) return make_changed_error(entry);
  return make_error(ErrorCode::kSourceUnreadable, "{}", file.error().message);
}

Result<> evict_from_page_cache(const File& file) {
  // The kernel does not evict dirty pages.
  constexpr unsigned kWriteAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (sync_file_range(file.get_descriptor(), 0, 0, kWriteAndWait) != 0) {
    return make_unreadable_error(file.get_path());
  }
  const int error = posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  if (error != 0) return make_unreadable_error(file.get_path(), {error, std::generic_category()});
  return {};
}

Result<SourceEntry> read_entry(const fs::path& path, std::string name, size_t depth) {
  struct stat status{};
  if (fstatat(AT_FDCWD, path.c_str(), &status, depth == 0 ? 0 : AT_SYMLINK_NOFOLLOW) != 0) {
    return make_unreadable_error(path);
  }
  const FileTime time{status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)};
  SourceEntry entry{.path = path,
                    .depth = depth,
                    .metadata = {.name = std::move(name),
                                 .mode = status.st_mode & 0777,
                                 .modification_time = time},
                    .fingerprint = compute_fingerprint(path, status)};
  if (S_ISREG(status.st_mode)) {
    entry.size = status.st_size;
  } else if (S_ISDIR(status.st_mode)) {
    entry.metadata.type = EntryType::kDirectory;
  } else if (S_ISLNK(status.st_mode)) {
    std::error_code error;
    entry.metadata.type = EntryType::kSymbolicLink;
    entry.metadata.link_target = fs::read_symlink(path, error);
    if (error) return make_unreadable_error(path, error);
  } else {
    return make_error(ErrorCode::kSourceUnreadable,
                      "'{}' is a device, FIFO or socket; only regular files, directories and "
                      "symbolic links can be stored, and a stream as standard input",
                      entry.path);
  }
  return entry;
}

Result<std::vector<std::string>> list_names_in_reverse(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator item(directory, error); !error && item != end(item);
       item.increment(error)) {
    names.push_back(item->path().filename());
  }
  if (error) return make_unreadable_error(directory, error);
  std::ranges::sort(names, std::greater());
  return names;
}

Result<std::string> get_root_name(const fs::path& root) {
  std::error_code error;
  const fs::path name = fs::canonical(root, error).filename();
  if (error) return make_unreadable_error(root, error);
  return name.empty() ? "root" : name.string();
}

}  // namespace

// The blocking part of a SourceWalker.
class SourceWalker::Traversal {
 public:
  Traversal(fs::path root, FileAction action) : root_(std::move(root)), action_(action) {}

  Result<std::vector<SourceEntry>> read_batch() {
    std::vector<SourceEntry> batch;
    if (!std::exchange(has_started_, true)) {
      ASSIGN_OR_RETURN(std::string name, get_root_name(root_));
      ASSIGN_OR_RETURN(batch.emplace_back(), visit_path(root_, std::move(name)));
    }
    while (!stack_.empty() && batch.size() < kBatchSize) {
      Directory& directory = stack_.back();
      if (directory.remaining_names.empty()) {
        stack_.pop_back();
        continue;
      }
      const std::string name = std::move(directory.remaining_names.back());
      directory.remaining_names.pop_back();
      ASSIGN_OR_RETURN(batch.emplace_back(), visit_path(directory.path / name, name));
    }
    return batch;
  }

 private:
  struct Directory {
    fs::path path;
    std::vector<std::string> remaining_names;
  };

  Result<SourceEntry> visit_path(const fs::path& path, std::string name) {
    if (stack_.size() > kMaxTreeDepth || ++entry_count_ > kMaxEntryCount) {
      return make_error(ErrorCode::kSourceUnreadable,
                        "'{}' exceeds the limit of {} directory levels or {} entries",
                        path.string(), kMaxTreeDepth, kMaxEntryCount);
    }
    ASSIGN_OR_RETURN(SourceEntry entry, read_entry(path, std::move(name), stack_.size()));
    if (entry.metadata.type == EntryType::kDirectory) {
      ASSIGN_OR_RETURN(auto names, list_names_in_reverse(path));
      stack_.push_back({path, std::move(names)});
    } else if (entry.metadata.type == EntryType::kFile && action_ != FileAction::kNone) {
      ASSIGN_OR_RETURN(const File file, open_source_file(entry));
      if (action_ == FileAction::kEvictFromPageCache) RETURN_IF_ERROR(evict_from_page_cache(file));
    }
    return entry;
  }

  fs::path root_;
  FileAction action_;
  bool has_started_ = false;
  uint64_t entry_count_ = 0;
  std::vector<Directory> stack_;
};

SourceWalker::SourceWalker(EventLoop& loop, fs::path root, FileAction action)
    : loop_(loop), traversal_(std::make_shared<Traversal>(std::move(root), action)) {}

Task<Result<std::optional<SourceEntry>>> SourceWalker::read_next() {
  if (batch_.empty()) {
    CO_ASSIGN_OR_RETURN(
        batch_, co_await run_offloaded(loop_, WorkKind::kBlockingIo, [traversal = traversal_] {
          return traversal->read_batch();
        }));
    std::ranges::reverse(batch_);
  }
  if (batch_.empty()) co_return std::nullopt;
  SourceEntry entry = std::move(batch_.back());
  batch_.pop_back();
  co_return entry;
}

Task<Result<SourceSnapshot>> SourceSnapshot::scan_tree(EventLoop& loop, fs::path root) {
  SourceSnapshot snapshot;
  snapshot.root_ = root;
  // This reports an unreadable file before anything is paid.
  SourceWalker walker(loop, root, FileAction::kCheckReadable);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return snapshot;
    snapshot.size_ += entry->size;
    snapshot.tail_size_ += entry->size % kPieceSize;
    snapshot.fingerprints_.push_back(entry->fingerprint);
  }
}

Result<> SourceSnapshot::check_entry(size_t index, const SourceEntry& entry) const {
  if (index < fingerprints_.size() && fingerprints_[index] == entry.fingerprint) return {};
  return make_changed_error(entry);
}

Task<Result<>> SourceSnapshot::check_unchanged(EventLoop& loop) const {
  SourceWalker walker(loop, root_);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry && index == fingerprints_.size()) co_return {};
    if (!entry) co_return make_changed_error({.path = root_});
    CO_RETURN_IF_ERROR(check_entry(index, *entry));
  }
}

Result<> read_source_range(const SourceEntry& file, uint64_t offset, std::span<char> buffer) {
  ASSIGN_OR_RETURN(const File input, open_source_file(file));
  const auto count = input.read_at(offset, buffer);
  if (!count) return make_error(ErrorCode::kSourceUnreadable, "{}", count.error().message);
  struct stat status{};
  if (fstat(input.get_descriptor(), &status) != 0) return make_unreadable_error(file.path);
  if (*count != buffer.size() || compute_fingerprint(file.path, status) != file.fingerprint) {
    return make_changed_error(file);
  }
  return {};
}

}  // namespace larkspur
