#include "client/source_upload/upload_destination.hpp"

#include <ranges>

#include "client/archive/parity_audit.hpp"
#include "client/archive/same_content.hpp"
#include "client/catalog/edit_history.hpp"
#include "client/catalog/tree_extension.hpp"
#include "client/mhl/history.hpp"
#include "client/source_upload/upload_sinks.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

Task<Result<GraftPoint>> open_project(Job& job, const wire::CatalogEntry& project,
                                      std::string path) {
  std::optional<Link> link;
  if (!project.link().empty()) {
    CO_ASSIGN_OR_RETURN(link, Link::from_text(project.link()));
  }
  co_return co_await GraftPoint::open(job.get_reader(), link, project.name(), std::move(path));
}

// Returns whether `name` is "NAME@ID" with the NAME or the ID of an upload. Any other name of that
// form, such as "Shoot@20270108", is an ordinary one.
bool is_partial_match(const CatalogIndex& index, std::string_view name) {
  if (!has_upload_id(name)) return false;
  const size_t separator_index = name.rfind('@');
  const auto named = index.find_name(name.substr(0, separator_index));
  if (!named || named->has_value()) return true;
  const std::string id = fold_case(name.substr(separator_index + 1));
  return std::ranges::any_of(
      std::array{UploadState::kListed, UploadState::kForgotten, UploadState::kReplaced},
      [&](UploadState state) {
        return std::ranges::count(index.list_uploads(state), id, compute_upload_id) > 0;
      });
}

Task<Result<bool>> is_same_directory(ArchiveReader& reader, Link earlier_link, Link link,
                                     ParityAudit* parity_audit) {
  CO_ASSIGN_OR_RETURN(const Entry earlier, co_await reader.open_entry({earlier_link, ""}));
  if (earlier.metadata.type != EntryType::kDirectory) co_return false;
  CO_ASSIGN_OR_RETURN(const Entry root, co_await reader.open_entry({link, ""}));
  if (earlier.metadata.name != root.metadata.name || earlier.metadata.mode != root.metadata.mode)
    co_return false;
  co_return co_await has_same_content(reader, earlier, root, parity_audit);
}

// Returns the links of the listed uploads that may have the files of `source`, the likeliest first.
std::vector<Link> list_similar_uploads(const CatalogIndex& index, const SavedSource& source) {
  // Each costs the download of a manifest chunk.
  constexpr size_t kMaxCandidateCount = 4;
  std::vector<std::tuple<bool, uint64_t, int64_t, std::string>> candidates;
  for (const wire::CatalogEntry& upload : index.list_uploads()) {
    const wire::CatalogEntry& first = index.get_first_entries().at(upload.link());
    const uint64_t fingerprint = first.replaced_link().empty() ? first.source_fingerprint() : 0;
    if (upload.name() != source.name || upload.size() < source.size ||
        upload.size() - source.size > kMaxSystemMetadataSize ||
        (fingerprint != 0 && fingerprint != source.fingerprint) ||
        !index.check_decided(upload.link()))
      continue;
    candidates.emplace_back(fingerprint == 0, upload.size(), -upload.unix_time_s(), upload.link());
  }
  std::ranges::sort(candidates);
  std::vector<Link> links;
  for (const std::string& text : std::views::elements<3>(candidates)) {
    // An upload of release 0.1.0 has no parity.
    if (const auto link = Link::from_text(text); link && link->record.mirror)
      links.push_back(*link);
    if (links.size() == kMaxCandidateCount) break;
  }
  return links;
}

// System metadata is not saved, but it changes the time of its directory, and so the link. Returns
// the link of a listed upload that differs from `source` in nothing else.
Task<Result<std::optional<Link>>> find_equal_upload(Job& job, const CatalogIndex& index,
                                                    const SavedSource& source) {
  if (source.fingerprint == 0 || index.find_link(source.link->to_text())) co_return std::nullopt;
  const auto parity_audit = create_parity_audit(job, source.root);
  for (const Link& link : list_similar_uploads(index, source)) {
    const Result<bool> is_same =
        co_await is_same_directory(job.get_reader(), link, *source.link, parity_audit.get());
    if (!is_same && !is_unreadable_entry(is_same.error().code))
      co_return std::unexpected(is_same.error());
    if (is_same && *is_same) co_return link;
  }
  co_return std::nullopt;
}

