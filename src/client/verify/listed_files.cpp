#include "client/verify/listed_files.hpp"

#include "client/archive/same_content.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

std::string append_path(const std::string& directory, const std::string& path) {
  return join_path(split_path(directory + "/" + path));
}

// A move keeps this. The time tells apart the empty files, which have no slice.
Digest compute_entry_key(const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  const bool has_time = entry.spans.empty() && metadata.modification_time;
  std::string fields = fmt::format("{} {} {} ", std::to_underlying(metadata.type), entry.height,
                                   has_time ? metadata.modification_time->seconds : 0);
  for (const Span& span : entry.spans) {
    const Slice& slice = span.slice;
    fields += slice.chunk.address.to_bytes() + slice.key.to_bytes() +
              encode_big_endian(slice.offset) + encode_big_endian(slice.length);
  }
  return compute_sha256({fields, metadata.link_target});
}

// Seeks the files of one entry in one later link of its project.
class FileSearch {
 public:
  FileSearch(ArchiveReader& reader, LinkPath earlier, const PathSelection* selection, Link link)
      : reader_(reader), earlier_(std::move(earlier)), selection_(selection), link_(link) {}

  Task<Result<ListedFiles>> find_files() {
    CO_ASSIGN_OR_RETURN(root_, co_await reader_.open_entry(earlier_));
    // Most files are still at their path, which spares a read of the whole project's manifest.
    Result<ListedFiles> files = co_await search_tree(earlier_.path, "");
    if (files || earlier_.path.empty() || files.error().code != ErrorCode::kNotFound)
      co_return files;
    co_return co_await search_tree("", earlier_.path);
  }

 private:
  // Searches `directory` of the later link, below which `root_` has had `former_path`.
  Task<Result<ListedFiles>> search_tree(std::string directory, std::string former_path) {
    CO_ASSIGN_OR_RETURN(Entry tree, co_await reader_.open_entry({link_, directory}));
    const Digest root_key = compute_entry_key(root_);
    if (compute_entry_key(tree) == root_key) co_return select_same_entry(directory);
    CO_RETURN_IF_ERROR(co_await list_sought_files());
    ListedFiles files{{link_, directory}, PathSelection()};
    std::optional<std::string> common_path;
    const auto add_file = [&](const std::string& path) {
      files.selection->add_path(path);
      common_path = find_common_path(common_path.value_or(path), path);
    };
    Result<> completeness;
    for (TreeCursor cursor(reader_, std::move(tree)); !sought_paths_.empty();) {
      const auto item = co_await cursor.read_next();
      if (!item && !is_missing_chunk(item.error().code)) co_return std::unexpected(item.error());
      if (!item) completeness = std::unexpected(item.error());
      if (!item) continue;
      if (!*item) break;
      const std::string& path = (*item)->path;
      const Digest key = compute_entry_key((*item)->entry);
      if (key == root_key) co_return select_same_entry(append_path(directory, path));
      if (sought_paths_.extract(key)) add_file(path);
    }
    for (const auto& [key, path] : sought_paths_) {
      const std::string expected_path = append_path(former_path, path);
      CO_ASSIGN_OR_RETURN(const bool is_equal,
                          co_await has_equal_file(path, append_path(directory, expected_path)));
      if (!is_equal) {
        CO_RETURN_IF_ERROR(completeness);
        co_return make_error(ErrorCode::kNotFound, "'{}'", append_path(earlier_.path, path));
      }
      // The selection would miss a stored name in another Unicode form than `former_path`.
      if (!former_path.empty()) files.selection.reset();
      if (files.selection) add_file(expected_path);
    }
    files.path = former_path.empty() ? directory : common_path.value_or("");
    co_return files;
  }

  Task<Result<>> list_sought_files() {
    sought_paths_.clear();
    for (TreeCursor cursor(reader_, root_);;) {
      CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
      if (!item) co_return {};
      const bool is_selected = selection_ == nullptr || selection_->contains(item->path);
      if (item->entry.metadata.type != EntryType::kDirectory) {
        if (is_selected) sought_paths_.emplace(compute_entry_key(item->entry), item->path);
      } else if (!is_selected) {
        cursor.skip_directory();
      }
    }
  }

  // A later write may have stored an equal file in other chunks.
  Task<Result<bool>> has_equal_file(std::string sought_path, std::string later_path) {
    Result<Entry> later = co_await reader_.open_entry({link_, std::move(later_path)});
    if (!later && later.error().code == ErrorCode::kNotFound) co_return false;
    CO_RETURN_IF_ERROR(later);
    const LinkPath location{earlier_.link, append_path(earlier_.path, sought_path)};
    CO_ASSIGN_OR_RETURN(Entry sought, co_await reader_.open_entry(location));
    if (sought.metadata.link_target != later->metadata.link_target) co_return false;
    co_return co_await has_same_content(reader_, std::move(sought), *std::move(later));
  }

  ListedFiles select_same_entry(const std::string& path) const {
    ListedFiles files{.location = {link_, path}, .is_same_entry = true, .path = path};
    if (selection_ != nullptr) files.selection = *selection_;
    return files;
  }

  ArchiveReader& reader_;
  LinkPath earlier_;
  const PathSelection* selection_;
  Link link_;
  Entry root_;
  std::multimap<Digest, std::string> sought_paths_;  // By compute_entry_key.
};

}  // namespace

Task<Result<ListedFiles>> find_listed_files(ArchiveReader& reader, const CatalogIndex& index,
                                            LinkPath location, const PathSelection* selection) {
  Result<ListedFiles> files =
      make_error(ErrorCode::kNotFound,
                 "the upload is no longer listed; `larkspur put` of the source lists it");
  CO_RETURN_IF_ERROR(index.check_decided(location.link.to_text()));
  for (const wire::CatalogEntry& project : index.list_continuations(location.link.to_text())) {
    CO_RETURN_IF_ERROR(index.check_decided(project.link()));
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.link()));
    files = co_await FileSearch(reader, location, selection, link).find_files();
    if (files) files->path = append_path(project.name(), files->path);
    if (files || files.error().code != ErrorCode::kNotFound) break;
    files = make_error(ErrorCode::kNotFound,
                       "files have been removed from '{}' since this link, such as {}; `larkspur "
                       "undo` or `larkspur put` of the source lists them again",
                       project.name(), files.error().message);
  }
  co_return files;
}

}  // namespace larkspur
