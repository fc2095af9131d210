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
    CO_RETURN_IF_ERROR(co_await catalog_.wait_until_current(job_));
    if (!commit_.command.empty()) {
      CO_ASSIGN_OR_RETURN(unreported_edits_, co_await list_unreported_edits(job_.get_state()));
    }
    CO_RETURN_IF_ERROR(
        co_await catalog_.apply_paid_change(job_, [this] { return compute_entry(); }));
    if (Result<> result = co_await complete_commit(); !result) {
      result.error().message.insert(
          0, "the ledger has the change, and the same command completes it: ");
      co_return std::unexpected(result.error());
    }
    if (sink_) outcome_.paid_amount = sink_->get_summary().paid_amount;
    co_return outcome_;
  }

 private:
  Task<Result<>> complete_commit() {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(outcome_.project.link()));
    CO_RETURN_IF_ERROR(co_await catalog_.replicate_link(job_, link));
    std::vector<Task<Result<>>> completions;
    for (const auto& upload : list_uploads())
      completions.push_back(upload->get_log().finish_upload());
    for (const Result<>& result : co_await gather(job_.get_loop(), std::move(completions)))
      CO_RETURN_IF_ERROR(result);
    if (commit_.command.empty()) co_return {};
    std::vector<std::string> links = written_links_;
    for (const auto& [edit_link, command] : unreported_edits_) {
      if (is_same_project(edit_link, outcome_.project.link())) links.push_back(edit_link);
    }
    co_return co_await remove_unreported_edits(job_.get_state(), std::move(links));
  }

  bool is_same_project(const std::string& left_link, const std::string& right_link) const {
    const auto left = catalog_.get_index().find_link(left_link);
    const auto right = catalog_.get_index().find_link(right_link);
    return left && right && left->link() == right->link();
  }

  // Returns the entry that an earlier run of the command has appended to `project`, or null.
  const wire::CatalogEntry* find_unreported_entry(const wire::CatalogEntry& project) const {
    for (const auto& [link, command] : unreported_edits_) {
      if (command == commit_.command && is_same_project(link, project.link()))
        return catalog_.get_index().find_replacement(link, std::numeric_limits<uint64_t>::max());
    }
    return nullptr;
  }

  // If the command applies to a later change of `project`, its user may mean either. It then fails
  // once.
  Task<Result<>> check_repetition(const wire::CatalogEntry& earlier,
                                  const wire::CatalogEntry& project) {
    if (project.link() == earlier.link()) co_return {};
    if (earlier.edit().is_undo()) {
      if (list_edits(catalog_.get_index(), project.link(), earlier.link()).empty()) co_return {};
    } else {
      CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(project.link()));
      const Result<Entry> entry = co_await reader_.open_entry({link, earlier.edit().path()});
      if (!entry && entry.error().code == ErrorCode::kNotFound) co_return {};
      CO_RETURN_IF_ERROR(entry);
    }
    CO_RETURN_IF_ERROR(co_await remove_unreported_edits(job_.get_state(), {earlier.link()}));
    co_return make_error(ErrorCode::kAlreadyExists,
                         "an earlier run of this command has taken effect, and '{}' has changed "
                         "since; this run has changed nothing, and another one edits the present "
                         "version",
                         project.name());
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
  Task<Catalog::Change> compute_cost_entry() {
    std::optional<wire::CatalogEntry> project =
        catalog_.get_index().find_link(outcome_.project.link());
    if (!project) co_return std::nullopt;
    const int64_t cost = project->cost();
    CO_RETURN_IF_ERROR(co_await add_costs(*project));
    // A lost record that returns must not remove what this commit has found.
    co_return project->cost() > cost || catalog_.has_unknown_entries() ? project : std::nullopt;
  }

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
    if (auto project = index.find_continuation(commit_.project.link(), commit_.project.revision()))
      return *std::move(project);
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
      // Another upload may have had the link, and the same edit.
      if (const size_t count = catalog_.get_index().count_replacements(project.link()); count > 0)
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

  Task<Result<>> add_costs(wire::CatalogEntry& project) const {
    const auto& counted_charges = catalog_.get_index().get_counted_charges();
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

  Task<Catalog::Change> compute_entry() {
    // The previous attempt has succeeded if only the ledger's answer was lost.
    // Another computer's equal change has the same link, but not this token.
    if (charge_token_ && catalog_.get_index().find_charged_version(*charge_token_))
      co_return co_await compute_cost_entry();
    CO_ASSIGN_OR_RETURN(wire::CatalogEntry project, find_project());
    if (const wire::CatalogEntry* const earlier = find_unreported_entry(project)) {
      const wire::CatalogEntry entry = *earlier;
      CO_RETURN_IF_ERROR(co_await check_repetition(entry, project));
      job_.log_notice(
          "an earlier run of this command has made the change, so it is not made again");
      outcome_ = {project, entry.edit()};
      CO_RETURN_IF_ERROR(co_await open_sink(project.name(), {"", outcome_.edit}));
      co_return co_await compute_cost_entry();
    }
    outcome_ = {project};
    file_uploads_.clear();
    CO_ASSIGN_OR_RETURN(EditedEntry root, co_await open_root(project));
    TreeEditor editor(reader_, std::move(root));
    CO_ASSIGN_OR_RETURN(const auto change, co_await commit_.change_tree(project, editor));
    if (!change) co_return co_await compute_cost_entry();
    CO_RETURN_IF_ERROR(check_change_role(job_.get_session(), change->edit.has_value()));
    file_uploads_ = change->uploads;
    CO_RETURN_IF_ERROR(co_await open_sink(project.name(), *change));
    CO_ASSIGN_OR_RETURN(const Link link, co_await editor.write_tree(sink_->make_write_context()));
    project.set_replaced_link(project.link());
    project.set_link(link.to_text());
    project.set_unix_time_s(to_unix_seconds(job_.get_loop().get_unix_time()));
    project.set_size(editor.get_root().compute_size());
    CO_RETURN_IF_ERROR(co_await add_costs(project));
    for (const auto& upload : list_uploads())
      project.set_chunk_count(project.chunk_count() + upload->get_summary().chunk_count);
    clear_outdated_verdict(project, change->path);
    if (change->edit) {
      *project.mutable_edit() = *change->edit;
      project.mutable_edit()->set_upload_id(compute_upload_id(project));
    }
    outcome_ = {project, change->edit};
    written_links_.push_back(project.link());
    charge_token_ = project.further_charges().rbegin()->token();
    if (!commit_.command.empty()) {
      CO_RETURN_IF_ERROR(
          co_await add_unreported_edit(job_.get_state(), project.link(), commit_.command));
    }
    co_return project;
  }

  Job& job_;
  Catalog& catalog_;
  ArchiveReader& reader_;
  ProjectCommit commit_;
  std::shared_ptr<StreamSink> sink_;
  std::vector<std::shared_ptr<StreamSink>> file_uploads_;
  std::map<std::string, std::string> unreported_edits_;
  std::vector<std::string> written_links_;  // One for each attempt.
  std::optional<int64_t> charge_token_;     // Of `sink_`.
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
