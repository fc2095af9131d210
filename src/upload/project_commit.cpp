#include "upload/project_commit.hpp"

#include "catalog/edit_history.hpp"
#include "wire/s3.pb.h"

namespace larkspur {
namespace {

class Committer {
 public:
  Committer(Job& job, Catalog& catalog, ArchiveReader& reader, ProjectCommit commit)
      : job_(job), catalog_(catalog), reader_(reader), commit_(std::move(commit)) {}

  Task<Result<EditOutcome>> run_commit() {
    CO_RETURN_IF_ERROR(co_await catalog_.wait_until_current(job_));
    CO_RETURN_IF_ERROR(
        co_await catalog_.apply_paid_change(job_, [this] { return compute_entry(); }));
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(outcome_.project.link()));
    CO_RETURN_IF_ERROR(co_await catalog_.replicate_link(job_, link));
    std::vector<Task<Result<>>> completions;
    for (const auto& upload : list_uploads())
      completions.push_back(upload->get_log().finish_upload());
    for (const Result<>& result : co_await gather(job_.get_loop(), std::move(completions)))
      CO_RETURN_IF_ERROR(result);
    if (sink_) outcome_.paid_amount = sink_->get_summary().paid_amount;
    co_return outcome_;
  }

 private:
  std::vector<std::shared_ptr<StreamSink>> list_uploads() const {
    std::vector<std::shared_ptr<StreamSink>> uploads = file_uploads_;
    if (sink_) uploads.push_back(sink_);
    return uploads;
  }

  Result<wire::CatalogEntry> find_project() const {
    RETURN_IF_ERROR(catalog_.check_current());
    const CatalogIndex& index = catalog_.get_index();
    if (commit_.project.link().empty()) {
      ASSIGN_OR_RETURN(const auto existing, index.find_name(commit_.project.name()));
      return existing.value_or(commit_.project);
    }
    RETURN_IF_ERROR(index.check_decided(commit_.project.link()));
    if (auto project = index.find_link(commit_.project.link())) return *std::move(project);
    return make_error(ErrorCode::kNotFound, "'{}' is no longer in the catalog",
                      commit_.project.name());
  }

  // A link has only one catalog entry, so each root differs from all earlier ones.
  Task<Result<EditedEntry>> open_root(const wire::CatalogEntry& project) {
    EditedEntry root = EditedEntry::make_directory(project.name());
    std::string predecessor = project.link();
    if (predecessor.empty()) {
      predecessor = std::to_string(catalog_.get_index().get_last_revision());
    } else {
      CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.link()));
      CO_ASSIGN_OR_RETURN(Entry stored, co_await reader_.open_entry({link, ""}));
      root = EditedEntry::from_stored(std::move(stored));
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

  Task<Result<>> add_costs(wire::CatalogEntry& project) const {
    const auto& counted_charges = catalog_.get_index().get_counted_charges();
    for (const auto& upload : list_uploads()) {
      CO_ASSIGN_OR_RETURN(const wire::UploadCharge charge,
                          co_await upload->get_log().collect_charge(counted_charges));
      const auto counted = counted_charges.find(charge.token());
      project.set_cost(project.cost() + charge.amount() -
                       (counted == counted_charges.end() ? 0 : counted->second.value));
      project.set_chunk_count(project.chunk_count() + upload->get_summary().chunk_count);
      *project.add_further_charges() = charge;
    }
    co_return {};
  }

  Task<Catalog::Change> compute_entry() {
    // The previous attempt has succeeded if only the ledger's answer was lost.
    if (sink_ && catalog_.get_index().find_entry(outcome_.project.link())) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(wire::CatalogEntry project, find_project());
    outcome_ = {project};
    file_uploads_.clear();
    CO_ASSIGN_OR_RETURN(EditedEntry root, co_await open_root(project));
    TreeEditor editor(reader_, std::move(root));
    CO_ASSIGN_OR_RETURN(const auto change, co_await commit_.change_tree(project, editor));
    if (!change) co_return std::nullopt;
    CO_RETURN_IF_ERROR(check_change_role(job_.get_session(), change->edit.has_value()));
    file_uploads_ = change->uploads;
    if (!sink_) {
      CO_ASSIGN_OR_RETURN(
          sink_, co_await StreamSink::open(job_, project.name(),
                                           change->path.empty() ? project.name() : change->path,
                                           commit_.on_saved, StreamSink::Purpose::kCommit));
    }
    CO_ASSIGN_OR_RETURN(const Link link, co_await editor.write_tree(sink_->make_write_context()));
    project.set_replaced_link(project.link());
    project.set_link(link.to_text());
    project.set_unix_time_s(to_unix_seconds(job_.get_loop().get_unix_time()));
    project.set_size(editor.get_root().compute_size());
    CO_RETURN_IF_ERROR(co_await add_costs(project));
    clear_outdated_verdict(project, change->path);
    if (change->edit) {
      *project.mutable_edit() = *change->edit;
      project.mutable_edit()->set_upload_id(compute_upload_id(project));
      // The damaged file may now have another path, and a check of an absent path could never
      // replace the verdict.
      if (project.has_verdict() && is_within_path(project.verdict().path(), change->path))
        project.mutable_verdict()->clear_path();
    }
    outcome_ = {project, change->edit};
    co_return project;
  }

  Job& job_;
  Catalog& catalog_;
  ArchiveReader& reader_;
  ProjectCommit commit_;
  std::shared_ptr<StreamSink> sink_;
  std::vector<std::shared_ptr<StreamSink>> file_uploads_;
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
