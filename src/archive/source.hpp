#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "archive/manifest.hpp"
#include "core/event_loop.hpp"
#include "core/task.hpp"

// Reading a local file or tree. Errors are kSourceUnreadable or kSourceChanged, and name the path.
namespace larkspur {

struct SourceEntry {
  std::string path;
  size_t depth = 0;  // 0 for the root.
  Metadata metadata;
  uint64_t size = 0;
  uint64_t fingerprint = 0;  // Changes whenever the file does.
};

// What a SourceWalker does with each regular file.
enum class FileAction {
  kNone,
  kCheckReadable,
  // Later reads of the file come from its device.
  kEvictFromPageCache,
};

// Lists a tree, each directory before its entries and those in byte order of their names. Only the
// root is resolved if it is a symbolic link.
class SourceWalker {
 public:
  SourceWalker(EventLoop& loop, std::filesystem::path root, FileAction action = FileAction::kNone);

  // Returns nullopt at the end.
  Task<Result<std::optional<SourceEntry>>> read_next();

 private:
  class Traversal;

  EventLoop& loop_;
  std::shared_ptr<Traversal> traversal_;
  std::vector<SourceEntry> batch_;  // In reverse order.
};

// The state of a tree at one time, in 8 bytes per entry.
class SourceSnapshot {
 public:
  static Task<Result<SourceSnapshot>> scan_tree(EventLoop& loop, std::filesystem::path root);

  const std::filesystem::path& get_root() const { return root_; }
  uint64_t get_size() const { return size_; }
  uint64_t get_entry_count() const { return fingerprints_.size(); }
  // Returns the total size of the files' tails.
  uint64_t get_tail_size() const { return tail_size_; }

  // Returns kSourceChanged unless `entry` equals the one at `index` of the scan.
  Result<> check_entry(size_t index, const SourceEntry& entry) const;
  // Scans the tree again, and returns kSourceChanged for the first entry that differs.
  Task<Result<>> check_unchanged(EventLoop& loop) const;

 private:
  std::filesystem::path root_;
  uint64_t size_ = 0;
  uint64_t tail_size_ = 0;
  std::vector<uint64_t> fingerprints_;
};

// Fills `buffer` from `offset` of `file`, and checks that the file is unchanged. Blocking.
Result<> read_source_range(const SourceEntry& file, uint64_t offset, std::span<char> buffer);

}  // namespace larkspur
