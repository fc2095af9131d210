#include "apps/client/catalog_commands.hpp"

#include "apps/client/resume_hint.hpp"
#include "catalog/location.hpp"
#include "core/units.hpp"
#include "home/upload_log.hpp"
#include "session/path_output.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur::client_app {
namespace {

std::string format_upload_line(int64_t unix_time_s, uint64_t size, std::string_view cost,
                               std::string_view title, std::string_view detail) {
  return fmt::format("{}  {:>10}  cost {:<9}  {}\n    {}", format_local_time(unix_time_s),
                     format_size(size), cost, escape_text(title), escape_text(detail));
}

std::string describe_verdict(const wire::Verdict& verdict) {
  std::string result = verdict.result();
  std::ranges::replace(result, '_', ' ');
  if (verdict.skipped_count() > 0)
    result += " WITHOUT " + format_count(verdict.skipped_count(), "skipped path");
  return fmt::format("  [{}{}, {}]", verdict.path().empty() ? "" : verdict.path() + ": ", result,
                     format_local_time(verdict.unix_time_s()));
}

// A project's later link has all content of an earlier one, so a bad result still applies to it.
void inherit_verdicts(const CatalogIndex& index, std::map<std::string, wire::Verdict>& verdicts) {
  for (const auto& [link, verdict] : std::map(verdicts)) {
    if (verdict.result() == "intact" || verdict.result() == "safe_to_erase") continue;
    const auto upload = index.find_link(link);
    if (!upload) continue;
    wire::Verdict& latest = verdicts[upload->link()];
    if (verdict.unix_time_s() > latest.unix_time_s()) latest = verdict;
  }
}

void add_saved_item(Session& session, const wire::CatalogEntry& entry, UploadState state,
                    std::string title) {
  constexpr std::array kStateNames = {"saved", "forgotten", "replaced"};
  Json item;
  set_name_member(item, "name", entry.name());
  item["id"] = compute_upload_id(entry);
  item["state"] = kStateNames.at(std::to_underlying(state));
  item["link"] = entry.link();
  item["unix_time_s"] = entry.unix_time_s();
  item["bytes"] = entry.size();
  item["chunk_count"] = entry.chunk_count();
  item["cost"] = entry.cost();
  Json& verdict = item["verdict"];
  if (entry.has_verdict()) {
    verdict["result"] = entry.verdict().result();
    verdict["unix_time_s"] = entry.verdict().unix_time_s();
    verdict["skipped_count"] = entry.verdict().skipped_count();
    set_name_member(verdict, "path", entry.verdict().path());
    title += describe_verdict(entry.verdict());
  }
  session.get_report().add_item(
      item, format_upload_line(entry.unix_time_s(), entry.size(),
                               session.format_amount({entry.cost()}), title, entry.link()));
}

void add_unfinished_item(Session& session, const UnfinishedUpload& upload) {
  Json item;
  set_name_member(item, "name", upload.name);
  set_name_member(item, "source", upload.source);
  item.update({{"state", "unfinished"},
               {"link", nullptr},
               {"unix_time_s", upload.unix_time_s},
               {"bytes", upload.size},
               {"saved_bytes", upload.saved_size},
               {"cost", upload.paid_amount.value},
               {"prepaid_amount", upload.prepaid_amount.value}});
  // JSON would change any other bytes, and a changed pattern excludes nothing.
  const auto arguments = list_resume_arguments(upload);
  if (arguments && std::ranges::all_of(*arguments, is_utf8)) item["resume_arguments"] = *arguments;
  const std::string detail =
      fmt::format("UNFINISHED: {} saved, {} prepaid; to resume, {}", format_size(upload.saved_size),
                  session.format_amount(upload.prepaid_amount), format_resume_hint(upload));
  session.get_report().add_item(
      item, format_upload_line(upload.unix_time_s, upload.size,
                               session.format_amount(upload.paid_amount), upload.name, detail));
}

// Returns the listed upload that `link` leads to, or else the unlisted one that has it.
Result<wire::CatalogEntry> find_upload(const CatalogIndex& index, const std::string& link) {
  if (auto upload = index.find_link(link)) return std::move(*upload);
  if (auto upload = index.find_entry(link)) return std::move(*upload);
  return make_error(ErrorCode::kNotFound, "the link is not in this account's catalog");
}

Task<Result<wire::CatalogEntry>> resolve_upload(Session& session, const Catalog& catalog,
                                                std::string text) {
  // A new entry for a link that a missing record has replaced would list that link again.
  CO_RETURN_IF_ERROR(catalog.check_listing());
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_location(session, catalog, text));
  if (!split_path(location.path).empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the catalog lists whole uploads, so their path '{}' cannot be changed",
                         location.path);
  }
  co_return find_upload(catalog.get_index(), location.link.to_text());
}

