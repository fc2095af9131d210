#include "client/mhl/tree_records.hpp"

#include <set>

#include "client/archive/link.hpp"
#include "client/archive/output_name.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"
#include "common/core/utf8.hpp"

namespace larkspur::mhl {
namespace {

struct TreeListing {
  std::vector<FileIndex::File> files;
  std::vector<SourceEntry> links;
  std::vector<SourceEntry> history_directories;
  std::vector<SourceEntry> lists;
};

std::string get_directory_prefix(const std::string& path) {
  return path.substr(0, path.rfind('/') + 1);
}

// A generation is read with its history.
bool is_standalone_list(const SourceEntry& file) {
  if (file.depth == 0 || !has_list_name(file.metadata.name)) return false;
  const std::vector<std::string> names = split_path(get_directory_prefix(file.relative_path));
  return names.empty() || names.back() != kHistoryDirectoryName;
}

bool is_in_trash(const SourceEntry& file) {
  return std::ranges::any_of(split_path(get_directory_prefix(file.relative_path)), is_system_name);
}

Task<Result<TreeListing>> list_tree(EventLoop& loop, const SourceSnapshot& source,
                                    bool includes_files) {
  TreeListing listing;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return listing;
    if (entry->metadata.type == EntryType::kSymbolicLink) {
      listing.links.push_back(*entry);
    } else if (entry->metadata.type == EntryType::kFile) {
      if (includes_files) listing.files.push_back({entry->relative_path, entry->size});
      if (is_standalone_list(*entry)) listing.lists.push_back(*entry);
    } else if (entry->depth > 0 && entry->metadata.name == kHistoryDirectoryName) {
      listing.history_directories.push_back(*entry);
    }
  }
}

// Blocks.
std::unique_ptr<FileIndex> build_index(const std::vector<FileIndex::File>& files,
                                       const std::vector<SourceEntry>& links,
                                       const std::filesystem::path& resolved_root) {
  auto index = std::make_unique<FileIndex>();
  for (const FileIndex::File& file : files) index->add_path(file.path, file);
  // Other programs hash the target of a symbolic link.
  for (const SourceEntry& link : links) {
    const auto resolved = platform::resolve_path(link.path);
    if (!resolved) continue;
    const std::string path = resolved->lexically_relative(resolved_root).generic_string();
    if (const auto* target = index->find_file(path)) index->add_path(link.relative_path, *target);
  }
  return index;
}

Result<HashList> read_hash_list(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  ASSIGN_OR_RETURN(HashList list, parse_hash_list(path, text));
  // Its entries may be in elements of another dialect.
  if (list.files.empty()) return make_document_error(path, "has no element <hash>");
  return list;
}

// A backslash or a space may also be part of a name, so the listed spelling is tried first.
const FileIndex::File* find_listed_file(const FileIndex& index, const std::string& prefix,
                                        const std::string& listed_path) {
  if (const auto* file = index.find_file(prefix + listed_path)) return file;
  return index.find_file(normalize_listed_path(listed_path, prefix));
}

bool has_hashes(const FileRecord& record) { return !record.hashes.empty(); }

}  // namespace

