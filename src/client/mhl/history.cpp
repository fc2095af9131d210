#include "client/mhl/history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "client/archive/system_files.hpp"
#include "common/core/file.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

// The keys of History::files that are not ASCII, by their Normalization Form C.
using Spellings = std::map<std::string, std::set<std::string>>;

void merge_record(FileRecord& earlier, FileRecord later) {
  if (!earlier.size) earlier.size = later.size;
  if (earlier.hashes.empty() && earlier.defect.empty()) earlier.defect = std::move(later.defect);
  earlier.hashes.merge(later.hashes);
}

// Removes `path`, and its other spellings unless their hashes are those of another file.
FileRecord extract_record(History& history, Spellings& spellings, const std::string& path) {
  FileRecord record;
  if (auto file = history.files.extract(path)) record = std::move(file.mapped());
  if (is_ascii(path)) return record;
  const auto is_different = [&](const auto& hash) {
    return record.hashes.contains(hash.first) && record.hashes.at(hash.first) != hash.second;
  };
  for (const std::string& spelling : spellings[normalize_unicode(path)]) {
    const auto file = history.files.find(spelling);
    if (file != history.files.end() && std::ranges::none_of(file->second.hashes, is_different))
      merge_record(record, std::move(history.files.extract(file).mapped()));
  }
  return record;
}

void add_file(History& history, Spellings& spellings, ListedFile file, FileRecord renamed) {
  if (!is_ascii(file.path)) spellings[normalize_unicode(file.path)].insert(file.path);
  FileRecord& record = history.files[file.path];
  merge_record(record, std::move(renamed));
  // A later hash stands for an unsupported one only if its writer has compared the file with that.
  if (file.has_verified_unsupported_hash && !file.record.hashes.empty()) record.defect.clear();
  merge_record(record, std::move(file.record));
}

Result<> add_generation(History& history, Spellings& spellings, const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  // A killed writer may leave only the name. check_chain fails if the chain file lists it.
  if (text.empty() && !is_absent(path.parent_path() / kChainFileName)) return {};
  ASSIGN_OR_RETURN(HashList list, parse_hash_list(path, text));
  // The previous path of one file may be the present one of another.
  std::map<size_t, FileRecord> renamed;
  for (size_t index = 0; index < list.files.size(); ++index) {
    if (const std::string& previous = list.files[index].previous_path; !previous.empty())
      renamed[index] = extract_record(history, spellings, previous);
  }
  for (size_t index = 0; index < list.files.size(); ++index) {
    auto item = renamed.extract(index);
    add_file(history, spellings, std::move(list.files[index]),
             item ? std::move(item.mapped()) : FileRecord());
  }
  std::ranges::move(list.references, std::back_inserter(history.references));
  if (!list.ignore_patterns.empty()) history.ignore_patterns = std::move(list.ignore_patterns);
  const std::string name = path.filename().string();
  uint64_t sequence = history.generations.size() + 1;
  std::from_chars(name.data(), name.data() + name.size(), sequence);
  history.generations.push_back({sequence, name, compute_hash(HashFormat::kC4, text)});
  return {};
}

// The standard requires a C4 id in the chain file, but some programs write another hash.
Result<bool> has_generation(const History& history, const ListReference& reference) {
  const auto& [format, hash] = *reference.record.hashes.begin();
  if (format == HashFormat::kC4)
    return std::ranges::count(history.generations, hash, &Generation::c4) > 0;
  for (const Generation& generation : history.generations) {
    if (normalize_unicode(generation.path) != reference.path) continue;
    ASSIGN_OR_RETURN(const std::string text,
                     read_document(history.root / kHistoryDirectoryName / generation.path));
    return matches_hash(format, hash, compute_hash(format, text));
  }
  return false;
}

Result<> check_chain(const History& history, const fs::path& path) {
  if (is_absent(path)) {
    return history.generations.empty() ? Result<>() : make_document_error(path, "is absent");
  }
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  ASSIGN_OR_RETURN(const auto generations, parse_chain(path, text));
  for (const ListReference& generation : generations) {
    if (generation.record.hashes.empty()) {
      return make_document_error(path,
                                 fmt::format("has no supported hash of '{}'", generation.path),
                                 ErrorCode::kNotChecked);
    }
    ASSIGN_OR_RETURN(const bool is_present, has_generation(history, generation));
    if (!is_present) {
      return make_document_error(
          path, fmt::format("names '{}', which is absent or was changed", generation.path));
    }
  }
  return {};
}

}  // namespace

// On exFAT, macOS adds a file "._NAME" for the attributes of each file.
bool has_list_name(std::string_view name) {
  return !name.starts_with(kAppleDoublePrefix) && name.contains('.') &&
         fold_case(name.substr(name.rfind('.'))) == ".mhl";
}

Result<History> read_history(const fs::path& root) {
  const fs::path directory = root / kHistoryDirectoryName;
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator item(directory, error); !error && item != end(item);
       item.increment(error)) {
    if (has_list_name(item->path().filename().string())) paths.push_back(item->path());
  }
  if (error) return make_file_error(error, "list", directory);
  std::ranges::sort(paths);

  History history{root};
  Spellings spellings;
  for (const fs::path& path : paths) RETURN_IF_ERROR(add_generation(history, spellings, path));
  RETURN_IF_ERROR(check_chain(history, directory / kChainFileName));
  return history;
}

bool is_chain_path(const std::string& path) {
  return ("/" + path).ends_with(fmt::format("/{}/{}", kHistoryDirectoryName, kChainFileName));
}

bool extends_chain(std::string_view chain, std::string_view earlier_chain) {
  const auto generations = parse_chain(kChainFileName, chain);
  const auto earlier_generations = parse_chain(kChainFileName, earlier_chain);
  if (!generations || !earlier_generations) return false;
  return std::ranges::all_of(*earlier_generations, [&](const ListReference& earlier) {
    // A new generation gives the chain file C4 ids in place of other hashes.
    const Hashes& hashes = earlier.record.hashes;
    return std::ranges::any_of(*generations, [&](const ListReference& generation) {
      return generation.path == earlier.path &&
             (generation.record.hashes == hashes || !hashes.contains(HashFormat::kC4));
    });
  });
}

}  // namespace larkspur::mhl
