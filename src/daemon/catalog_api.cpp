// Browsing, searching, sharing and fetching. An "encoded_location" is LINK[/PATH], with each name
// percent-encoded.

#include "daemon/api.hpp"
#include "home/pasted_text.hpp"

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

// Returns one page of a directory from the name `first_name` on, or a file itself.
Task<Result<Json>> list_entries(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context));
  CO_ASSIGN_OR_RETURN(const auto location, LinkPath::from_text(arguments.get_text("location")));
  ArchiveReader& reader = request.job->get_reader();
  CO_ASSIGN_OR_RETURN(const Entry root, co_await reader.open_entry(location));
  const std::string prefix = encode_location(location.link.to_text(), location.path);
  if (root.metadata.type != EntryType::kDirectory)
    co_return Json{{"entries", Json::array({format_entry(root, prefix)})}};
  Json page = {{"entries", Json::array()}};
  DirectoryCursor cursor(reader, root, arguments.get_text("first_name"));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await cursor.read_next());
    if (!entry) co_return page;
    if (page["entries"].size() == kMaxPageSize) {
      page["encoded_next_name"] = http::encode_percent(entry->metadata.name);
      co_return page;
    }
    page["entries"].push_back(format_entry(*entry, encode_location(prefix, entry->metadata.name)));
  }
}

// The text is a link, a glob, or a part of a name.
Task<Result<Json>> find_files(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const std::string text, arguments.require_text("text"));
  if (may_disclose_key(text)) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, parse_pasted_link(text));
    CO_ASSIGN_OR_RETURN(const Entry entry, co_await request.job->get_reader().open_entry(location));
    co_return Json{{"entries", Json::array({format_entry(entry, Link{entry.record}.to_text())})}};
  }
  const std::string pattern = text.contains('*') ? text : "*" + text + "*";
  CO_ASSIGN_OR_RETURN(const auto search,
                      co_await request.account.find_files(*request.job, pattern));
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
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context));
  CO_ASSIGN_OR_RETURN(const auto location, LinkPath::from_text(arguments.get_text("location")));
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await request.job->get_reader().open_entry(location));
  co_return Json{{"link", Link{entry.record}.to_text()}, {"name", entry.metadata.name}};
}

Task<Result<Json>> start_download(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::filesystem::path directory, arguments.require_text("directory"));
  CO_ASSIGN_OR_RETURN(const Json shared, co_await share_entry(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto services, context.services);
  // On Windows, a stored name can have a separator or a drive.
  const auto name = std::filesystem::path(shared["name"].get<std::string>()).filename();
  CO_RETURN_IF_ERROR(
      services->get_downloads().start_download(shared["link"], (directory / name).string()));
  co_return Json::object();
}

Task<Result<Json>> remove_download(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto services, context.services);
  services->get_downloads().remove_download(arguments.get_text("path"));
  co_return Json::object();
}

Task<Result<Json>> format_edit(Task<Result<EditOutcome>> edit) {
  CO_ASSIGN_OR_RETURN(const EditOutcome outcome, co_await edit);
  co_return Json{{"link", outcome.project.link()}};
}

Task<Result<Json>> move_entry(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  co_return co_await format_edit(request.account.move_entry(
      *request.job, arguments.get_text("location"), arguments.get_text("destination")));
}

Task<Result<Json>> remove_entry(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  co_return co_await format_edit(
      request.account.remove_entry(*request.job, arguments.get_text("location")));
}

Task<Result<Json>> undo_edit(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  co_return co_await format_edit(
      request.account.undo_edit(*request.job, arguments.get_text("link")));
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
