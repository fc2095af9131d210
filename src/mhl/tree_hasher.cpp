#include "mhl/tree_hasher.hpp"

#include <set>

#include "core/async.hpp"
#include "core/file.hpp"
#include "core/unicode.hpp"

namespace larkspur::mhl {
namespace {

// Few concurrent reads keep a hard disk nearly sequential.
constexpr size_t kConcurrentReadCount = 4;

}  // namespace

Task<Result<>> TreeHasher::read_histories() {
  std::set<std::string> normalized_paths;
  std::vector<SourceEntry> empty_files;
  SourceWalker walker(loop_, source_);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    const std::string& path = entry->relative_path;
    if (entry->metadata.type == EntryType::kDirectory) {
      if (entry->depth == 0 || entry->metadata.name != kHistoryDirectoryName) continue;
      auto read = [root = get_parent_directory(entry->path)] { return read_history(root); };
      CO_ASSIGN_OR_RETURN(histories_[path.substr(0, path.rfind('/') + 1)],
                          co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(read)));
      continue;
    }
    normalized_paths.insert(normalize_unicode(path));
    if (entry->metadata.type == EntryType::kFile && entry->size == 0) empty_files.push_back(*entry);
  }
  for (const SourceEntry& file : empty_files) co_await add_piece(file, 0, {});
  for (const auto& [prefix, history] : histories_) {
    for (const auto& [path, hashes] : history.files) {
      if (!normalized_paths.contains(normalize_unicode(prefix) + path))
        absent_paths_.push_back(prefix + path);
    }
  }
  co_return {};
}

Task<> TreeHasher::add_piece(const SourceEntry& file, uint64_t offset, Payload bytes) {
  const auto [position, is_new] = open_files_.try_emplace(file.relative_path, loop_);
  OpenFile& open = position->second;
  if (is_new) {
    open.hasher->add_format(HashFormat::kXxh64);
    for (const auto& [format, hash] : find_expected_hashes(file.relative_path))
      open.hasher->add_format(format);
  }
  while (open.offset < offset) co_await open.advanced.wait();
  open.offset += co_await run_offloaded(loop_, WorkKind::kCompute, [hasher = open.hasher, bytes] {
    hasher->add_bytes(bytes.get_bytes());
    return bytes.get_size();
  });
  open.advanced.notify_all();
  if (open.offset < file.size) co_return;
  files_[file.relative_path] = {file.size,
                                file.metadata.modification_time.value_or(FileTime()).seconds,
                                open.hasher->finish_hashes()};
  open_files_.erase(position);
}

Task<> TreeHasher::read_piece(SourceEntry file, uint64_t offset,
                              const ProgressCallback& on_progress, Result<>& outcome) {
  const auto bytes = co_await run_offloaded(loop_, WorkKind::kBlockingIo, [file, offset] {
    return read_source_uncached(file, offset, std::min(kPieceSize, file.size - offset));
  });
  if (!bytes) {
    outcome = std::unexpected(bytes.error());
    co_return;
  }
  co_await add_piece(file, offset, *bytes);
  on_progress(bytes->get_size());
}

Task<Result<>> TreeHasher::read_files(ProgressCallback on_progress) {
  Result<> outcome;
  TaskScope reads(loop_);
  SourceWalker walker(loop_, source_, WalkMode::kEvictCaches);
  while (outcome) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await walker.read_next());
    if (!file) break;
    for (uint64_t offset = 0; offset < file->size && outcome; offset += kPieceSize) {
      reads.spawn(read_piece(*file, offset, on_progress, outcome));
      co_await reads.wait_until_fewer_than(kConcurrentReadCount);
    }
  }
  // The pieces behind one that failed never finish.
  while (outcome && reads.get_task_count() > 0)
    co_await reads.wait_until_fewer_than(reads.get_task_count());
  co_return outcome;
}

Hashes TreeHasher::find_expected_hashes(const std::string& path) const {
  Hashes expected;
  for (size_t length = path.size(); length-- > 0;) {
    if (length > 0 && path[length - 1] != '/') continue;
    const auto history = histories_.find(path.substr(0, length));
    if (history == histories_.end()) continue;
    const auto file = history->second.files.find(normalize_unicode(path.substr(length)));
    if (file != history->second.files.end())
      expected.insert(file->second.begin(), file->second.end());
  }
  return expected;
}

uint64_t TreeHasher::compare_files(FailureList& differences) const {
  uint64_t match_count = 0;
  for (const auto& [path, file] : files_) {
    const Hashes expected = find_expected_hashes(path);
    const auto mismatch = std::ranges::find_if(
        expected, [&](const auto& hash) { return file.hashes.at(hash.first) != hash.second; });
    if (mismatch != expected.end()) {
      const auto& [format, hash] = *mismatch;
      differences.add_failure(path,
                              {ErrorCode::kSourceChanged,
                               fmt::format("has the {} hash {}, but {} in its ASC MHL history",
                                           get_format_name(format), file.hashes.at(format), hash)});
    } else if (!expected.empty()) {
      ++match_count;
    }
  }
  return match_count;
}

void TreeHasher::add_absent_files(FailureList& differences) const {
  for (const std::string& path : absent_paths_) {
    if (source_.get_excluded().matches(path)) continue;
    differences.add_failure(
        path, {ErrorCode::kSourceChanged, "is in the ASC MHL history, but not in the source"});
  }
}

}  // namespace larkspur::mhl
