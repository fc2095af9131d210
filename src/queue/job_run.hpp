#pragma once

#include "queue/queue_store.hpp"
#include "sdk/account.hpp"
#include "upload/job_charges.hpp"

namespace larkspur {

// Runs an operation of a Job, and may add to its progress and its error; see run_with_diagnosis.
using JobDecorator = std::function<Task<Result<>>(Job&, Task<Result<>>)>;

// One attempt at a queued job. It starts at once, and writes nothing about the job to the store.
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

  // The run ends at once if the balance still equals `insufficient_balance`.
  JobRun(const Context& context, QueuedJob record, std::optional<Amount> insufficient_balance);

  Stage get_stage() const { return stage_; }
  const QueuedJob& get_record() const { return record_; }
  void grant_turn();
  // Ends the run within seconds, with the state QUEUED unless it has saved the source.
  void request_stop();

  // Returns the job's record with the present progress.
  const QueuedJob& update_record();
  // Is set if the run has ended for lack of funds.
  std::optional<Amount> get_insufficient_balance() const { return insufficient_balance_; }

 private:
  JobOptions make_job_options();
  void set_stage(Stage stage);
  Task<> run_attempt();
  Task<Result<JobCharge>> read_charge();
  Task<Result<>> settle_payments();
  Task<Result<>> save_source();
  Task<Result<>> check_balance();
  // These two make `options` accept only what the user or a watch has queued.
  Task<Result<>> select_card(PutOptions& options);
  Task<Result<>> select_files(PutOptions& options);
  // Removes the files from the job whose paths have other content now.
  Task<Result<>> release_replaced_files();
  Task<std::shared_ptr<void>> acquire_turn();
  void record_copies(const SourceOutcome& outcome);
  void record_outcome(const SourceOutcome& outcome);
  QueuedJob::State classify_failure(ErrorCode code);

  const Context& context_;
  QueuedJob record_;
  google::protobuf::RepeatedPtrField<std::string> earlier_warnings_;
  Amount earlier_paid_amount_{record_.paid_amount()};
  std::optional<Amount> insufficient_balance_;
  std::vector<WatchedFile> watched_files_;
  Stage stage_ = Stage::kPreparing;
  bool is_device_absent_ = false;
  Result<Account*> account_ = context_.account.open_team(record_.options().team());
  std::unique_ptr<Job> job_ = account_.value_or(&context_.account)->create_job(make_job_options());
  Condition turn_granted_{job_->get_loop()};
  TaskScope tasks_{job_->get_loop()};
};

}  // namespace larkspur
