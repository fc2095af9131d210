
#include <ranges>

#include "client/account_api/account.hpp"
#include "client/archive/path_patterns.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

using sqlite::Database;

constexpr size_t kMaxConcurrentManifestCount = 64;
constexpr int kFilesPerPage = 10'000;

// By link.
using Matches = std::map<std::string, wire::FileList>;

// `names` has the case-folded name of each of the `encoded_files`, followed by '/'. Most lists have
// no match, and are never decoded.
Result<wire::FileList> select_files(const std::string& pattern, std::string_view names,
                                    std::string_view encoded_files) {
  const std::string folded_pattern = fold_case(pattern);
  std::vector<bool> is_match;
  while (names.contains('/')) {
    const std::string_view name = names.substr(0, names.find('/'));
    names.remove_prefix(name.size() + 1);
    is_match.push_back(matches_glob(folded_pattern, name));
  }
  // These match one character of the name, which `names` may have as two.
  const bool counts_characters = pattern.find_first_of("?[") != pattern.npos;
  wire::FileList selected;
  if (!counts_characters && std::ranges::count(is_match, true) == 0) return selected;
  ASSIGN_OR_RETURN(const auto list, parse_message<wire::FileList>(encoded_files));
  if (std::ssize(is_match) != list.files_size())
    return make_error(ErrorCode::kCorruptData, "a stored list's files and names differ in number");
  const std::string character_pattern = fold_each_character(pattern);
  for (int index = 0; index < list.files_size(); ++index) {
    const std::string_view path = list.files(index).path();
    if (is_match[index] ||
        (counts_characters &&
         matches_glob(character_pattern, fold_each_character(path.substr(path.rfind('/') + 1)))))
      *selected.add_files() = list.files(index);
  }
  return selected;
}

Task<Result<Matches>> search_stored_lists(StateDatabase& state, const std::string& pattern) {
  return state.run_query([pattern](Database& database) -> Result<Matches> {
    Matches matches;
    wire::FileList selected;
    // The link and index of the page that continues `selected`.
    std::pair<std::string, int64_t> next_page;
    const auto search_page = [&](const sqlite::Row& row) {
      const std::pair page(std::string(row.get_bytes(0)), row.get_integer(1));
      if (page.second > 0 && page != next_page) return;
      // A damaged or incomplete list is read again from its manifest.
      const auto files = select_files(pattern, row.get_bytes(3), row.get_bytes(4));
      if (!files) return;
      if (page.second == 0) selected.Clear();
      selected.MergeFrom(*files);
      next_page = {page.first, page.second + 1};
      if (row.get_integer(2) != 0) matches.try_emplace(page.first, std::exchange(selected, {}));
    };
    RETURN_IF_ERROR(
        database.for_each_row("SELECT link, page_index, is_last, names, files FROM file_list_pages "
                              "ORDER BY link, page_index",
                              {}, search_page));
    return matches;
  });
}

// See select_files.
struct Page {
  int64_t index = 0;
  std::string names{};
  wire::FileList files{};
};

// Stores `page` in the home, and adds its matches to `selected`.
Task<Result<>> finish_page(Job& job, const std::string& link, Page page, bool is_last,
                           const std::string& pattern, wire::FileList& selected) {
  std::string files = page.files.SerializeAsString();
  CO_ASSIGN_OR_RETURN(const auto matches, select_files(pattern, page.names, files));
  selected.MergeFrom(matches);
  auto insert = [link, index = page.index, is_last, names = std::move(page.names),
                 files = std::move(files)](Database& database) {
    return database.execute("INSERT OR REPLACE INTO file_list_pages VALUES (?, ?, ?, ?, ?)",
                            {link, index, is_last, sqlite::Blob{names}, sqlite::Blob{files}});
  };
  // The wait bounds the queued pages. After a failure, the next search reads the manifest again.
  std::ignore = co_await job.get_state().submit_mutation(std::move(insert)).wait_for_result();
  co_return {};
}

