#pragma once

#include "client/account_api/download.hpp"
#include "client/account_api/key_rotation.hpp"
#include "client/account_api/listing.hpp"
#include "client/account_api/put.hpp"
#include "client/account_api/repair.hpp"
#include "client/account_api/setup.hpp"
#include "client/account_api/verification.hpp"
#include "client/network_session/job.hpp"
#include "client/source_upload/edit_outcome.hpp"

namespace larkspur {

using JobBudgets = std::map<std::string, std::weak_ptr<const Budget>>;  // By charge key.

// The entry point of the client library: one home, and its connections to the network. See
// docs/design/client-library.md.
//
//   const auto account = Account::open(environment, transports, {.home = path}).value();
//   const auto job = account->create_job({.max_total = limit});
//   const PutOutcome outcome = co_await account->put_sources(*job, {.paths = {"/media/CARD_A"}});
//
// Each operation takes a Job of this Account, and those of different jobs may run concurrently. An
// `upload` is a link, a gateway's URL or a name in the catalog, optionally followed by "/PATH".
class Account {
 public:
  // Blocks on the files of the home. `transports` must outlive the result.
  static Result<std::unique_ptr<Account>> open(Environment environment,
                                               TransportFactory& transports, AccountOptions options,
                                               Access access = Access::kAccount);

  std::unique_ptr<Job> create_job(JobOptions options = {});
  // See Client::report_saved_chunks. It takes at most seconds.
  Task<> report_saved_chunks();
  // Completes the writes to the home. No Job may exist any more. Without this call, destroying the
  // Account is as safe as a crash.
  Task<> close();

  const NetworkConfig& get_network() const { return session_->get_network(); }
  Task<> refresh_network() { return session_->refresh_network(); }
  // Includes the teams of open_team.
  uint64_t get_sent_bytes() const;
  uint64_t get_received_bytes() const { return session_->get_received_bytes(); }
  // Returns whether another program has given the home a new secret since `open`, which must then
  // be repeated. A pending secret counts, because the ledger adopts it before the home does.
  bool is_secret_outdated() const;
  bool has_pending_secret() const { return session_->has_pending_secret(); }
  // Adds to Job::classify_outage that a refusal of an outdated secret is temporary.
  Task<Result<>> classify_failure(Job& job, Result<> result) const;

  // With Access::kReader, these accept only links.
  Task<Result<LinkPath>> resolve_location(Job& job, std::string upload);
  // Job::get_reader reads the result.
  Task<Result<Entry>> open_location(Job& job, std::string upload);
  Task<Result<Download>> download_tree(Job& job, std::string upload, DownloadOptions options);
  Task<Result<LinkVerification>> verify_upload(Job& job, std::string upload,
                                               ProbeOptions options = {},
                                               ProbeObserver observer = {});
  // Rebuilds missing chunks, and stores them again at no cost. A listed upload without parity gets
  // it, and with it a new link.
  Task<UploadRepair> repair_upload(Job& job, std::string upload);

  // All further methods require Access::kAccount.
  AccountId get_id() const { return session_->get_secrets().secret.derive_account_id(); }
  const Home& get_home() const { return session_->get_home(); }
  Catalog& get_catalog();
  // Returns the Account of one of the home's teams, which is closed and destroyed with this one. An
  // empty `team` gives this one. Blocks.
  Result<Account*> open_team(const std::string& team);
  // The same for the home's own account, which is this one unless AccountOptions::team is set.
  Result<Account*> open_own_account();

  // Saves the sources one after another. The failure of one does not stop the others.
  Task<PutOutcome> put_sources(Job& job, PutOptions options);
  Task<Result<EraseReport>> verify_source(Job& job, std::string upload, EraseCheckOptions options,
                                          ProbeObserver observer = {});
  Task<Result<CatalogVerification>> verify_all_uploads(Job& job, ProbeOptions options = {},
                                                       UploadObserver<TreeProbe> observer = {});
  // For `accepts_lost_records`, see Catalog::accept_lost_records.
  Task<CatalogRepair> repair_all_uploads(Job& job, bool accepts_lost_records,
                                         UploadObserver<UploadRepair> observer = {});

  Task<Result<UploadListing>> list_uploads(Job& job, UploadState state = UploadState::kListed);
  // Finds the files whose names match the glob `pattern` in any letter case. The home keeps the
  // file list of each link, so only the manifests of new uploads are fetched.
  Task<Result<FileSearch>> find_files(Job& job, std::string pattern);
  // Returns the entry before the change.
  Task<Result<wire::CatalogEntry>> rename_upload(Job& job, std::string upload,
                                                 std::string new_name);
  // The same, or nullopt if `upload` was the source of an unfinished upload.
  Task<Result<std::optional<wire::CatalogEntry>>> forget_upload(Job& job, std::string upload);

  // It pays only for the changed directories. Earlier links stay as they are. The next three are
  // its kinds, without an operation key.
  Task<Result<EditOutcome>> edit_project(Job& job, ProjectEdit edit);
  // If `destination` is a directory or ends with a slash, `source` moves into it. Nothing is
  // replaced.
  Task<Result<EditOutcome>> move_entry(Job& job, std::string source, std::string destination);
  Task<Result<EditOutcome>> remove_entry(Job& job, std::string location);
  // Reverts the project's latest move or removal, and keeps what was added since.
  Task<Result<EditOutcome>> undo_edit(Job& job, std::string upload);

  static Task<Result<wire::OpenAccountResponse>> fetch_balance(Job& job);
  // Returns the next entries after `after_id`, which are none at the end. A running upload's
  // entry still grows, so a later listing starts again from 0.
  static Task<Result<wire::ListHistoryResponse>> fetch_history(Job& job, uint64_t after_id = 0);
  // Passes the home's receipts to `on_batch`, at least once. Fails if those of a chunk are absent.
  Task<Result<>> read_receipts(Job& job, std::string upload,
                               std::function<void(std::span<const ChunkEvidence>)> on_batch);

  // After these two, the home may have another secret, and the Account must be opened again.
  //
  // Follows initialize_home. Only a recovery waits for a ledger that is catching up.
  Task<SetupOutcome> complete_setup(Job& job, std::optional<RecoveryKit> recovered);
  // Replaces the home's secret, at the ledger and in the recovery kit. The ledger learns of the new
  // secret only once a kit with it is durable in `kit_copy`, a file or directory outside the home.
  Task<Result<KeyRotation>> rotate_key(Job& job, std::filesystem::path kit_copy);

 private:
  Account(TransportFactory& transports, AccountOptions options,
          std::unique_ptr<WorkCountingLoop> loop, std::unique_ptr<Session> session);

  Result<Account*> open_other_account(const AccountId& id, std::string team);
  // Runs `operation` on a second Account, with the secret that the home has now.
  Task<Result<>> run_with_current_secret(Job& job,
                                         std::function<Task<Result<>>(Account&, Job&)> operation);
  // complete_setup for a home with several secrets.
  Task<Result<>> select_secret(Job& job, std::optional<RecoveryKit> recovered,
                               SetupOutcome& outcome);

  TransportFactory& transports_;
  AccountOptions options_;
  std::unique_ptr<WorkCountingLoop> loop_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<Catalog> catalog_;  // Null with Access::kReader.
  std::shared_ptr<JobBudgets> job_budgets_;
  bool has_changed_secret_ = false;
  std::map<AccountId, std::unique_ptr<Account>> teams_;
};

}  // namespace larkspur