Task<Result<TreeRecords>> TreeRecords::read_tree(EventLoop& loop, const SourceSnapshot& source,
                                                 ListScope scope, PathPatterns included) {
  std::vector<OuterList> outer_lists;
  if (scope == ListScope::kDrive) {
    outer_lists = co_await run_offloaded(
        loop, WorkKind::kBlockingIo,
        std::bind_front(read_outer_lists, source.get_resolved_root(), source.get_excluded()));
  }
  CO_ASSIGN_OR_RETURN(TreeListing listing, co_await list_tree(loop, source, false));
  TreeRecords records;
  records.has_lists_ =
      !listing.history_directories.empty() || !listing.lists.empty() || !outer_lists.empty();
  if (!records.has_lists_) co_return records;
  // Only a tree with lists needs the memory for all paths.
  CO_ASSIGN_OR_RETURN(listing, co_await list_tree(loop, source, true));
  records.excluded_ = source.get_excluded();
  records.included_ = std::move(included);
  auto read_lists = [records = std::move(records), listing = std::move(listing),
                     outer_lists = std::move(outer_lists),
                     root = source.get_resolved_root()]() mutable -> Result<TreeRecords> {
    const auto index = build_index(listing.files, listing.links, root);
    for (const SourceEntry& directory : listing.history_directories) {
      ASSIGN_OR_RETURN(History history, read_history(get_parent_directory(directory.path)));
      records.add_history(*index, get_directory_prefix(directory.relative_path),
                          std::move(history));
    }
    records.add_references(*index, outer_lists);
    for (const SourceEntry& file : listing.lists) {
      Result<HashList> list = read_hash_list(file.path);
      if (is_in_trash(file)) {
        if (list) records.add_deleted_list(*index, file.relative_path, *std::move(list));
      } else if (list) {
        records.add_list(*index, file.relative_path, *std::move(list));
      } else {
        records.unusable_lists_.emplace(file.relative_path,
                                        "cannot be used: " + list.error().message);
      }
    }
    for (OuterList& list : outer_lists) records.add_outer_list(*index, std::move(list));
    return std::move(records);
  };
  co_return co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(read_lists));
}

void TreeRecords::add_history(const FileIndex& index, const std::string& prefix, History history) {
  lists_.push_back(
      {fmt::format("the ASC MHL history '{}{}'", prefix, kHistoryDirectoryName), true});
  for (auto& [path, record] : std::exchange(history.files, {}))
    add_record(index, prefix, path, std::move(record));
  histories_.emplace(prefix, std::move(history));
}

// The files of a card are listed only in its own history, which vanishes with the card. A
// generation is sought by its C4 id, because the card's directory may have been renamed.
void TreeRecords::add_references(const FileIndex& index, std::span<const OuterList> outer_lists) {
  std::set<std::string> known_ids;
  for (const auto& [prefix, history] : histories_) {
    for (const Generation& generation : history.generations) known_ids.insert(generation.c4);
  }
  lists_.push_back({"an ASC MHL history", true});
  const auto add_all = [&](const std::string& prefix, std::span<const ListReference> references) {
    for (const auto& [path, record] : references) {
      const auto id = record.hashes.find(HashFormat::kC4);
      if (prefix.empty() && path.starts_with("../")) {
        if (id == record.hashes.end() || !known_ids.contains(id->second))
          unusable_lists_.emplace(path, "is absent or was changed, but a history refers to it");
      } else if (id == record.hashes.end()) {
        add_record(index, prefix, path, record);
      } else if (known_ids.insert(id->second).second && is_expected(prefix + path, record)) {
        absent_files_.push_back({prefix + path, lists_.size() - 1});
      }
    }
  };
  for (const auto& [prefix, history] : histories_) add_all(prefix, history.references);
  for (const OuterList& list : outer_lists) {
    if (list.content) add_all("", list.content->references);
  }
}

void TreeRecords::add_list(const FileIndex& index, const std::string& list_path, HashList list) {
  const std::string prefix = get_directory_prefix(list_path);
  const bool is_relative =
      std::ranges::any_of(list.files,
                          [&](const ListedFile& file) {
                            return find_listed_file(index, prefix, file.path) != nullptr;
                          }) ||
      std::ranges::none_of(list.files, [&](const ListedFile& file) {
        return is_expected(normalize_listed_path(file.path, prefix), file.record);
      });
  lists_.push_back({.description = fmt::format("the MHL list '{}'", list_path),
                    .has_inferred_mapping = !is_relative});
  if (is_relative) {
    for (ListedFile& file : list.files)
      add_record(index, prefix, file.path, std::move(file.record));
  } else {
    add_mapped_files(index, list_path, std::move(list));
  }
}

// Its other files may have been deleted separately, or not at all.
void TreeRecords::add_deleted_list(const FileIndex& index, const std::string& list_path,
                                   HashList list) {
  std::erase_if(list.files, [&](const ListedFile& file) {
    return find_listed_file(index, get_directory_prefix(list_path), file.path) == nullptr;
  });
  add_list(index, list_path, std::move(list));
}

