#pragma once

#include "client/archive/link.hpp"
#include "client/catalog/catalog_index.hpp"
#include "client/catalog/catalog_log.hpp"
#include "client/catalog/team_validator.hpp"

namespace larkspur {

// How far a listing can be trusted.
struct CatalogStatus {
  bool is_synchronized = false;
  size_t unreadable_count = 0;
  Result<> completeness;  // Fails if the listing may lack an upload.
};

// Returns the ledger's time at an entry with `revision`, or an earlier one for a client of 0.3.0.
int64_t get_revision_unix_time(const Session& session, uint64_t revision);

// The list of an account's finished uploads, which all its jobs share. The calls that return a Task
// take turns, so a callback of one must not make another.
class Catalog {
 public:
  // The entry to write, or nullopt if the catalog needs no change.
  using Change = Result<std::optional<wire::CatalogEntry>>;
  using ExchangeObserver = std::function<void(const Result<>&)>;
  using Modifier = std::function<Result<>(wire::CatalogEntry&)>;

  // It is empty until one of the next four calls has succeeded, which all others require.
  Catalog(EventLoop& loop, const RecoveryKit& secrets);

  // Both also store on the nodes the records that an interrupted command or an earlier release did
  // not. Fails unless the ledger answers.
  Task<Result<>> synchronize(Job& job);
  // Uses the home's copy if the ledger does not answer promptly. The copy may lack an upload or
  // give a project's earlier link, so the caller only shows it. Fails with kBusy if the ledger has
  // new records, but another job keeps the catalog locked.
  Task<Result<CatalogStatus>> synchronize_for_listing(Job& job);
  // The same for a server, which stores nothing on the nodes. `on_exchange` gets the result of the
  // exchange with the ledger, before the new records are validated.
  Task<Result<>> poll_ledger(Job& job, ExchangeObserver on_exchange);
  // Reads the home's copy, and does not ask the ledger. The caller only shows the result.
  Task<Result<>> load_home_records(Job& job);

  const CatalogIndex& get_index() const { return index_; }
  // Fails if the index may lack an upload.
  Result<> check_listing() const;
  // Also fails for an undecrypted entry, which may be an attacker's or the owner's. Whoever acts on
  // a name or an entry needs this.
  Result<> check_current() const;
  // Requests the missing records until they arrive, or JobOptions::retry_duration has passed.
  Task<Result<>> retry_missing_records(Job& job);
  // retry_missing_records, and then check_current.
  Task<Result<>> wait_until_current(Job& job);
  // Returns the result of `check`, which reads the index, after wait_until_current. While it fails
  // because of a team's undecided record, that record is validated again, for
  // JobOptions::retry_duration or else `default_duration`.
  Task<Result<>> wait_until_decided(Job& job, std::function<Result<>()> check,
                                    Duration default_duration = RetryPolicy::kDefaultDuration);
  // Waits as above until CatalogIndex::check_decided accepts `link`, but for no missing record.
  Task<Result<>> wait_for_link(Job& job, std::string link,
                               Duration default_duration = RetryPolicy::kDefaultDuration);
  // Returns whether an unreadable record may be a later entry of `link`.
  bool may_be_overridden(const std::string& link) const;
  // check_current that also fails if the nodes may lack a record.
  Result<> check_complete() const;
  Result<> check_replicated() const { return replication_; }
  RecordCounts count_member_records(uint32_t member_number) const {
    return team_validator_.count_records(member_number);
  }
  // Also true if the owner has accepted their loss, since they may return.
  bool has_unknown_entries() const { return !list_unknown_entries().empty(); }

  // Writes the result of `compute_change` by compare-and-swap: if another computer has changed the
  // catalog meanwhile, it updates the index and calls `compute_change` again. It also does so after
  // waiting for an undecided record, if that call fails with kUnavailable.
  Task<Result<>> apply_change(Job& job, std::function<Task<Change>()> compute_change);
  // The same, and then stores the entry on the nodes.
  Task<Result<>> apply_replicated_change(Job& job, std::function<Task<Change>()> compute_change);
  // apply_change for a `compute_change` that pays for chunks. It waits for the catalog's lease, so
  // that concurrent writers do not each pay again.
  Task<Result<>> apply_paid_change(Job& job, std::function<Task<Change>()> compute_change);
  // Applies `modify` to the listed upload that has `link` or has replaced it.
  Task<Result<>> modify_upload(Job& job, std::string link, Modifier modify);
  // Returns once the recovery key leads to the listed `link` even if the home is lost and the
  // ledger is restored from an older backup.
  Task<Result<>> replicate_link(Job& job, Link link);
  // replicate_link that also fails if an unreadable record may have forgotten the upload.
  Task<Result<>> confirm_link(Job& job, Link link);
  // Sends every decrypted record to the ledger and the nodes again, including superseded ones. It
  // does not wait through an outage.
  Task<Result<>> replicate_all_records(Job& job);
  // Stores on the nodes again the records that lead to earlier catalog keys.
  Task<Result<>> replicate_key_records(Job& job);
  // Records for all homes that the blocking records are lost, so that check_current ignores them,
  // and returns their count. Fails unless each member and standby of a missing one answers that it
  // has no copy. For an undecided one, a majority of the group of each missing chunk must answer.
  Task<Result<size_t>> accept_lost_records(Job& job);

