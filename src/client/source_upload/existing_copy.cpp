#include "client/source_upload/existing_copy.hpp"

#include "client/archive/link.hpp"
#include "client/archive/system_files.hpp"
#include "client/source_upload/copy_target.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

bool is_footage_path(const std::string& path) {
  return std::ranges::none_of(split_path(path), [](const std::string& name) {
    return name == mhl::kHistoryDirectoryName || is_system_name(name);
  });
}

bool contradicts_record(const SourceEntry& file, const mhl::TreeHasher& hasher,
                        const mhl::FileRecord& listed) {
  // The card's own lists explain a difference, or else its verdict reports it.
  if (file.metadata.type != EntryType::kFile ||
      hasher.get_records().has_records(file.relative_path)) {
    return false;
  }
  if (listed.size && *listed.size != file.size) return true;
  const auto hashed = hasher.get_files().find(file.relative_path);
  return hashed != hasher.get_files().end() &&
         std::ranges::any_of(hashed->second.hashes, [&](const auto& item) {
           const auto& [format, hash] = item;
           return listed.hashes.contains(format) &&
                  !mhl::matches_hash(format, listed.hashes.at(format), hash);
         });
}

}  // namespace

Task<Result<>> check_existing_copy(EventLoop& loop, std::filesystem::path path,
                                   const SourceRecord& record, const PathPatterns& excluded,
                                   const mhl::TreeHasher& hasher, bool is_update) {
  std::map<std::string, const SourceEntry*> originals;
  for (const SourceEntry& entry : record.entries)
    originals[normalize_unicode(entry.relative_path)] = &entry;
  const auto find_original = [&](const std::string& relative_path) {
    const auto item = originals.find(normalize_unicode(relative_path));
    return item == originals.end() ? nullptr : item->second;
  };
  CO_ASSIGN_OR_RETURN(const SourceSnapshot copy, co_await SourceSnapshot::scan_tree(loop, path));
  const auto is_foreign = [&](const std::string& relative_path) {
    return !is_update && find_original(relative_path) == nullptr &&
           is_footage_path(relative_path) && !excluded.matches(relative_path);
  };
  for (SourceWalker walker(loop, copy);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return {};
    const std::string& own_path = entry->relative_path;
    if (entry->size > 0 && is_foreign(own_path))
      co_return make_foreign_copy_error(path, fmt::format("the source has no '{}'", own_path));
    if (entry->depth == 0 || entry->metadata.name != mhl::kHistoryDirectoryName) continue;
    // A history that cannot be read fails the new generation.
    const auto history = co_await run_offloaded(
        loop, WorkKind::kBlockingIo,
        std::bind_front(mhl::read_history, get_parent_directory(entry->path)));
    if (!history) continue;
    const std::string prefix = own_path.substr(0, own_path.rfind('/') + 1);
    for (const auto& [listed_path, listed] : history->files) {
      const SourceEntry* original = find_original(prefix + listed_path);
      // A history that came from the card may list files that the card has lost.
      if (original != nullptr ? contradicts_record(*original, hasher, listed)
                              : listed.size != 0 && find_original(own_path) == nullptr &&
                                    is_foreign(prefix + listed_path)) {
        co_return make_foreign_copy_error(
            path, fmt::format("its history '{}' lists another '{}'", own_path, listed_path));
      }
    }
  }
}

}  // namespace larkspur
