#include "mhl/history.hpp"

#include <fmt/format.h>

#include <charconv>
#include <pugixml.hpp>
#include <set>

#include "archive/link.hpp"
#include "core/file.hpp"
#include "core/unicode.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

// About three million files.
constexpr size_t kMaxDocumentSize = kGiB;

std::unexpected<Error> make_history_error(const fs::path& path, std::string_view problem) {
  return make_error(ErrorCode::kCorruptData, "the ASC MHL file '{}' {}", path.string(), problem);
}

// Omits the prefix of the namespace.
std::string_view get_local_name(const pugi::xml_node& element) {
  const std::string_view name = element.name();
  return name.substr(name.find(':') + 1);
}

pugi::xml_node find_child(const pugi::xml_node& parent, std::string_view name) {
  return parent.find_child(
      [&](const pugi::xml_node& child) { return get_local_name(child) == name; });
}

std::string read_path(const pugi::xml_node& element) {
  return fmt::to_string(fmt::join(split_path(element.text().get()), "/"));
}

Result<pugi::xml_document> parse_document(const fs::path& path, std::string_view text,
                                          std::string_view root_name) {
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size());
  if (!result)
    return make_history_error(path,
                              fmt::format("is not well-formed XML: {}", result.description()));
  if (find_child(document, root_name).empty()) {
    return make_history_error(path, fmt::format("has no element <{}>", root_name));
  }
  return document;
}

// The keys of History::files that are not ASCII, by their Normalization Form C.
using Spellings = std::map<std::string, std::set<std::string>>;

// Removes `path`, and its other spellings unless their hashes are those of another file.
Hashes extract_hashes(History& history, Spellings& spellings, const std::string& path) {
  Hashes hashes;
  if (auto file = history.files.extract(path)) hashes = std::move(file.mapped());
  if (is_ascii(path)) return hashes;
  const auto is_different = [&](const auto& hash) {
    return hashes.contains(hash.first) && hashes.at(hash.first) != hash.second;
  };
  for (const std::string& spelling : spellings[normalize_unicode(path)]) {
    const auto file = history.files.find(spelling);
    if (file != history.files.end() && std::ranges::none_of(file->second, is_different))
      hashes.merge(history.files.extract(file).mapped());
  }
  return hashes;
}

void add_file(History& history, Spellings& spellings, const pugi::xml_node& element) {
  Hashes renamed =
      extract_hashes(history, spellings, read_path(find_child(element, "previousPath")));
  const std::string path = read_path(find_child(element, "path"));
  if (!is_ascii(path)) spellings[normalize_unicode(path)].insert(path);
  Hashes& hashes = history.files[path];
  hashes.merge(renamed);
  for (const pugi::xml_node& child : element) {
    const auto format = find_format(get_local_name(child));
    if (!format || std::string_view(child.attribute("action").value()) == "failed") continue;
    const std::string_view text = trim_text(child.text().get());
    hashes.emplace(*format, *format == HashFormat::kC4 ? std::string(text) : fold_case(text));
  }
}

Result<std::string> read_document(const fs::path& path) {
  ASSIGN_OR_RETURN(
      const auto status,
      describe_failure(platform::get_status(path, platform::FollowLink::kNo), "examine", path));
  if (status.type != platform::FileType::kRegular)
    return make_history_error(path, "is no regular file");
  return read_file(path, kMaxDocumentSize);
}

// `parent` is the root of a chain file, or the element <references>.
std::vector<Generation> list_generations(const pugi::xml_node& parent) {
  std::vector<Generation> generations;
  for (const pugi::xml_node& element : parent) {
    generations.push_back({.path = normalize_unicode(read_path(find_child(element, "path"))),
                           .c4 = std::string(trim_text(find_child(element, "c4").text().get()))});
  }
  return generations;
}

Result<std::vector<Generation>> parse_chain(const fs::path& path, std::string_view text) {
  ASSIGN_OR_RETURN(const pugi::xml_document document,
                   parse_document(path, text, "ascmhldirectory"));
  return list_generations(document.document_element());
}

Result<> add_generation(History& history, Spellings& spellings, const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  // A killed writer may leave only the name. check_chain fails if the chain file lists it.
  if (text.empty() && !is_absent(path.parent_path() / kChainFileName)) return {};
  ASSIGN_OR_RETURN(const pugi::xml_document document, parse_document(path, text, "hashlist"));
  for (const pugi::xml_node& element : find_child(document.document_element(), "hashes")) {
    if (get_local_name(element) == "hash") add_file(history, spellings, element);
  }
  std::ranges::move(list_generations(find_child(document.document_element(), "references")),
                    std::back_inserter(history.references));
  const pugi::xml_node patterns =
      find_child(find_child(document.document_element(), "processinfo"), "ignore");
  if (!patterns.first_child().empty()) history.ignore_patterns.clear();
  for (const pugi::xml_node& pattern : patterns)
    history.ignore_patterns.emplace_back(pattern.text().get());
  const std::string name = path.filename().string();
  uint64_t sequence = history.generations.size() + 1;
  std::from_chars(name.data(), name.data() + name.size(), sequence);
  history.generations.push_back({sequence, name, compute_hash(HashFormat::kC4, text)});
  return {};
}

Result<> check_chain(const History& history, const fs::path& path) {
  if (is_absent(path)) {
    return history.generations.empty() ? Result<>() : make_history_error(path, "is absent");
  }
  ASSIGN_OR_RETURN(const std::string text, read_document(path));
  ASSIGN_OR_RETURN(const auto generations, parse_chain(path, text));
  for (const auto& [sequence, name, c4] : generations) {
    if (std::ranges::find(history.generations, c4, &Generation::c4) == history.generations.end()) {
      return make_history_error(path,
                                fmt::format("names '{}', which is absent or was changed", name));
    }
  }
  return {};
}

}  // namespace

Result<History> read_history(const fs::path& root) {
  const fs::path directory = root / kHistoryDirectoryName;
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator item(directory, error); !error && item != end(item);
       item.increment(error)) {
    // On exFAT, macOS adds a file "._NAME" for the attributes of each file.
    const fs::path& path = item->path();
    if (path.extension() == ".mhl" && !path.filename().string().starts_with('.'))
      paths.push_back(path);
  }
  if (error) return make_file_error(error, "list", directory);
  std::ranges::sort(paths);

  History history{root};
  Spellings spellings;
  for (const fs::path& path : paths) RETURN_IF_ERROR(add_generation(history, spellings, path));
  RETURN_IF_ERROR(check_chain(history, directory / kChainFileName));
  return history;
}

bool extends_chain(std::string_view chain, std::string_view earlier_chain) {
  const auto generations = parse_chain(kChainFileName, chain);
  const auto earlier_generations = parse_chain(kChainFileName, earlier_chain);
  if (!generations || !earlier_generations) return false;
  return std::ranges::all_of(*earlier_generations, [&](const Generation& earlier) {
    return std::ranges::any_of(*generations, [&](const Generation& generation) {
      return generation.c4 == earlier.c4 && generation.path == earlier.path;
    });
  });
}

}  // namespace larkspur::mhl
