#include "client/source_upload/project_commit.hpp"

#include "client/catalog/edit_history.hpp"
#include "client/source_upload/unreported_edits.hpp"
#include "wire/s3.pb.h"

namespace larkspur {
namespace {

class Committer {
 public:
  Committer(Job& job, Catalog& catalog, ArchiveReader& reader, ProjectCommit commit)
      : job_(job), catalog_(catalog), reader_(reader), commit_(std::move(commit)) {}

  Task<Result<EditOutcome>> run_commit() {
    CO_RETURN_IF_ERROR(
        co_await catalog_.load_snapshot(job_, {CatalogSource::kLoaded, MissingRecords::kFail}));
    CatalogOperation operation{
        .compute_entry = std::bind_front(&Committer::compute_entry, this),
        .complete_repetition = std::bind_front(&Committer::complete_repetition, this),
        .pays_for_chunks = true,
        .defers_replication = true};
    if (!commit_.command.empty()) {
      CO_ASSIGN_OR_RETURN(operation.id, co_await choose_edit_id(catalog_.get_snapshot()));
    }
    CO_RETURN_IF_ERROR(co_await catalog_.apply_operation(job_, std::move(operation)));
    if (Result<> result = co_await complete_commit(); !result) {
      result.error().message.insert(
          0, "the ledger has the change, and the same command completes it: ");
      co_return std::unexpected(result.error());
    }
    if (sink_) outcome_.paid_amount = sink_->get_summary().paid_amount;
    co_return outcome_;
  }

 private:
  Task<Result<OperationId>> choose_edit_id(CatalogSnapshot snapshot) {
    const CatalogIndex& index = snapshot.get_index();
    const ProjectId& project_id = std::get<ProjectId>(commit_.project);
    CO_ASSIGN_OR_RETURN(earlier_edits_, co_await list_unreported_edits(job_.get_state(), index));
    std::erase_if(earlier_edits_, [&](const UnreportedEdit& edit) {
      return !edit.project_id || !index.is_same_project(*edit.project_id, project_id);
    });
    if (!commit_.operation_key.empty()) {
      // The other members of a team cannot compute it, and so cannot use it first.
      const CipherKey key =
          derive_key(job_.get_session().get_own_secrets().secret.key, "operation");
      co_return static_cast<OperationId>(
          derive_key(derive_key(key, commit_.operation_key), commit_.command).get_prefix());
    }
    const auto earlier =
        std::ranges::find(earlier_edits_, commit_.command, &UnreportedEdit::command);
    own_edit_ = earlier != earlier_edits_.end()
                    ? *earlier
                    : make_unreported_edit(static_cast<OperationId>(job_.get_random()()),
                                           project_id, commit_.command);
    co_return own_edit_->id;
  }

  Task<Result<>> complete_commit() {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(outcome_.project.link()));
    CO_RETURN_IF_ERROR(co_await catalog_.replicate_link(job_, link));
    std::vector<Task<Result<>>> completions;
    for (const auto& upload : list_uploads())
      completions.push_back(upload->get_log().finish_upload());
    for (const Result<>& result : co_await gather(job_.get_loop(), std::move(completions)))
      CO_RETURN_IF_ERROR(result);
    if (own_edit_) earlier_edits_.push_back(*own_edit_);
    if (earlier_edits_.empty()) co_return {};
    co_return co_await remove_unreported_edits(job_.get_state(), earlier_edits_);
  }