// An ASC MHL history has only one chain file, which grows with each generation.
Task<Result<bool>> is_longer_chain(ArchiveReader& reader, std::string path, Entry stored,
                                   Entry added) {
  if (!mhl::is_chain_path(path) ||
      std::max(stored.get_totals().size, added.get_totals().size) > kPieceSize)
    co_return false;
  CO_ASSIGN_OR_RETURN(const std::string earlier_chain, co_await read_stored_file(reader, stored));
  CO_ASSIGN_OR_RETURN(const std::string chain, co_await read_stored_file(reader, added));
  co_return mhl::extends_chain(chain, earlier_chain);
}

}  // namespace

std::shared_ptr<ParityAudit> create_parity_audit(Job& job, std::filesystem::path source_root) {
  if (job.get_session().get_team() == nullptr) return nullptr;
  return std::make_shared<ParityAudit>(job.get_reader(), std::move(source_root));
}

UploadDestination::UploadDestination(Job& job, Catalog& catalog,
                                     const std::optional<std::string>& project_path,
                                     std::optional<ProjectId> project_id, bool renames_upload)
    : job_(job), catalog_(catalog), project_id_(project_id), renames_upload_(renames_upload) {
  if (!project_path) return;
  project_name_ = project_path->substr(0, project_path->find('/'));
  directory_path_ = project_path->substr(project_name_->size());
}

UploadDestination UploadDestination::select_update_directory(const std::string& name) const {
  UploadDestination destination = *this;
  destination.stored_names_.emplace();
  if (project_name_) {
    destination.directory_path_ += "/" + name;
  } else {
    destination.project_name_ = name;
  }
  return destination;
}

Task<Result<std::optional<GraftPoint>>> UploadDestination::open_directory() {
  if (!project_name_) co_return std::nullopt;
  wire::CatalogEntry project;
  const auto check_project = [&](const CatalogSnapshot& snapshot) -> Result<> {
    ASSIGN_OR_RETURN(project, find_project(snapshot));
    return {};
  };
  CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(
      job_, {CatalogSource::kLoaded, MissingRecords::kFail, check_project}));
  CO_ASSIGN_OR_RETURN(GraftPoint point, co_await open_project(job_, project, directory_path_));
  if (is_update() && !compared_directory_) compared_directory_ = point.get_stored_directory();
  co_return point;
}

Result<wire::CatalogEntry> UploadDestination::find_project(const CatalogSnapshot& snapshot) {
  // A missing record may have a later link of the project, which an addition would fork.
  RETURN_IF_ERROR(snapshot.check_current());
  if (project_name_->empty())
    return make_error(ErrorCode::kInvalidArgument, "--into must start with the name of a project");
  const CatalogIndex& index = snapshot.get_index();
  const auto link = Link::from_text(*project_name_);
  if (link && !project_id_) {
    RETURN_IF_ERROR(index.check_decided(link->to_text()));
    project_id_ = index.find_project_id(link->to_text());
  }
  std::optional<wire::CatalogEntry> project;
  if (project_id_) {
    RETURN_IF_ERROR(index.check_decided(*project_id_));
    project = index.find_project(*project_id_);
  }
  if (!project && link)
    return make_error(ErrorCode::kNotFound, "the link of --into is not in this account's catalog");
  if (!project) {
    ASSIGN_OR_RETURN(project, index.find_name(*project_name_));
  }
  if (!project && is_partial_match(index, *project_name_)) {
    return make_error(ErrorCode::kNotFound, "no upload has the name and ID '{}'; see `larkspur ls`",
                      *project_name_);
  }
  project_id_ = project ? std::optional(index.get_project_id(*project)) : std::nullopt;
  if (!project) project.emplace().set_name(*project_name_);
  return *project;
}

Task<Result<>> UploadDestination::check_project() {
  CO_RETURN_IF_ERROR(co_await open_directory());
  if (project_name_ && !project_id_) {
    // The name may be mistyped, or another computer may have renamed the project.
    job_.log_notice("'{}' is not in the catalog, so it will be a NEW project", *project_name_);
  }
  co_return {};
}

Task<Result<LinkPath>> UploadDestination::add_source(const SavedSource& source) {
  Task<Result<LinkPath>> addition = source.replaced_link ? replace_upload(source)
                                    : project_name_      ? add_to_project(source)
                                                         : add_upload(source);
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await addition);
  listing_id_ = catalog_.get_snapshot().get_index().find_project_id(location.link.to_text());
  if (project_name_) project_id_ = listing_id_;
  co_return location;
}