// Reads the manifest of `link`, and stores its file list in the home.
Task<Result<wire::FileList>> search_manifest(Job& job, const std::string& link,
                                             const std::string& pattern) {
  // Concurrent searches would evict each other's chunks from the cache of a shared reader.
  ArchiveReader reader(job.get_loop(), job);
  CO_ASSIGN_OR_RETURN(LinkPath location, LinkPath::from_text(link));
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  Page page;
  wire::FileList selected;
  TreeCursor cursor(reader, std::move(root));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) break;
    const Metadata& metadata = item->entry.metadata;
    if (metadata.type != EntryType::kFile) continue;
    if (page.files.files_size() == kFilesPerPage) {
      CO_RETURN_IF_ERROR(co_await finish_page(job, link, std::exchange(page, {page.index + 1}),
                                              false, pattern, selected));
    }
    page.names += fold_case(metadata.name) + "/";
    wire::FileList::File& file = *page.files.add_files();
    file.set_path(item->depth == 0 ? metadata.name : item->path);
    file.set_size(item->entry.get_totals().size);
  }
  CO_RETURN_IF_ERROR(co_await finish_page(job, link, std::move(page), true, pattern, selected));
  co_return selected;
}

Task<> search_upload(Job& job, const wire::CatalogEntry& upload, const std::string& pattern,
                     Matches& matches, FailureList& failures) {
  if (auto files = co_await search_manifest(job, upload.link(), pattern)) {
    matches[upload.link()] = std::move(*files);
  } else {
    failures.add_failure(upload.name(), files.error());
  }
  job.get_progress().add_completed(upload.size());
}

// Adds the uploads that `matches` lacks. Returns those whose manifests cannot be read.
Task<FailureList> search_new_uploads(Job& job, const std::vector<wire::CatalogEntry>& uploads,
                                     const std::string& pattern, Matches& matches) {
  FailureList failures;
  std::vector<const wire::CatalogEntry*> new_uploads;
  uint64_t total_size = 0;
  for (const wire::CatalogEntry& upload : uploads) {
    if (matches.contains(upload.link())) continue;
    new_uploads.push_back(&upload);
    total_size += upload.size();
  }
  job.get_progress().start_phase("listing", total_size);
  TaskScope searches(job.get_loop());
  for (const wire::CatalogEntry* upload : new_uploads) {
    co_await searches.wait_until_fewer_than(kMaxConcurrentManifestCount);
    if (failures.count > 0 && failures.listed.back().error.code == ErrorCode::kNetworkUnreachable) {
      failures.add_failure(upload->name(), failures.listed.back().error);
    } else {
      searches.spawn(search_upload(job, *upload, pattern, matches, failures));
    }
  }
  co_await searches.wait_for_all();
  co_return failures;
}

}  // namespace

Task<Result<FileSearch>> Account::find_files(Job& job, std::string pattern) {
  Catalog& catalog = get_catalog();
  // The stored lists are searched during the round trips to the ledger.
  const SharedResult<Matches> stored_matches(job.get_loop());
  TaskScope search(job.get_loop());
  search.spawn(forward_result(search_stored_lists(job.get_state(), pattern), stored_matches));
  FileSearch result;
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await catalog.load_snapshot(job, kListingOptions));
  result.status = snapshot.get_status();
  const std::vector<wire::CatalogEntry> uploads = snapshot.get_index().list_uploads();
  CO_ASSIGN_OR_RETURN(Matches matches, co_await stored_matches.wait_for_result());
  result.failures = co_await search_new_uploads(job, uploads, pattern, matches);

  const std::vector<std::string> unique_names = list_unique_names(uploads);
  for (size_t index = 0; index < uploads.size(); ++index) {
    auto selected = matches.extract(uploads[index].link());
    if (selected && selected.mapped().files_size() > 0)
      result.matches.push_back({uploads[index], unique_names[index], std::move(selected.mapped())});
  }
  for (const std::string& unlisted_link : matches | std::views::keys) {
    job.get_state().submit_mutation([unlisted_link](Database& database) {
      return database.execute("DELETE FROM file_list_pages WHERE link = ?", {unlisted_link});
    });
  }
  co_return result;
}

}  // namespace larkspur