void TreeRecords::add_outer_list(const FileIndex& index, OuterList list) {
  if (!list.content) {
    unusable_lists_.emplace(list.path, "cannot be used: " + list.content.error().message);
    return;
  }
  lists_.push_back({fmt::format("the MHL list '{}'", list.path)});
  for (ListedFile& file : list.content->files)
    add_record(index, "", file.path, std::move(file.record));
}

void TreeRecords::add_mapped_files(const FileIndex& index, const std::string& list_path,
                                   HashList list) {
  const auto mapping = index.infer_mapping(list.files, get_directory_prefix(list_path));
  std::vector<std::string> outside_paths;
  for (ListedFile& file : list.files) {
    std::string path = normalize_listed_path(file.path);
    if (mapping && path.starts_with(mapping->listed_prefix)) {
      add_record(index, mapping->tree_prefix, path.substr(mapping->listed_prefix.size()),
                 std::move(file.record));
    } else {
      outside_paths.push_back(std::move(path));
    }
  }
  if (outside_paths.empty()) return;
  unusable_lists_.emplace(
      list_path, fmt::format("lists {} that may be outside the source, such as '{}'",
                             format_count(outside_paths.size(), "file"), outside_paths.front()));
}

void TreeRecords::add_record(const FileIndex& index, const std::string& prefix,
                             const std::string& listed_path, FileRecord record) {
  const size_t list_index = lists_.size() - 1;
  if (const auto* file = find_listed_file(index, prefix, listed_path)) {
    records_[file->path].push_back({std::move(record), list_index});
  } else if (std::string path = normalize_listed_path(listed_path, prefix);
             is_expected(path, record) && is_expected(prefix + listed_path, record)) {
    absent_files_.push_back({std::move(path), list_index});
  }
}

bool TreeRecords::is_expected(const std::string& path, const FileRecord& record) const {
  return !excluded_.matches(path) && (included_.is_empty() || included_.matches(path)) &&
         !is_in_system_metadata(path, record.size.value_or(0));
}

std::vector<std::string> TreeRecords::dismiss_absent_generations() {
  std::set<std::string> directories;
  for (const auto& [prefix, history] : histories_) {
    if (!history.generations.empty())
      directories.insert(normalize_unicode(prefix + kHistoryDirectoryName));
  }
  std::vector<std::string> dismissed_paths;
  std::erase_if(absent_files_, [&](const AbsentFile& file) {
    const bool has_history = std::ranges::any_of(
        list_output_paths(get_directory_prefix(file.path)), [&](const std::string& directory) {
          return directories.contains(normalize_unicode(directory));
        });
    if (has_history) dismissed_paths.push_back(file.path);
    return has_history;
  });
  return dismissed_paths;
}

std::span<const TreeRecords::Record> TreeRecords::list_records(const std::string& path) const {
  const auto records = records_.find(path);
  return records == records_.end() ? std::span<const Record>() : records->second;
}

std::vector<HashFormat> TreeRecords::list_formats(const std::string& path) const {
  std::vector<HashFormat> formats;
  for (const Record& record : list_records(path)) {
    for (const auto& [format, hash] : record.hashes) formats.push_back(format);
  }
  return formats;
}

bool TreeRecords::is_in_history(const std::string& path) const {
  return std::ranges::any_of(list_records(path), [&](const Record& record) {
    return lists_[record.list_index].is_history && has_hashes(record);
  });
}

TreeRecords::FileCheck TreeRecords::check_record(const Record& record,
                                                 const HashedFile& file) const {
  const std::string& list = lists_[record.list_index].description;
  const auto mismatch = std::ranges::find_if(record.hashes, [&](const auto& hash) {
    return !matches_hash(hash.first, hash.second, file.hashes.at(hash.first));
  });
  if (record.size && *record.size != file.size) {
    // With the right hash, it is the list that is wrong.
    const bool has_listed_content = has_hashes(record) && mismatch == record.hashes.end();
    return {has_listed_content ? CheckResult::kNotChecked : CheckResult::kFailed,
            fmt::format("has {} bytes, but {} in {}", file.size, *record.size, list)};
  }
  if (mismatch != record.hashes.end()) {
    const auto& [format, hash] = *mismatch;
    return {CheckResult::kFailed,
            fmt::format("has the {} hash {}, but {} in {}", get_format_name(format),
                        file.hashes.at(format), hash, list)};
  }
  if (record.defect.empty()) return {};
  return {CheckResult::kNotChecked, fmt::format("{} in {}", record.defect, list)};
}

