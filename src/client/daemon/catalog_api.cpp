// Browsing, searching, sharing and fetching. An "encoded_location" is LINK[/PATH], with each name
// percent-encoded.

#include "client/archive/tree_edits.hpp"
#include "client/catalog/edit_history.hpp"
#include "client/daemon/api.hpp"
#include "client/home/pasted_text.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr size_t kMaxPageSize = 500;

std::string encode_location(std::string link, std::string_view path) {
  for (const std::string& name : split_path(path)) link += "/" + http::encode_percent(name);
  return link;
}

Json format_warnings(const CatalogStatus& status) {
  Json warnings = Json::array();
  if (!status.is_synchronized)
    warnings.push_back("the ledger does not answer, so recent uploads may be missing");
  if (!status.completeness) warnings.push_back(status.completeness.error().message);
  return warnings;
}

Task<Result<Json>> list_uploads(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto listing, co_await request.account.list_uploads(*request.job));
  const std::vector<std::string> names = list_unique_names(listing.uploads);
  Json entries = Json::array();
  for (size_t index = names.size(); index-- > 0;) {
    const wire::CatalogEntry& upload = listing.uploads[index];
    entries.push_back({{"name", names[index]},
                       {"type", "upload"},
                       {"encoded_location", upload.link()},
                       {"project_id", listing.project_ids[index].to_hex()},
                       {"bytes", upload.size()},
                       {"unix_time_s", upload.unix_time_s()}});
  }
  co_return Json{{"entries", std::move(entries)}, {"warnings", format_warnings(listing.status)}};
}

Json format_entry(const Entry& entry, std::string encoded_location) {
  constexpr std::array kTypeNames = {"file", "directory", "symlink"};
  const auto& time = entry.metadata.modification_time;
  return {{"name", entry.metadata.name},
          {"type", kTypeNames.at(std::to_underlying(entry.metadata.type))},
          {"encoded_location", std::move(encoded_location)},
          {"bytes", entry.get_totals().size},
          {"unix_time_s", time ? Json(time->seconds) : Json()}};
}

struct OpenedLocation {
  LinkPath location;
  Entry entry;
  Json warnings = Json::array();
  std::optional<wire::CatalogEntry> project{};
  std::string project_id{};  // In hex.
};

// The argument "project_id" is that of the project in which the page has got `link`.
Result<wire::CatalogEntry> find_shown_project(const CatalogIndex& index, const std::string& link,
                                              const ApiArguments& arguments) {
  std::vector<wire::CatalogEntry> projects;
  if (const auto id = ProjectId::from_hex(arguments.get_text("project_id"))) {
    if (const auto project = index.find_project(*id)) projects.push_back(*project);
  } else {
    projects = index.list_continuations(link);
  }
  if (projects.size() == 1) return projects.front();
  if (projects.empty()) return make_error(ErrorCode::kNotFound, "this upload is no longer listed");
  return make_error(ErrorCode::kSourceChanged,
                    "several uploads have had this link; reload the page");
}

// With the argument "is_in_project", it opens the same path in the project's present link.
Task<Result<OpenedLocation>> open_location(const RequestJob& request,
                                           const ApiArguments& arguments) {
  OpenedLocation opened;
  CO_ASSIGN_OR_RETURN(opened.location, LinkPath::from_text(arguments.get_text("location")));
  if (arguments.get_text("is_in_project") == "true") {
    Catalog& catalog = request.account.get_catalog();
    CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                        co_await catalog.load_snapshot(*request.job, kListingOptions));
    opened.warnings = format_warnings(snapshot.get_status());
    CO_ASSIGN_OR_RETURN(
        opened.project,
        find_shown_project(snapshot.get_index(), opened.location.link.to_text(), arguments));
    opened.project_id = snapshot.get_index().get_project_id(*opened.project).to_hex();
    CO_ASSIGN_OR_RETURN(opened.location.link, Link::from_text(opened.project->link()));
  }
  CO_ASSIGN_OR_RETURN(opened.entry, co_await request.job->get_reader().open_entry(opened.location));
  co_return opened;
}