Task<Result<wire::UploadCharge>> UploadDestination::collect_charge(
    const SavedSource& source) const {
  co_return co_await collect_settled_charge(
      job_, source.log, catalog_.get_snapshot().get_index().get_counted_charges());
}

Amount UploadDestination::add_charge(wire::CatalogEntry& entry,
                                     const wire::UploadCharge& charge) const {
  const CatalogSnapshot snapshot = catalog_.get_snapshot();
  const auto& counted_charges = snapshot.get_index().get_counted_charges();
  const auto counted = counted_charges.find(charge.token());
  const Amount amount =
      Amount{charge.amount()} - (counted == counted_charges.end() ? Amount() : counted->second);
  if (amount <= Amount()) return {};
  entry.set_cost(entry.cost() + amount.value);
  *entry.mutable_charge() = charge;
  return amount;
}

std::optional<wire::CatalogEntry> UploadDestination::reconfirm_upload(
    const wire::CatalogEntry& upload) const {
  return catalog_.get_snapshot().has_unknown_entries() ? std::optional(upload) : std::nullopt;
}

Task<CatalogChange> UploadDestination::compute_upload_entry(const SavedSource& source,
                                                            const wire::UploadCharge& charge,
                                                            const CatalogSnapshot& snapshot) {
  const std::string link = source.link->to_text();
  CO_RETURN_IF_ERROR(snapshot.get_index().check_decided(link));
  std::optional<wire::CatalogEntry> entry = snapshot.get_index().find_link(link);
  if (!check_not_removed(snapshot.get_index(), {*source.link, ""})) entry.reset();
  // An unreadable record may have given the upload another name.
  const bool needs_name =
      !entry || (renames_upload_ && (entry->name() != source.name ||
                                     (entry->link() == link && snapshot.has_unknown_entries())));
  // Such a record may also have forgotten the upload, or removed a part of it.
  if (!needs_name && snapshot.may_be_overridden(link)) CO_RETURN_IF_ERROR(snapshot.check_current());
  if (!needs_name && entry->link() != link) co_return reconfirm_upload(*entry);
  if (!entry || entry->link() != link) {
    entry.emplace().set_link(link);
    entry->set_unix_time_s(to_unix_seconds(job_.get_loop().get_unix_time()));
    entry->set_size(source.size);
    entry->set_chunk_count(source.chunk_count);
    entry->set_source_fingerprint(source.fingerprint);
  }
  if (needs_name) entry->set_name(source.name);
  // Two homes that save one source at the same time may both count a chunk that one has paid for.
  const int64_t max_cost = std::max({source.total_price.value, entry->cost(), charge.amount()});
  if (add_charge(*entry, charge) == Amount() && !needs_name) co_return reconfirm_upload(*entry);
  entry->set_cost(std::min(entry->cost(), max_cost));
  co_return entry;
}

Task<Result<LinkPath>> UploadDestination::add_upload(const SavedSource& source) {
  CO_ASSIGN_OR_RETURN(const wire::UploadCharge charge, co_await collect_charge(source));
  CO_ASSIGN_OR_RETURN(
      const auto equal_link,
      co_await find_equal_upload(job_, catalog_.get_snapshot().get_index(), source));
  if (equal_link) {
    const auto add_cost = [&](wire::CatalogEntry& entry) -> Result<> {
      add_charge(entry, charge);
      return {};
    };
    if (catalog_.get_snapshot().may_be_overridden(equal_link->to_text()))
      CO_RETURN_IF_ERROR(
          co_await catalog_.load_snapshot(job_, {CatalogSource::kLoaded, MissingRecords::kFail}));
    if (charge.amount() > 0 || catalog_.get_snapshot().has_unknown_entries())
      CO_RETURN_IF_ERROR(co_await catalog_.apply_operation(
          job_, make_modification(equal_link->to_text(), add_cost)));
    co_return LinkPath{*equal_link, ""};
  }
  const auto compute_entry = [&](const CatalogSnapshot& snapshot) {
    return compute_upload_entry(source, charge, snapshot);
  };
  CO_RETURN_IF_ERROR(co_await catalog_.apply_operation(
      job_, {.compute_entry = compute_entry, .defers_replication = true}));
  co_return LinkPath{*source.link, ""};
}