TreeRecords::FileCheck TreeRecords::check_records(
    std::span<const Record> records, const HashedFile& file,
    const std::function<bool(size_t list_index)>& is_applicable) const {
  FileCheck worst;
  for (const Record& record : records) {
    FileCheck check = check_record(record, file);
    if (check.result == CheckResult::kFailed && !is_applicable(record.list_index))
      check = {CheckResult::kNotChecked, check.reason + ", which may describe another card"};
    if (check.result > worst.result) worst = std::move(check);
  }
  const auto is_empty = [](const Record& record) { return !has_hashes(record) && !record.size; };
  if (worst.result == CheckResult::kPassed && !records.empty() &&
      std::ranges::all_of(records, is_empty)) {
    return {CheckResult::kNotChecked, fmt::format("has no size or hash that has not failed in {}",
                                                  lists_[records.front().list_index].description)};
  }
  return worst;
}

CheckResult TreeRecords::check_file(const std::string& path, const HashedFile& file) const {
  const auto is_applicable = [&](size_t index) { return !lists_[index].has_inferred_mapping; };
  return check_records(list_records(path), file, is_applicable).result;
}

// An inferred mapping is right if most of the files that it leads to have their listed hashes. One
// would not suffice, because a camera writes some equal files to every card.
std::vector<bool> TreeRecords::find_applicable_lists(const HashedFiles& files) const {
  std::vector<size_t> match_counts(lists_.size());
  std::vector<size_t> mismatch_counts(lists_.size());
  for (const auto& [path, file] : files) {
    for (const Record& record : list_records(path)) {
      if (!lists_[record.list_index].has_inferred_mapping) continue;
      const bool is_match = check_record(record, file).result == CheckResult::kPassed;
      ++(is_match ? match_counts : mismatch_counts)[record.list_index];
    }
  }
  std::vector<bool> is_applicable(lists_.size());
  for (size_t index = 0; index < lists_.size(); ++index) {
    is_applicable[index] = !lists_[index].has_inferred_mapping ||
                           match_counts[index] >= std::max<size_t>(mismatch_counts[index], 1);
  }
  return is_applicable;
}

MatchCounts TreeRecords::check_files(const HashedFiles& files, CheckFindings& findings) const {
  const std::vector<bool> is_applicable = find_applicable_lists(files);
  MatchCounts counts;
  for (const auto& [path, records] : records_) {
    const auto file = files.find(path);
    if (file == files.end()) {
      findings.add_unchecked(path, "was not read to its end");
      continue;
    }
    FileCheck check =
        check_records(records, file->second, [&](size_t index) { return is_applicable[index]; });
    switch (check.result) {
      case CheckResult::kPassed:
        ++(std::ranges::any_of(records, has_hashes) ? counts.verified_count
                                                    : counts.size_only_count);
        break;
      case CheckResult::kNotChecked:
        findings.add_unchecked(path, std::move(check.reason));
        break;
      case CheckResult::kFailed:
        findings.add_difference(path, std::move(check.reason));
        break;
    }
  }
  for (const auto& [path, list_index] : absent_files_) {
    std::string reason = fmt::format("is in {}, but ", lists_[list_index].description);
    if (!is_utf8(path)) {
      findings.add_unchecked(path, reason + "in an unsupported encoding");
    } else if (path.starts_with("../") || !is_applicable[list_index]) {
      findings.add_unchecked(path, reason + "may be outside the source");
    } else {
      findings.add_difference(path, reason + "not in the source");
    }
  }
  for (const auto& [path, reason] : unusable_lists_) findings.add_unchecked(path, reason);
  return counts;
}

}  // namespace larkspur::mhl