// Names the edit that an undo of the project at `link` would revert. Null if there is none.
Json describe_last_edit(const CatalogIndex& index, const std::string& link) {
  const std::vector<wire::CatalogEntry> entries = list_edits(index, link);
  if (entries.empty()) return {};
  const wire::CatalogEdit& edit = entries.front().edit();
  const bool is_move = edit.kind() == wire::CatalogEdit::KIND_MOVE;
  return {{"link", entries.front().link()},
          {"text", is_move ? fmt::format("the move of '{}' to '{}'", edit.path(), edit.new_path())
                           : fmt::format("the removal of '{}'", edit.path())}};
}

// Returns one page of a directory from the name `first_name` on, or a file itself.
Task<Result<Json>> list_entries(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const OpenedLocation opened, co_await open_location(request, arguments));
  const auto& [location, root, warnings, project, project_id] = opened;
  ArchiveReader& reader = request.job->get_reader();
  const std::string prefix = encode_location(location.link.to_text(), location.path);
  if (root.metadata.type != EntryType::kDirectory)
    co_return Json{{"entries", Json::array({format_entry(root, prefix)})}};
  Json page = {
      {"entries", Json::array()},
      {"warnings", warnings},
      {"last_edit", describe_last_edit(request.account.get_catalog().get_snapshot().get_index(),
                                       location.link.to_text())}};
  DirectoryCursor cursor(reader, root, arguments.get_text("first_name"));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await cursor.read_next());
    if (!entry) co_return page;
    if (page["entries"].size() == kMaxPageSize) {
      page["encoded_next_name"] = http::encode_percent(entry->metadata.name);
      co_return page;
    }
    page["entries"].push_back(format_entry(*entry, encode_location(prefix, entry->metadata.name)));
    if (project) page["entries"].back()["project_id"] = project_id;
  }
}

// Only * is special, because names have the other characters of a glob.
std::string make_search_pattern(std::string_view text) {
  std::string pattern;
  for (const char character : text) {
    if (std::string_view("[]\\?").contains(character)) pattern += '\\';
    pattern += character;
  }
  return text.contains('*') ? pattern : "*" + pattern + "*";
}

// The text is a link, a name with *, or a part of a name.
Task<Result<Json>> find_files(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const std::string text, arguments.require_text("text"));
  if (may_disclose_key(text)) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, parse_pasted_link(text));
    CO_ASSIGN_OR_RETURN(const Entry entry, co_await request.job->get_reader().open_entry(location));
    co_return Json{{"entries", Json::array({format_entry(entry, Link{entry.record}.to_text())})}};
  }
  CO_ASSIGN_OR_RETURN(const auto search,
                      co_await request.account.find_files(*request.job, make_search_pattern(text)));
  Json warnings = format_warnings(search.status);
  for (const auto& [name, error] : search.failures.listed)
    warnings.push_back(fmt::format("'{}' was not searched: {}", name, error.message));
  Json entries = Json::array();
  size_t match_count = 0;
  for (const FileSearch::Match& match : search.matches) {
    for (const auto& file : match.files.files()) {
      if (++match_count > kMaxPageSize) continue;
      entries.push_back({{"name", match.unique_name + "/" + file.path()},
                         {"type", "file"},
                         {"encoded_location", encode_location(match.upload.link(), file.path())},
                         {"bytes", file.size()}});
    }
  }
  if (match_count > kMaxPageSize)
    warnings.push_back(fmt::format("only {} of {} matches are shown", kMaxPageSize, match_count));
  co_return Json{{"entries", std::move(entries)}, {"warnings", std::move(warnings)}};
}

Task<Result<Json>> share_entry(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const OpenedLocation opened, co_await open_location(request, arguments));
  // A file keeps its name, which has its extension.
  const bool is_project = opened.project && split_path(opened.location.path).empty() &&
                          opened.entry.metadata.type == EntryType::kDirectory;
  co_return Json{{"link", Link{opened.entry.record}.to_text()},
                 {"name", is_project ? opened.project->name() : opened.entry.metadata.name},
                 {"warnings", opened.warnings}};
}

Task<Result<Json>> start_download(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::filesystem::path directory, arguments.require_text("directory"));
  CO_ASSIGN_OR_RETURN(const Json shared, co_await share_entry(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto services, context.services);
  // On Windows, a stored name can have a separator or a drive.
  const auto name = std::filesystem::path(shared["name"].get<std::string>()).filename();
  CO_RETURN_IF_ERROR(services->get_downloads().start_download(
      shared["link"], (directory / name).string(), shared["warnings"]));
  co_return Json::object();
}