Task<Result<LinkPath>> UploadDestination::replace_upload(const SavedSource& source) {
  const std::string old_link = source.replaced_link->to_text();
  CO_ASSIGN_OR_RETURN(const wire::UploadCharge charge, co_await collect_charge(source));
  const auto replace_link = [&](wire::CatalogEntry& entry) -> Result<> {
    if (entry.link() != old_link) {
      return make_error(ErrorCode::kBusy, "another command has just given '{}' a new link",
                        entry.name());
    }
    add_charge(entry, charge);
    // A repeated `put` of the same files has the same new link, and a link has only one entry.
    if (const auto other = catalog_.get_snapshot().get_index().find_link(source.link->to_text());
        other && other->link() != old_link) {
      if (other->name() != entry.name() || other->link() != source.link->to_text()) return {};
      entry.set_cost(entry.cost() + other->cost());
    }
    entry.set_replaced_link(old_link);
    entry.set_link(source.link->to_text());
    // `source` does not count the chunks of the files that already had parity.
    entry.set_chunk_count(std::max(entry.chunk_count(), source.chunk_count));
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await catalog_.apply_operation(job_, make_modification(old_link, replace_link)));
  co_return LinkPath{*source.link, ""};
}

Task<Result<>> UploadDestination::check_omitted_files(const GraftPoint& point,
                                                      const SavedSource& source) {
  if (!source.is_partial) co_return {};
  const std::optional<Entry>& directory = point.get_stored_directory();
  if (directory && compared_directory_) {
    CO_ASSIGN_OR_RETURN(
        const bool has_all_files,
        co_await is_directory_extension(job_.get_reader(), *compared_directory_, *directory));
    if (has_all_files) co_return {};
  }
  co_return make_error(
      ErrorCode::kBusy,
      "another command has just removed, moved or replaced files of '{}'; the same command resumes",
      source.name);
}

Task<Result<LinkPath>> UploadDestination::write_addition(const GraftPoint& point,
                                                         const SavedSource& source,
                                                         const Entry& root, uint64_t& added_size) {
  if (source.is_verified)
    co_return co_await point.label_entry(source.context, root, *source.is_verified);
  if (!is_update()) co_return co_await point.add_entry(source.context, root);
  CO_RETURN_IF_ERROR(co_await check_omitted_files(point, source));
  CO_ASSIGN_OR_RETURN(
      const auto merge,
      co_await point.merge_entries(
          source.context, root,
          {*stored_names_, std::bind_front(is_longer_chain, std::ref(job_.get_reader())),
           rejected_files_}));
  added_size = merge.added_size;
  co_return merge.location;
}

Task<CatalogChange> UploadDestination::compute_project_entry(const SavedSource& source,
                                                             const Entry& root, LinkPath& location,
                                                             const CatalogSnapshot& snapshot) {
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry project, find_project(snapshot));
  if (source.is_verified == false &&
      snapshot.get_index().was_safe_to_erase(source.copy_location.link.to_text(),
                                             source.copy_location.path)) {
    co_return make_error(ErrorCode::kAlreadyExists, "another command has verified it meanwhile");
  }
  CO_ASSIGN_OR_RETURN(GraftPoint point, co_await open_project(job_, project, directory_path_));
  point.set_parity_audit(parity_audit_);
  uint64_t added_size = source.size;
  const auto write_project = [&] { return write_addition(point, source, root, added_size); };
  CO_ASSIGN_OR_RETURN(location, co_await write_project());
  // A link has only one entry, so it must not be that of another project with the same cards. The
  // chunks of such a link are already paid.
  for (int64_t offset = 0;; ++offset) {
    const auto other = snapshot.get_index().find_link(location.link.to_text());
    if (!other || other->link() == project.link()) break;
    point.set_root_time({other->unix_time_s() + offset});
    CO_ASSIGN_OR_RETURN(location, co_await write_project());
  }
  CO_ASSIGN_OR_RETURN(const wire::UploadCharge charge, co_await collect_charge(source));
  const Amount paid_amount = add_charge(project, charge);
  if (location.link.to_text() == project.link()) {
    co_return paid_amount == Amount() ? reconfirm_upload(project) : project;
  }
  project.set_replaced_link(project.link());
  project.set_link(location.link.to_text());
  project.set_unix_time_s(to_unix_seconds(job_.get_loop().get_unix_time()));
  project.set_size(project.size() + added_size);
  project.set_chunk_count(project.chunk_count() + source.chunk_count);
  clear_outdated_verdict(project, location.path);
  co_return project;
}