 private:
  // Waits for the other jobs' calls for as long as `job` would wait through an outage.
  Task<Result<Semaphore::Permit>> acquire_lock(Job& job);
  Task<Result<Semaphore::Permit>> try_acquire_lock(EventLoop& loop, Duration timeout);

  Task<Result<std::optional<Error>>> load_for_listing(Job& job);
  // Repeats `attempt` while it fails with kUnavailable and a record is undecided.
  Task<Result<>> retry_undecided_records(Job& job, std::function<Task<Result<>>()> attempt,
                                         Duration default_duration);
  Task<Result<>> store_link(Job& job, Link link);
  Task<Result<>> try_change(Job& job, std::function<Task<Change>()> compute_change);
  Task<Result<>> try_paid_change(Job& job, std::function<Task<Change>()> compute_change);

  // The following functions require the lock.
  //
  // Returns any error of the exchange with the ledger, and fails if the home's copy is unusable
  // too.
  Task<Result<std::optional<Error>>> load_records(Job& job, bool needs_ledger,
                                                  ExchangeObserver on_exchange = {});
  Task<Result<>> update_index(Job& job);
  // Asks the ledger whether the manifests of a team's undecided records are withheld. Its
  // attestation decides them for all members.
  Task<Result<>> report_missing_manifests(Job& job);
  Task<Result<>> exchange_records(Job& job, std::optional<Duration> request_timeout);
  Task<Result<>> append_change(Job& job, std::function<Task<Change>()> compute_change);
  // Appends the result of `encrypt_record` under the current secret, whatever others append.
  Task<Result<>> append_control_record(Job& job,
                                       std::function<std::string(const Secret&)> encrypt_record);
  // Accepts the losses that keep the first record of each project undecided. Returns their count.
  Task<Result<size_t>> accept_lost_manifests(Job& job);
  size_t count_unreadable_records() const {
    return list_missing_records().size() + index_.get_undecrypted_count() +
           index_.count_unknown_team_entries();
  }
  // Reads the records that only the home's other secrets decrypt.
  Result<> add_missing_keys(Job& job);
  // Appends key records, through which every holder of the current secret reads those too. Then
  // stores on the nodes what this home has not stored yet.
  Task<Result<>> replicate_backlog(Job& job);
  Task<Result<>> append_key_record(Job& job, Secret other_secret);
  // Returns the absent records whose loss the owner has not accepted.
  std::set<ChunkAddress> list_missing_records() const;
  // Returns the absent records and the undecrypted entries.
  std::set<ChunkAddress> list_unknown_entries() const;
  // Returns those of them whose loss the owner has not accepted.
  std::set<ChunkAddress> list_blocking_records() const;
  // Returns a revision above that of every earlier entry, also of the `unknown_count` unknown ones.
  Task<Result<uint64_t>> choose_revision(Job& job, size_t unknown_count) const;
  // Requests the missing records again, because their holders may have returned.
  Task<Result<>> fetch_missing_records(Job& job);
  Task<Result<>> wait_for_lease(Job& job, uint64_t lease_id);
  Task<Change> compute_modification(const std::string& link, const Modifier& modify) const;
  Result<wire::CatalogEntry> get_upload(const std::string& link) const;

  Semaphore mutex_;
  std::optional<CatalogLog> log_;
  Secret index_secret_;  // For the home's own account.
  CatalogIndex index_;
  TeamValidator team_validator_;
  bool has_all_earlier_generations_;
  Result<> indexing_;  // A failure is permanent, because the index has dropped records.
  Result<> replication_;
  struct {
    size_t job_rank = 0;  // See Budget.
    TimePoint time;
  } backlog_failure_;
  std::vector<Secret> unrecorded_secrets_;  // They still need key records.
  // By the link of each appended entry: the records that were unknown then, and so cannot override
  // it.
  std::map<std::string, std::set<ChunkAddress>> superseded_records_;
};

}  // namespace larkspur