Task<Catalog::Change> compute_renamed_entry(const CatalogIndex& index, const std::string& link,
                                            const std::string& new_name) {
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry entry, find_upload(index, link));
  const auto other = index.find_name(new_name);
  if (!other || (*other && (*other)->link() != entry.link())) {
    co_return make_error(ErrorCode::kAlreadyExists, "another upload has the name '{}'", new_name);
  }
  entry.set_name(new_name);
  entry.set_is_forgotten(false);
  co_return entry;
}

void report_upload(Session& session, const std::string& name, const std::string& link,
                   std::string text) {
  CommandOutput& output = session.get_report().get_output();
  set_name_member(output.json, "name", name);
  output.json["link"] = link;
  output.text = std::move(text);
}

}  // namespace

Task<Result<>> run_list_uploads(Session& session, UploadState state) {
  CO_ASSIGN_OR_RETURN(const Catalog catalog, co_await Catalog::open_for_listing(session));
  CO_ASSIGN_OR_RETURN(auto verdicts, co_await read_verdicts(session.get_state()));
  inherit_verdicts(catalog.get_index(), verdicts);
  CO_ASSIGN_OR_RETURN(auto unfinished, co_await list_unfinished_uploads(session.get_state()));
  if (state != UploadState::kListed) unfinished.clear();
  std::vector<wire::CatalogEntry> uploads = catalog.get_index().list_uploads(state);
  const std::vector<std::string> names = list_unique_names(uploads);

  Report& report = session.get_report();
  report.get_output().json = {{"is_synchronized", catalog.is_synchronized()},
                              {"unreadable_record_count", catalog.get_unreadable_count()}};
  report.begin_list("entries");
  for (size_t index = 0; index < uploads.size(); ++index) {
    wire::CatalogEntry& entry = uploads[index];
    const auto local = verdicts.find(entry.link());
    if (local != verdicts.end() && local->second.unix_time_s() >= entry.verdict().unix_time_s()) {
      *entry.mutable_verdict() = local->second;
    }
    add_saved_item(session, entry, state, names[index]);
  }
  for (const UnfinishedUpload& upload : unfinished) add_unfinished_item(session, upload);
  if (uploads.empty() && unfinished.empty() && catalog.check_listing())
    report.get_output().text = "No uploads.";
  co_return catalog.check_listing();
}

Task<Result<>> run_rename(Session& session, std::string upload, std::string new_name) {
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session));
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry old_entry,
                      co_await resolve_upload(session, catalog, upload));
  CO_RETURN_IF_ERROR(co_await catalog.apply_replicated_change(
      [&] { return compute_renamed_entry(catalog.get_index(), old_entry.link(), new_name); }));
  report_upload(session, new_name, old_entry.link(),
                escape_text(fmt::format("Renamed '{}' to '{}'.", old_entry.name(), new_name)));
  co_return {};
}

Task<Result<>> run_forget(Session& session, std::string upload) {
  CO_ASSIGN_OR_RETURN(const bool is_unfinished,
                      co_await forget_unfinished_uploads(session.get_state(), upload));
  if (is_unfinished) {
    session.get_report().get_output() = {
        {{"link", nullptr}},
        "Removed the unfinished upload from the list. Its paid chunks stay paid."};
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session));
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry old_entry,
                      co_await resolve_upload(session, catalog, upload));
  CO_RETURN_IF_ERROR(
      co_await catalog.modify_upload(old_entry.link(), [&](wire::CatalogEntry& entry) -> Result<> {
        if (entry.link() != old_entry.link()) {
          return make_error(ErrorCode::kBusy, "another computer has just added to '{}'",
                            entry.name());
        }
        entry.set_is_forgotten(true);
        return {};
      }));
  report_upload(
      session, old_entry.name(), old_entry.link(),
      fmt::format(
          "Removed only the catalog entry of '{}'. The footage stays on the network, "
          "nothing is refunded,\nand its link still works. `larkspur ls --forgotten` lists it, "
          "and `larkspur rename LINK NAME` undoes this.",
          escape_text(old_entry.name())));
  co_return {};
}

}  // namespace larkspur::client_app
