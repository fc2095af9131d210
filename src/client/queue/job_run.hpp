#pragma once

#include "client/account_api/account.hpp"
#include "client/queue/drive_monitor.hpp"
#include "client/queue/job_funds.hpp"
#include "client/queue/watch_upload.hpp"

namespace larkspur {

// Runs an operation of a Job, and may add to its progress and its error; see run_with_diagnosis.
using JobDecorator = std::function<Task<Result<>>(Job&, Task<Result<>>)>;

// One attempt at a queued job. It starts at once, and writes only has_other_instance to the store.
class JobRun {
 public:
  enum class Stage {
    kCopying,    // It needs no network yet.
    kPreparing,  // It scans the source.
    kReady,      // It awaits grant_turn.
    kSending,    // It reads the source into the upload.
    kFinishing,  // The last chunks, the catalog and the verdict leave most of the link unused.
    kEnded,
  };

  struct Context {
    Account& account;
    QueueStore& store;
    JobDecorator decorate;
    std::function<void()> on_stage_changed;
  };

  JobRun(const Context& context, QueuedJob record, JobFunds& funds);

  Stage get_stage() const { return stage_; }
  // Returns whether it waits in its stage for a drive that does not answer.
  bool is_stalled() const { return drive_monitor_.get_stall_reason().has_value(); }
  const QueuedJob& get_record() const { return record_; }
  void grant_turn();
  // Ends the run within seconds, with the state QUEUED unless it has saved the source.
  void request_stop();

  // Returns the job's record with the present progress.
  const QueuedJob& update_record();

 private:
  JobOptions make_job_options();
  void set_stage(Stage stage);
  ProgressSnapshot sample_progress();
  Task<> run_attempt();
  Task<Result<Amount>> read_charge();
  Task<Result<>> save_source();
  // Makes `options` accept only the card that the user has queued.
  Task<Result<>> select_card(PutOptions& options);
  Task<> acquire_lease();
  Task<Result<>> check_scanned_card(const SourceOutcome& outcome);
  Task<Result<>> record_copy_start(const SourceSnapshot& source);
  Task<PutOutcome> put_source(PutOptions options);
  Task<Result<>> save_card(PutOptions options);
  Task<Result<>> save_watched_files(PutOptions options);
  // Adds to the failure of `outcome` what the user can do.
  Task<Result<>> explain_outcome(const PutOutcome& outcome);
  Task<std::shared_ptr<void>> acquire_turn();
  // These two keep the record current while put_sources runs.
  Task<> monitor_copies();
  Task<> monitor_network();
  Task<> examine_copies();
  void record_copies(const SourceOutcome& outcome);
  void record_copy_failure(int index, const std::string& reason);
  void record_outcome(const SourceOutcome& outcome);
  void record_verification(const SourceOutcome& outcome);
  QueuedJob::State classify_failure(ErrorCode code);

  const Context& context_;
  QueuedJob record_;
  google::protobuf::RepeatedPtrField<std::string> earlier_warnings_;
  Amount earlier_paid_amount_{record_.paid_amount()};
  JobFunds& funds_;
  std::shared_ptr<CopiedSource> copied_source_;
  std::optional<Error> outage_;  // Is set while the upload stands still for it.
  TimePoint turn_time_{};
  std::string lease_id_;
  Stage stage_ = Stage::kPreparing;
  bool is_device_absent_ = false;
  Result<Account*> account_ = context_.account.open_team(record_.options().team());
  std::unique_ptr<Job> job_ = account_.value_or(&context_.account)->create_job(make_job_options());
  DriveMonitor drive_monitor_{*job_, record_};
  Progress sent_progress_{job_->get_loop()};
  uint64_t sent_size_ = context_.account.get_sent_bytes();  // At the last sample.
  Condition turn_granted_{job_->get_loop()};
  TaskScope tasks_{job_->get_loop()};
};

}  // namespace larkspur