Task<Result<Json>> remove_download(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto services, context.services);
  services->get_downloads().remove_download(arguments.get_text("path"));
  co_return Json::object();
}

Task<Result<Json>> format_edit(Task<Result<EditOutcome>> edit) {
  CO_ASSIGN_OR_RETURN(const EditOutcome outcome, co_await edit);
  Json result{{"link", outcome.project.link()}};
  if (has_numbered_entry(*outcome.edit)) result["numbered_path"] = outcome.edit->new_path();
  co_return result;
}

// Fails unless the project has the entry at "location" as the page has shown it.
Task<Result<LinkPath>> check_shown_entry(const RequestJob& request, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto shown, LinkPath::from_text(arguments.get_text("location")));
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await request.job->get_reader().open_entry(shown));
  CO_RETURN_IF_ERROR(co_await request.account.get_catalog().load_snapshot(*request.job));
  CO_ASSIGN_OR_RETURN(const OpenedLocation present, co_await open_location(request, arguments));
  if (is_same_entry(entry, present.entry)) co_return present.location;
  co_return make_error(ErrorCode::kSourceChanged,
                       "nothing was done, because '{}' has changed since this page showed it; "
                       "look at it again",
                       shown.path);
}

Task<Result<Semaphore::Permit>> acquire_edit_mutex(ApiContext& context) {
  co_return co_await context.edit_mutex.acquire();
}

// In an outage, each waiting edit would otherwise add its timeout to those of the later ones.
Task<Result<Semaphore::Permit>> lock_edits(ApiContext& context) {
  constexpr Duration kLockTimeout = 20s;
  auto lock = co_await run_with_timeout(context.loop, kLockTimeout, acquire_edit_mutex(context));
  if (lock) co_return std::move(lock);
  co_return make_error(ErrorCode::kBusy, "nothing was done, because another edit is still running");
}

Task<Result<Json>> move_entry(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_edits(context));
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const LinkPath source, co_await check_shown_entry(request, arguments));
  const std::string path = arguments.get_text("path");
  if (!path.ends_with('/')) {
    const auto existing = co_await request.job->get_reader().open_entry({source.link, path});
    if (!existing && is_temporary(existing.error().code))
      co_return std::unexpected(existing.error());
    if (existing && existing->metadata.type == EntryType::kDirectory) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "the folder '{0}' exists; to move this into it, type '{0}/'", path);
    }
  }
  co_return co_await format_edit(request.account.move_entry(
      *request.job, source.link.to_text() + "/" + source.path, source.link.to_text() + "/" + path));
}

Task<Result<Json>> remove_entry(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_edits(context));
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const LinkPath target, co_await check_shown_entry(request, arguments));
  co_return co_await format_edit(
      request.account.remove_entry(*request.job, target.link.to_text() + "/" + target.path));
}

// The argument "link" is that of the edit to revert, so a repeated request reverts no other.
Task<Result<Json>> undo_edit(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_edits(context));
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const std::string link, arguments.require_text("link"));
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await request.account.get_catalog().load_snapshot(*request.job));
  const auto project = snapshot.get_index().find_link(link);
  const Json edit = project ? describe_last_edit(snapshot.get_index(), project->link()) : Json();
  if (edit.is_null() || edit["link"] != link) {
    co_return make_error(
        ErrorCode::kSourceChanged,
        "nothing was done now, because that edit is already undone, or is no longer the last");
  }
  co_return co_await format_edit(request.account.edit_project(
      *request.job, {.kind = ProjectEdit::Kind::kUndo, .location = link, .operation_key = link}));
}

}  // namespace

ApiMethods list_catalog_methods() {
  return {{"list-uploads", list_uploads},
          {"list-entries", list_entries},
          {"find-files", find_files},
          {"share-entry", share_entry},
          {"start-download", start_download},
          {"remove-download", remove_download},
          {"move-entry", move_entry},
          {"remove-entry", remove_entry},
          {"undo-edit", undo_edit}};
}

}  // namespace larkspur::user_daemon
