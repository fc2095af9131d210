#include "client/account_api/listing.hpp"

#include "client/account_api/account.hpp"
#include "client/catalog/location.hpp"
#include "client/source_upload/pending_card.hpp"
#include "client/verify/verdict_log.hpp"

namespace larkspur {
namespace {

// Returns the listed upload that `link` leads to, or else the unlisted one that has it.
Result<wire::CatalogEntry> find_upload(const CatalogIndex& index, const std::string& link) {
  RETURN_IF_ERROR(index.check_decided(link));
  if (auto upload = index.find_link(link)) return std::move(*upload);
  if (auto upload = index.find_entry(link)) return std::move(*upload);
  return make_error(ErrorCode::kNotFound, "the link is not in this account's catalog");
}

Task<Result<wire::CatalogEntry>> resolve_upload(Job& job, Catalog& catalog, std::string text) {
  CO_RETURN_IF_ERROR(co_await catalog.load_snapshot(job));
  CO_RETURN_IF_ERROR(job.get_session().check_role(wire::TEAM_ROLE_OWNER, "a change of an upload"));
  // A new entry for a link that a missing record has replaced would list that link again.
  CO_RETURN_IF_ERROR(
      co_await catalog.load_snapshot(job, {CatalogSource::kLoaded, MissingRecords::kFail}));
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_in_catalog(job, catalog, text));
  if (!split_path(location.path).empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the catalog lists whole uploads, so their path '{}' cannot be changed",
                         location.path);
  }
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await load_decided_snapshot(job, catalog, location.link));
  co_return find_upload(snapshot.get_index(), location.link.to_text());
}

Task<CatalogChange> compute_renamed_entry(std::string link, std::string new_name,
                                          const CatalogSnapshot& snapshot) {
  const CatalogIndex& index = snapshot.get_index();
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry entry, find_upload(index, link));
  const auto other = index.find_name(new_name);
  if (!other && other.error().code == ErrorCode::kUnavailable)
    co_return std::unexpected(other.error());
  if (!other || (*other && (*other)->link() != entry.link())) {
    co_return make_error(ErrorCode::kAlreadyExists, "another upload has the name '{}'", new_name);
  }
  entry.set_name(new_name);
  entry.set_is_forgotten(false);
  co_return entry;
}

// Returns whether `is_selected` has accepted one.
Task<Result<bool>> forget_unfinished(Job& job, UploadFilter is_selected) {
  CO_ASSIGN_OR_RETURN(const auto uploads, co_await list_unfinished_uploads(job.get_state()));
  CO_ASSIGN_OR_RETURN(const bool is_found,
                      co_await forget_unfinished_uploads(job.get_state(), is_selected));
  for (const UnfinishedUpload& upload : uploads) {
    if (!is_selected(upload.source, upload.name)) continue;
    if (const Result<> result = co_await finish_forgotten_record(job, upload); !result)
      job.log_warning("{}", result.error().message);
  }
  co_return is_found;
}

}  // namespace

Task<Result<UploadListing>> Account::list_uploads(Job& job, UploadState state) {
  UploadListing listing;
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await get_catalog().load_snapshot(job, kListingOptions));
  listing.status = snapshot.get_status();
  if (state == UploadState::kListed) {
    CO_ASSIGN_OR_RETURN(listing.unfinished, co_await list_unfinished_uploads(job.get_state()));
    erase_repeated_cards(listing.unfinished);
  }
  const CatalogIndex& index = snapshot.get_index();
  listing.uploads = index.list_uploads(state);
  for (const wire::CatalogEntry& upload : listing.uploads)
    listing.project_ids.push_back(index.get_project_id(upload));
  CO_RETURN_IF_ERROR(co_await resolve_verdicts(job, index, listing.uploads));
  co_return listing;
}

Task<Result<wire::CatalogEntry>> Account::rename_upload(Job& job, std::string upload,
                                                        std::string new_name) {
  Catalog& catalog = get_catalog();
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry old_entry,
                      co_await resolve_upload(job, catalog, upload));
  CO_RETURN_IF_ERROR(co_await catalog.apply_operation(
      job, {std::bind_front(compute_renamed_entry, old_entry.link(), new_name)}));
  co_return old_entry;
}

Task<Result<std::optional<wire::CatalogEntry>>> Account::forget_upload(Job& job,
                                                                       std::string upload) {
  Catalog& catalog = get_catalog();
  // A stream has no path. Any other unfinished upload has its name only if no listed one does.
  const auto is_source = [upload](std::string_view source, std::string_view name) {
    return source == upload || (source == "-" && name == upload);
  };
  CO_ASSIGN_OR_RETURN(bool is_unfinished, co_await forget_unfinished(job, is_source));
  if (is_unfinished) co_return std::nullopt;
  const Result<wire::CatalogEntry> resolved = co_await resolve_upload(job, catalog, upload);
  if (!resolved && (resolved.error().code == ErrorCode::kInvalidLink ||
                    resolved.error().code == ErrorCode::kPermissionDenied)) {
    const auto has_name = [upload, path = resolve_existing_prefix(upload).string()](
                              std::string_view source, std::string_view name) {
      return name == upload || source == path;
    };
    CO_ASSIGN_OR_RETURN(is_unfinished, co_await forget_unfinished(job, has_name));
    if (is_unfinished) co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry old_entry, resolved);
  const auto set_forgotten = [&](wire::CatalogEntry& entry) -> Result<> {
    if (entry.link() != old_entry.link()) {
      return make_error(ErrorCode::kBusy, "another upload has just added to '{}'", entry.name());
    }
    entry.set_is_forgotten(true);
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await catalog.apply_operation(job, make_modification(old_entry.link(), set_forgotten)));
  co_return old_entry;
}

}  // namespace larkspur