Task<CatalogChange> UploadDestination::complete_addition(const SavedSource& source,
                                                         const Entry& root, LinkPath& location,
                                                         const CatalogSnapshot& snapshot,
                                                         ProjectVersion version) {
  const CatalogIndex& index = snapshot.get_index();
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry named_project, find_project(snapshot));
  CO_RETURN_IF_ERROR(index.check_decided(version.compute_id()));
  std::optional<wire::CatalogEntry> project = index.find_project(version.compute_id());
  if (project && named_project.link().empty()) {
    job_.log_notice("an earlier run of this command has used the project that is now '{}'",
                    project->name());
    project_id_ = index.get_project_id(*project);
  }
  // Unless an edit followed, the project has the source where a new addition would look for it.
  if (!project || project_id_ != index.get_project_id(*project) || is_update() ||
      source.is_verified || list_edits(index, project->link(), version.link).empty())
    co_return co_await compute_project_entry(source, root, location, snapshot);
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(version.link));
  CO_ASSIGN_OR_RETURN(
      GraftPoint point,
      co_await GraftPoint::open(job_.get_reader(), link, project->name(), directory_path_));
  point.set_parity_audit(parity_audit_);
  CO_ASSIGN_OR_RETURN(location, co_await point.add_entry(source.context, root));
  if (location.link != link || !check_not_removed(index, location))
    co_return co_await compute_project_entry(source, root, location, snapshot);
  job_.log_notice("an earlier run of this command has added '{}' to '{}', which was edited since",
                  source.name, project->name());
  CO_ASSIGN_OR_RETURN(const wire::UploadCharge charge, co_await collect_charge(source));
  co_return add_charge(*project, charge) == Amount() ? reconfirm_upload(*project) : project;
}

OperationId UploadDestination::derive_operation_id(const SavedSource& source) const {
  const std::string fields = fmt::format(
      "{} {} {} {} {} {}{}", source.log.get_token(), source.link ? source.link->to_text() : "",
      source.is_verified ? 1 + *source.is_verified : 0, source.name.size(), source.name,
      *project_name_, directory_path_);
  return static_cast<OperationId>(compute_sha256({"addition", fields}).get_prefix());
}

Task<Result<LinkPath>> UploadDestination::add_to_project(const SavedSource& source) {
  Entry root{.metadata = {.type = EntryType::kDirectory}};
  if (source.link) {
    CO_ASSIGN_OR_RETURN(root, co_await job_.get_reader().open_entry({*source.link, ""}));
  }
  root.metadata.name = source.name;
  parity_audit_ = create_parity_audit(job_, source.root);
  if (parity_audit_ && !is_update() && catalog_.get_snapshot().check_current()) {
    // The audit may read the whole source, so it precedes the lease. The commit reuses its results.
    CO_ASSIGN_OR_RETURN(std::optional<GraftPoint> point, co_await open_directory());
    point->set_parity_audit(parity_audit_);
    CO_RETURN_IF_ERROR(co_await point->find_copy(root));
  }
  LinkPath location;
  const CatalogOperation operation{
      .compute_entry = std::bind_front(&UploadDestination::compute_project_entry, this,
                                       std::cref(source), std::cref(root), std::ref(location)),
      .id = derive_operation_id(source),
      .complete_repetition =
          std::bind_front(&UploadDestination::complete_addition, this, std::cref(source),
                          std::cref(root), std::ref(location)),
      .pays_for_chunks = true,
      .defers_replication = true};
  Result<> result = co_await catalog_.apply_operation(job_, operation);
  // A restore of the ledger during the upload shows only now.
  if (!result && !catalog_.get_snapshot().check_current()) {
    CO_RETURN_IF_ERROR(
        co_await catalog_.load_snapshot(job_, {CatalogSource::kLoaded, MissingRecords::kFail}));
    result = co_await catalog_.apply_operation(job_, operation);
  }
  CO_RETURN_IF_ERROR(result);
  co_return location;
}

}  // namespace larkspur