  // Without an operation key, a command that also applies to a later change of `project` may mean
  // either. It then fails once.
  Task<Result<>> check_unambiguous(const CatalogIndex& index, const wire::CatalogEntry& earlier,
                                   const wire::CatalogEntry& project) {
    if (!own_edit_ || project.link() == earlier.link()) co_return {};
    if (earlier.edit().is_undo()) {
      if (list_edits(index, project.link(), earlier.link()).empty()) co_return {};
    } else {
      CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.link()));
      const Result<Entry> entry = co_await reader_.open_entry({link, earlier.edit().path()});
      if (!entry && entry.error().code == ErrorCode::kNotFound) co_return {};
      CO_RETURN_IF_ERROR(entry);
    }
    CO_RETURN_IF_ERROR(co_await remove_unreported_edits(job_.get_state(), {*own_edit_}));
    co_return make_error(ErrorCode::kAlreadyExists,
                         "an earlier run of this command has taken effect, and '{}' has changed "
                         "since; this run has changed nothing, and another one edits the present "
                         "version",
                         project.name());
  }

  Task<CatalogChange> complete_repetition(const CatalogSnapshot& snapshot, ProjectVersion version) {
    // Only the ledger's answer to an attempt of this run was lost.
    if (version.link == outcome_.project.link()) co_return co_await compute_cost_entry(snapshot);
    const CatalogIndex& index = snapshot.get_index();
    CO_ASSIGN_OR_RETURN(const wire::CatalogEntry project, find_project(snapshot));
    const wire::CatalogEntry* const earlier =
        index.find_replacement(version.link, version.revision + 1);
    if (earlier == nullptr ||
        !index.is_same_project(version.compute_id(), index.get_project_id(project))) {
      if (own_edit_)
        CO_RETURN_IF_ERROR(co_await remove_unreported_edits(job_.get_state(), {*own_edit_}));
      co_return make_error(ErrorCode::kAlreadyExists,
                           "this operation has changed another upload than '{}', so this run has "
                           "changed nothing",
                           project.name());
    }
    CO_RETURN_IF_ERROR(co_await check_unambiguous(index, *earlier, project));
    job_.log_notice("an earlier run of this command has made the change, so it is not made again");
    outcome_ = {project, earlier->edit()};
    CO_RETURN_IF_ERROR(co_await open_sink(project.name(), {"", outcome_.edit}));
    co_return co_await compute_cost_entry(snapshot);
  }

  Task<Result<>> open_sink(const std::string& project_name, const TreeChange& change) {
    if (sink_) co_return {};
    const std::string path = change.path.empty() ? project_name : change.path;
    CO_ASSIGN_OR_RETURN(
        sink_, co_await StreamSink::open(job_, project_name, change.edit ? "(edit) " + path : path,
                                         commit_.on_saved, StreamSink::Purpose::kCommit));
    co_return {};
  }

  // For a commit that needs no further link. An attempt that has lost a conflict may have paid.
  Task<CatalogChange> compute_cost_entry(const CatalogSnapshot& snapshot) {
    std::optional<wire::CatalogEntry> project =
        snapshot.get_index().find_link(outcome_.project.link());
    if (!project) co_return std::nullopt;
    const int64_t cost = project->cost();
    CO_RETURN_IF_ERROR(co_await add_costs(snapshot.get_index(), *project));
    // A lost record that returns must not remove what this commit has found.
    co_return project->cost() > cost || snapshot.has_unknown_entries() ? project : std::nullopt;
  }

  std::vector<std::shared_ptr<StreamSink>> list_uploads() const {
    std::vector<std::shared_ptr<StreamSink>> uploads = file_uploads_;
    if (sink_) uploads.push_back(sink_);
    return uploads;
  }

  Result<wire::CatalogEntry> find_project(const CatalogSnapshot& snapshot) const {
    RETURN_IF_ERROR(snapshot.check_current());
    const CatalogIndex& index = snapshot.get_index();
    if (const auto* const name = std::get_if<std::string>(&commit_.project)) {
      ASSIGN_OR_RETURN(auto project, index.find_name(*name));
      if (!project) project.emplace().set_name(*name);
      return *std::move(project);
    }
    const ProjectId& id = std::get<ProjectId>(commit_.project);
    RETURN_IF_ERROR(index.check_decided(id));
    if (auto project = index.find_project(id)) return *std::move(project);
    return make_error(ErrorCode::kNotFound, "'{}' is no longer in the catalog",
                      index.find_last_entry(id).value_or(wire::CatalogEntry()).name());
  }

  // A link has only one catalog entry, so each root differs from all earlier ones.
  Task<Result<EditedEntry>> open_root(const CatalogIndex& index,
                                      const wire::CatalogEntry& project) {
    EditedEntry root = EditedEntry::make_directory(project.name());
    std::string predecessor = project.link();
    if (predecessor.empty()) {
      predecessor = std::to_string(index.get_last_revision());
    } else {
      CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.link()));
      CO_ASSIGN_OR_RETURN(Entry stored, co_await reader_.open_entry({link, ""}));
      root = EditedEntry::from_stored(std::move(stored));
      // Another upload may have had the link, and the same edit.
      if (const size_t count = index.count_replacements(project.link()); count > 0)
        predecessor += fmt::format(" {}", count);
    }
    if (!root.is_directory()) {
      co_return make_error(ErrorCode::kInvalidArgument, "'{}' is a single file, not a project",
                           project.name());
    }
    wire::EntryAttributes attributes;
    attributes.set_predecessor_digest(compute_sha256({"predecessor", predecessor}).to_bytes());
    root.entry.metadata.attributes = attributes.SerializeAsString();
    co_return root;
  }

  Task<Result<>> add_costs(const CatalogIndex& index, wire::CatalogEntry& project) const {
    const auto& counted_charges = index.get_counted_charges();
    for (const auto& upload : list_uploads()) {
      CO_ASSIGN_OR_RETURN(
          const wire::UploadCharge charge,
          co_await collect_settled_charge(job_, upload->get_log(), counted_charges));
      const auto counted = counted_charges.find(charge.token());
      project.set_cost(project.cost() + charge.amount() -
                       (counted == counted_charges.end() ? 0 : counted->second.value));
      *project.add_further_charges() = charge;
    }
    co_return {};
  }

  Task<CatalogChange> compute_entry(const CatalogSnapshot& snapshot) {
    const CatalogIndex& index = snapshot.get_index();
    CO_ASSIGN_OR_RETURN(wire::CatalogEntry project, find_project(snapshot));
    outcome_ = {project};
    file_uploads_.clear();
    CO_ASSIGN_OR_RETURN(EditedEntry root, co_await open_root(index, project));
    TreeEditor editor(reader_, std::move(root));
    CO_ASSIGN_OR_RETURN(const auto change, co_await commit_.change_tree({index, project, editor}));
    if (!change) co_return co_await compute_cost_entry(snapshot);
    CO_RETURN_IF_ERROR(check_change_role(job_.get_session(), change->edit.has_value()));
    file_uploads_ = change->uploads;
    CO_RETURN_IF_ERROR(co_await open_sink(project.name(), *change));
    CO_ASSIGN_OR_RETURN(const Link link, co_await editor.write_tree(sink_->make_write_context()));
    project.set_replaced_link(project.link());
    project.set_link(link.to_text());
    project.set_unix_time_s(to_unix_seconds(job_.get_loop().get_unix_time()));
    project.set_size(editor.get_root().compute_size());
    CO_RETURN_IF_ERROR(co_await add_costs(index, project));
    for (const auto& upload : list_uploads())
      project.set_chunk_count(project.chunk_count() + upload->get_summary().chunk_count);
    clear_outdated_verdict(project, change->path);
    if (change->edit) {
      *project.mutable_edit() = *change->edit;
      project.mutable_edit()->set_upload_id(compute_upload_id(project));
    }
    outcome_ = {project, change->edit};
    if (own_edit_) CO_RETURN_IF_ERROR(co_await add_unreported_edit(job_.get_state(), *own_edit_));
    co_return project;
  }

  Job& job_;
  Catalog& catalog_;
  ArchiveReader& reader_;
  ProjectCommit commit_;
  std::shared_ptr<StreamSink> sink_;
  std::vector<std::shared_ptr<StreamSink>> file_uploads_;
  std::vector<UnreportedEdit> earlier_edits_;  // Of the same project.
  std::optional<UnreportedEdit> own_edit_;
  EditOutcome outcome_;
};

}  // namespace

Result<> check_change_role(const Session& session, bool is_edit) {
  return is_edit
             ? session.check_role(wire::TEAM_ROLE_OWNER, "moving, replacing or removing an entry")
             : session.check_role(wire::TEAM_ROLE_WRITER, "adding an entry");
}

Task<Result<EditOutcome>> commit_project(Job& job, Catalog& catalog, ArchiveReader& reader,
                                         ProjectCommit commit) {
  Committer committer(job, catalog, reader, std::move(commit));
  co_return co_await committer.run_commit();
}

}  // namespace larkspur
