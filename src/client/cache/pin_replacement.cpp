#include "client/cache/pin_replacement.hpp"

#include "client/catalog/edit_history.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::cache {
namespace {

std::string format_link_suffix(const Link& link) {
  wire::CatalogEntry upload;
  upload.set_link(link.to_text());
  return "@" + compute_upload_id(upload);
}

// Returns whether a move before `link` has taken files of `pinned` out of its path.
bool has_recorded_move(const CatalogIndex& index, const LinkPath& pinned, const Link& link) {
  const std::string path = normalize_unicode(pinned.path);
  return std::ranges::any_of(
      list_edits(index, link.to_text(), pinned.link.to_text()),
      [&](const wire::CatalogEntry& entry) {
        const std::string source = normalize_unicode(entry.edit().path());
        return entry.edit().kind() == wire::CatalogEdit::KIND_MOVE &&
               (is_at_or_below(path, source) || is_at_or_below(source, path)) &&
               !is_at_or_below(normalize_unicode(entry.edit().new_path()), path);
      });
}

// Returns the key of the first span of each file that has content.
Task<Result<std::set<CipherKey>>> list_file_keys(ArchiveReader& reader, LinkPath location) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  TreeCursor cursor(reader, std::move(root));
  std::set<CipherKey> keys;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return keys;
    if (item->entry.metadata.type == EntryType::kFile && !item->entry.spans.empty())
      keys.insert(item->entry.spans.front().slice.key);
  }
}

// An S3 tool moves a file by a copy and a deletion.
Task<Result<bool>> has_copied_files(ArchiveReader& reader, LinkPath pinned, Link link) {
  CO_ASSIGN_OR_RETURN(auto removed_keys, co_await list_file_keys(reader, pinned));
  CO_ASSIGN_OR_RETURN(const auto kept_keys, co_await list_file_keys(reader, {link, pinned.path}));
  std::erase_if(removed_keys, [&](const CipherKey& key) { return kept_keys.contains(key); });
  if (removed_keys.empty()) co_return false;
  CO_ASSIGN_OR_RETURN(const auto all_keys, co_await list_file_keys(reader, {link, ""}));
  co_return std::ranges::any_of(removed_keys,
                                [&](const CipherKey& key) { return all_keys.contains(key); });
}

}  // namespace

std::string describe_link(const Entry& root, const LinkPath& location) {
  return fmt::format("{}{}/{}", root.metadata.name, format_link_suffix(location.link),
                     location.path);
}

bool is_link_pin(const PinRecord& pin) {
  return pin.name.substr(0, pin.name.find('/')).ends_with(format_link_suffix(pin.location.link));
}

bool is_at_or_below(const std::string& path, const std::string& ancestor) {
  return ancestor.empty() || (path + "/").starts_with(ancestor + "/");
}

Task<bool> has_moved_files(ArchiveReader& reader, const CatalogIndex& index, LinkPath pinned,
                           Link link) {
  if (has_recorded_move(index, pinned, link)) co_return true;
  co_return (co_await has_copied_files(reader, std::move(pinned), link)).value_or(true);
}

}  // namespace larkspur::cache
