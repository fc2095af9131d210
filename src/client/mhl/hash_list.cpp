#include "client/mhl/hash_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <pugixml.hpp>
#include <queue>

#include "client/archive/link.hpp"
#include "common/core/file.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;

// The children of <hash> in both versions that are no hashes.
constexpr auto kDescriptiveNames =
    std::to_array<std::string_view>({"creationdate", "file", "hashdate", "lastmodificationdate",
                                     "metadata", "null", "path", "previousPath", "size"});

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

std::optional<uint64_t> parse_file_size(std::string_view text) {
  uint64_t size = 0;
  const char* const end = std::to_address(text.end());
  const auto result = std::from_chars(std::to_address(text.begin()), end, size);
  return result.ec == std::errc() && result.ptr == end ? std::optional(size) : std::nullopt;
}

// Sets all members of `file` that depend on the hashes in `element`.
void read_hashes(const pugi::xml_node& element, ListedFile& file) {
  std::string defect = find_child(element, "null").empty() ? "has no hash" : "";
  for (const pugi::xml_node& child : element) {
    const std::string_view name = get_local_name(child);
    if (name.empty() || std::ranges::count(kDescriptiveNames, name) > 0) continue;
    const std::string_view action = child.attribute("action").value();
    if (action == "failed") {
      file.has_failed = true;
    } else if (auto hash = parse_hash(name, trim_text(child.text().get()))) {
      file.record.hashes.insert(*std::move(hash));
    } else {
      file.has_verified_unsupported_hash |= action == "verified";
      defect = fmt::format("has an unsupported or malformed <{:.40}>", name);
    }
  }
  if (file.record.hashes.empty() && !file.has_failed) file.record.defect = std::move(defect);
}

ListedFile read_listed_file(const pugi::xml_node& element) {
  pugi::xml_node path = find_child(element, "file");
  if (path.empty()) path = find_child(element, "path");
  ListedFile file{read_path(path), read_path(find_child(element, "previousPath"))};
  read_hashes(element, file);
  const std::string_view size =
      trim_text(path.attribute("size").as_string(find_child(element, "size").text().get()));
  // A failed verification records the size of the damaged file.
  if (size.empty() || file.has_failed) return file;
  file.record.size = parse_file_size(size);
  // A volume that encodes frames while they are read, as for Codex HDE, shows the size 0.
  if (file.record.size == 0 && !file.record.hashes.empty()) file.record.size.reset();
  return file;
}

// `parent` is the root of a chain file, or the element <references>.
std::vector<ListReference> read_references(const pugi::xml_node& parent) {
  std::vector<ListReference> references;
  for (const pugi::xml_node& element : parent) {
    ListedFile file = read_listed_file(element);
    references.push_back({normalize_unicode(file.path), std::move(file.record)});
  }
  return references;
}

Result<pugi::xml_document> parse_document(const fs::path& path, std::string_view text,
                                          std::string_view root_name) {
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size());
  if (!result) {
    return make_document_error(path,
                               fmt::format("is not well-formed XML: {}", result.description()));
  }
  if (get_local_name(document.document_element()) != root_name ||
      !document.document_element().next_sibling().empty()) {
    return make_document_error(path, fmt::format("is not one element <{}>", root_name));
  }
  return document;
}

}  // namespace

std::unexpected<Error> make_document_error(const fs::path& path, std::string_view problem,
                                           ErrorCode code) {
  return make_error(code, "the MHL file '{}' {}", path.string(), problem);
}

Result<std::string> read_document(const fs::path& path) {
  ASSIGN_OR_RETURN(
      const auto status,
      describe_failure(platform::get_status(path, platform::FollowLink::kNo), "examine", path));
  if (status.type != platform::FileType::kRegular)
    return make_document_error(path, "is no regular file");
  if (status.size > kMaxDocumentSize) {
    return make_document_error(path, fmt::format("exceeds the limit of {} bytes", kMaxDocumentSize),
                               ErrorCode::kNotChecked);
  }
  return read_file(path, kMaxDocumentSize);
}

Result<HashList> parse_hash_list(const fs::path& path, std::string_view text) {
  ASSIGN_OR_RETURN(const pugi::xml_document document, parse_document(path, text, "hashlist"));
  const pugi::xml_node root = document.document_element();
  // A later version may keep its hashes in elements that this parser would pass over.
  if (root.attribute("version").as_int() > 2) {
    return make_document_error(
        path, fmt::format("has the unsupported version {:.20}", root.attribute("version").value()),
        ErrorCode::kNotChecked);
  }
  HashList list;
  // A dialect may group its entries in any element. Only <metadata> has the user's own XML.
  for (std::queue<pugi::xml_node> parents({root}); !parents.empty(); parents.pop()) {
    for (const pugi::xml_node& element : parents.front()) {
      if (const std::string_view name = get_local_name(element); name != "hash") {
        if (name != "metadata") parents.push(element);
        continue;
      }
      list.files.push_back(read_listed_file(element));
      if (list.files.back().path.empty())
        return make_document_error(path, "has an element <hash> without a path");
    }
  }
  list.references = read_references(find_child(root, "references"));
  for (const pugi::xml_node& pattern : find_child(find_child(root, "processinfo"), "ignore"))
    list.ignore_patterns.emplace_back(pattern.text().get());
  return list;
}

Result<std::vector<ListReference>> parse_chain(const fs::path& path, std::string_view text) {
  ASSIGN_OR_RETURN(const pugi::xml_document document,
                   parse_document(path, text, "ascmhldirectory"));
  return read_references(document.document_element());
}

}  // namespace larkspur::mhl
