#include "apps/client/find.hpp"

#include <ranges>

#include "archive/path_patterns.hpp"
#include "catalog/catalog.hpp"
#include "core/unicode.hpp"
#include "core/units.hpp"
#include "session/path_output.hpp"

namespace larkspur::client_app {
namespace {

using sqlite::Database;

constexpr size_t kMaxConcurrentManifestCount = 64;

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
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT link, names, files FROM file_lists", {}, [&](const sqlite::Row& row) {
          // A damaged list is read again from its manifest.
          if (auto files = select_files(pattern, row.get_bytes(1), row.get_bytes(2)))
            matches.emplace(row.get_bytes(0), *std::move(files));
        }));
    return matches;
  });
}

// Reads the manifest of `link`, and stores its file list in the home.
Task<Result<wire::FileList>> search_manifest(Session& session, const std::string& link,
                                             const std::string& pattern) {
  // Concurrent searches would evict each other's chunks from the cache of a shared reader.
  ArchiveReader reader(session.get_loop(), session);
  CO_ASSIGN_OR_RETURN(LinkPath location, LinkPath::from_text(link));
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  std::string names;
  wire::FileList list;
  TreeCursor cursor(reader, std::move(root));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) break;
    const Metadata& metadata = item->entry.metadata;
    if (metadata.type != EntryType::kFile) continue;
    names += fold_case(metadata.name) + "/";
    wire::FileList::File& file = *list.add_files();
    file.set_path(item->depth == 0 ? metadata.name : item->path);
    file.set_size(item->entry.get_totals().size);
  }
  const std::string files = list.SerializeAsString();
  session.get_state().submit_mutation([link, names, files](Database& database) {
    return database.execute("INSERT OR REPLACE INTO file_lists VALUES (?, ?, ?)",
                            {link, sqlite::Blob{names}, sqlite::Blob{files}});
  });
  co_return select_files(pattern, names, files);
}

Task<> search_upload(Session& session, const wire::CatalogEntry& upload, const std::string& pattern,
                     Matches& matches, FailureList& failures) {
  if (auto files = co_await search_manifest(session, upload.link(), pattern)) {
    matches[upload.link()] = std::move(*files);
  } else {
    failures.add_failure(upload.name(), files.error());
  }
  session.get_progress().add_completed(upload.size());
}

// Adds the uploads that `matches` lacks. Returns those whose manifests cannot be read.
Task<FailureList> search_new_uploads(Session& session,
                                     const std::vector<wire::CatalogEntry>& uploads,
                                     const std::string& pattern, Matches& matches) {
  FailureList failures;
  std::vector<const wire::CatalogEntry*> new_uploads;
  uint64_t total_size = 0;
  for (const wire::CatalogEntry& upload : uploads) {
    if (matches.contains(upload.link())) continue;
    new_uploads.push_back(&upload);
    total_size += upload.size();
  }
  session.get_progress().start_phase("listing", total_size);
  TaskScope searches(session.get_loop());
  for (const wire::CatalogEntry* upload : new_uploads) {
    co_await searches.wait_until_fewer_than(kMaxConcurrentManifestCount);
    if (failures.count > 0 && failures.listed.back().error.code == ErrorCode::kNetworkUnreachable) {
      failures.add_failure(upload->name(), failures.listed.back().error);
    } else {
      searches.spawn(search_upload(session, *upload, pattern, matches, failures));
    }
  }
  co_await searches.wait_for_all();
  co_return failures;
}

void add_file_item(Report& report, const wire::CatalogEntry& upload, const std::string& unique_name,
                   const wire::FileList::File& file) {
  Json item;
  set_name_member(item, "name", upload.name());
  item["link"] = upload.link();
  set_name_member(item, "path", file.path());
  item["bytes"] = file.size();
  report.add_item(item, fmt::format("{:>10}  {}", format_size(file.size()),
                                    escape_text(unique_name + "/" + file.path())));
}

}  // namespace

Task<Result<>> run_find(Session& session, std::string pattern) {
  // The stored lists are searched during the round trips to the ledger.
  const SharedResult<Matches> stored_matches(session.get_loop());
  TaskScope search(session.get_loop());
  search.spawn(forward_result(search_stored_lists(session.get_state(), pattern), stored_matches));
  CO_ASSIGN_OR_RETURN(const Catalog catalog, co_await Catalog::open_for_listing(session));
  const std::vector<wire::CatalogEntry> uploads = catalog.get_index().list_uploads();
  CO_ASSIGN_OR_RETURN(Matches matches, co_await stored_matches.wait_for_result());
  const FailureList failures = co_await search_new_uploads(session, uploads, pattern, matches);

  Report& report = session.get_report();
  report.begin_list("entries");
  report.get_output().json["is_synchronized"] = catalog.is_synchronized();
  const std::vector<std::string> unique_names = list_unique_names(uploads);
  bool has_match = false;
  for (size_t index = 0; index < uploads.size(); ++index) {
    const auto selected = matches.extract(uploads[index].link());
    if (!selected) continue;
    for (const auto& file : selected.mapped().files())
      add_file_item(report, uploads[index], unique_names[index], file);
    has_match = has_match || selected.mapped().files_size() > 0;
  }
  for (const std::string& unlisted_link : matches | std::views::keys) {
    session.get_state().submit_mutation([unlisted_link](Database& database) {
      return database.execute("DELETE FROM file_lists WHERE link = ?", {unlisted_link});
    });
  }
  if (!has_match && failures.count == 0 && catalog.check_listing()) {
    report.get_output().text =
        fmt::format("No file name matches '{}'. To find a part of a name, use '*PART*'.\n",
                    escape_text(pattern));
  }
  add_failures(report.get_output(), "failure", failures);
  CO_RETURN_IF_ERROR(catalog.check_listing());
  co_return check_no_failures(failures, "upload", "searched");
}

}  // namespace larkspur::client_app
