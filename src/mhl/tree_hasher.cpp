#include "mhl/tree_hasher.hpp"

#include "archive/link.hpp"
#include "archive/output_name.hpp"
#include "core/async.hpp"
#include "core/file.hpp"
#include "core/unicode.hpp"

namespace larkspur::mhl {
namespace {

// Few concurrent reads keep a hard disk nearly sequential.
constexpr size_t kConcurrentReadCount = 4;

// Returns each form that `get` may have given `path` on some drive.
std::vector<std::string> list_output_paths(const std::string& path) {
  using enum platform::NameRules;
  std::vector<std::string> paths;
  for (const auto rules : {kAnyBytes, kWindowsCharacters, kWindows}) {
    for (const NameUnit unit : {NameUnit::kUtf16, NameUnit::kByte}) {
      std::string output_path;
      for (const std::string& name : split_path(path)) {
        output_path +=
            (output_path.empty() ? "" : "/") + get_output_name(name, NameLimits{rules, unit});
      }
      paths.push_back(output_path);
    }
  }
  return paths;
}

// Two names may differ only in their Unicode form, so an exact path has precedence.
void add_path(std::map<std::string, std::string>& files, const std::string& path,
              std::string target) {
  files.emplace(normalize_unicode(path), target);
  files[path] = std::move(target);
}

auto find_path(const std::map<std::string, std::string>& files, const std::string& path) {
  const auto file = files.find(path);
  return file != files.end() ? file : files.find(normalize_unicode(path));
}

}  // namespace

std::optional<ExpectedHashes::value_type> find_mismatch(const HashedFile& file,
                                                        const ExpectedHashes& expected) {
  for (const auto& hash : expected) {
    if (file.hashes.at(hash.first) != hash.second) return hash;
  }
  return std::nullopt;
}

Task<Result<>> TreeHasher::read_histories() {
  FileMap files;
  std::vector<SourceEntry> links;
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
    if (entry->metadata.type == EntryType::kSymbolicLink) {
      links.push_back(*entry);
      continue;
    }
    add_path(files, path, path);
    if (entry->size == 0) empty_files.push_back(*entry);
  }
  if (!histories_.empty()) co_await resolve_links(std::move(links), files);
  locate_listed_files(files);
  locate_references();
  for (const SourceEntry& file : empty_files) co_await add_piece(file, 0, {});
  co_return {};
}

// Other programs hash the target of a symbolic link.
Task<> TreeHasher::resolve_links(std::vector<SourceEntry> links, FileMap& files) {
  for (const SourceEntry& link : links) {
    const auto resolved = co_await run_offloaded(
        loop_, WorkKind::kBlockingIo, [path = link.path] { return platform::resolve_path(path); });
    if (!resolved) continue;
    const auto target = find_path(
        files, resolved->lexically_relative(source_.get_resolved_root()).generic_string());
    if (target != files.end()) add_path(files, link.relative_path, target->second);
  }
}

void TreeHasher::locate_listed_files(const FileMap& files) {
  for (const auto& [prefix, history] : histories_) {
    for (const auto& [listed_path, hashes] : history.files) {
      const std::string path = prefix + listed_path;
      auto file = find_path(files, path);
      if (file == files.end()) {
        for (const std::string& output_path : list_output_paths(path)) {
          if (const auto found = find_path(files, output_path); found != files.end()) file = found;
        }
      }
      if (file == files.end()) {
        absent_paths_.push_back(path);
      } else if (file->second != path) {
        aliases_.emplace(file->second, path);
      }
    }
  }
}

// The files of a card are listed only in its own history, which vanishes with the card. A
// generation is sought by its hash, because the card's directory may have been renamed.
void TreeHasher::locate_references() {
  std::set<std::string> known_ids;
  for (const auto& [prefix, history] : histories_) {
    for (const Generation& generation : history.generations) known_ids.insert(generation.c4);
  }
  for (const auto& [prefix, history] : histories_) {
    for (const Generation& reference : history.references) {
      if (known_ids.insert(reference.c4).second) absent_paths_.push_back(prefix + reference.path);
    }
  }
}

std::vector<std::string> TreeHasher::dismiss_absent_generations() {
  std::set<std::string> directories;
  for (const auto& [prefix, history] : histories_) {
    if (!history.generations.empty())
      directories.insert(normalize_unicode(prefix + kHistoryDirectoryName));
  }
  std::vector<std::string> dismissed_paths;
  for (std::string& path : std::exchange(absent_paths_, {})) {
    const bool has_history = std::ranges::any_of(
        list_output_paths(path.substr(0, path.rfind('/'))), [&](const std::string& directory) {
          return directories.contains(normalize_unicode(directory));
        });
    (has_history ? dismissed_paths : absent_paths_).push_back(std::move(path));
  }
  return dismissed_paths;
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

ExpectedHashes TreeHasher::find_expected_hashes(const std::string& path) const {
  ExpectedHashes expected;
  add_listed_hashes(path, expected);
  for (auto [alias, end] = aliases_.equal_range(path); alias != end; ++alias) {
    add_listed_hashes(alias->second, expected);
  }
  return expected;
}

void TreeHasher::add_listed_hashes(const std::string& path, ExpectedHashes& expected) const {
  for (size_t length = path.size(); length-- > 0;) {
    if (length > 0 && path[length - 1] != '/') continue;
    const auto history = histories_.find(path.substr(0, length));
    if (history == histories_.end()) continue;
    const auto file = history->second.files.find(path.substr(length));
    if (file != history->second.files.end())
      expected.insert(file->second.begin(), file->second.end());
  }
}

uint64_t TreeHasher::compare_files(FailureList& differences) const {
  uint64_t match_count = 0;
  for (const auto& [path, file] : files_) {
    const ExpectedHashes expected = find_expected_hashes(path);
    if (const auto mismatch = find_mismatch(file, expected)) {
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

void TreeHasher::add_absent_files(FailureList& differences, const PathPatterns& included) const {
  for (const std::string& path : absent_paths_) {
    if (source_.get_excluded().matches(path)) continue;
    if (!included.is_empty() && !included.matches(path)) continue;
    differences.add_failure(
        path, {ErrorCode::kSourceChanged, "is in the ASC MHL history, but not in the source"});
  }
}

}  // namespace larkspur::mhl
