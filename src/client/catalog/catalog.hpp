#pragma once

#include "client/archive/link.hpp"
#include "client/catalog/catalog_log.hpp"
#include "client/catalog/catalog_snapshot.hpp"
#include "client/catalog/team_validator.hpp"

namespace larkspur {

// Returns the ledger's time at an entry with `revision`, or an earlier one for a client of 0.3.0.
int64_t get_revision_unix_time(const Session& session, uint64_t revision);

enum class CatalogSource {
  // Fails unless the ledger answers. It also stores on the nodes the records that an interrupted
  // command or an earlier release did not.
  kLedger,
  // The same, but it uses the home's copy if the ledger does not answer promptly. The copy may lack
  // an upload or give a project's earlier link, so the caller only shows it. Fails with kBusy if
  // the
  // ledger has new records, but another job keeps the catalog locked.
  kLedgerOrHome,
  // The records that one of the other two has loaded.
  kLoaded,
};

enum class MissingRecords {
  kAccept,
  kRetry,  // Requests them until they arrive, or JobOptions::retry_duration has passed.
  kFail,   // kRetry, and then CatalogSnapshot::check_current.
};

struct SnapshotOptions {
  using ExchangeObserver = std::function<void(const Result<>&)>;

  CatalogSource source = CatalogSource::kLedger;
  MissingRecords missing_records = MissingRecords::kAccept;
  // The snapshot must pass it. While it fails because of a team's undecided record, that record is
  // validated again, for JobOptions::retry_duration or else `default_check_duration`.
  std::function<Result<>(const CatalogSnapshot&)> check{};
  Duration default_check_duration = RetryPolicy::kDefaultDuration;
  // For a server, which stores nothing on the nodes. It gets the result of the exchange with the
  // ledger, before the new records are validated.
  ExchangeObserver on_exchange{};
};

// For whoever only shows the catalog, together with CatalogSnapshot::get_status.
inline const SnapshotOptions kListingOptions{CatalogSource::kLedgerOrHome, MissingRecords::kRetry};

// The entry to write, or nullopt if the catalog needs no change.
using CatalogChange = Result<std::optional<wire::CatalogEntry>>;

// One change of the catalog. No other change intervenes while one of its functions runs.
struct CatalogOperation {
  // Runs again if another computer changes the catalog first. It also does so after a wait for an
  // undecided record, if it fails with kUnavailable.
  std::function<Task<CatalogChange>(const CatalogSnapshot&)> compute_entry;
  // A later process needs it to repeat the operation. By default it is random.
  std::optional<OperationId> id{};
  // Runs in place of `compute_entry` if a record has `id`, and gets the version of that record.
  // Without it, a repetition writes nothing.
  std::function<Task<CatalogChange>(const CatalogSnapshot&, ProjectVersion)> complete_repetition{};
  // It then waits for the catalog's lease, so that concurrent writers do not each pay again.
  bool pays_for_chunks = false;
  // The caller stores the record on the nodes, with Catalog::replicate_link.
  bool defers_replication = false;
};

using EntryModifier = std::function<Result<>(wire::CatalogEntry&)>;
// Returns the operation that applies `modify` to the listed upload that has `link` or has replaced
// it.
CatalogOperation make_modification(std::string link, EntryModifier modify);

// The list of an account's finished uploads, which all its jobs share. The calls that return a Task
// take turns, so a callback of one must not make another. See docs/design/catalog.md.
class Catalog {
 public:
  // It is empty until load_snapshot has loaded records, which all other calls require.
  Catalog(EventLoop& loop, const RecoveryKit& secrets);

  Task<Result<CatalogSnapshot>> load_snapshot(Job& job, SnapshotOptions options = {});
  // Returns what the last call of any job has loaded or written.
  CatalogSnapshot get_snapshot() const { return snapshot_; }
  // Appends the operation's entry by compare-and-swap, and stores it on the nodes.
  Task<Result<>> apply_operation(Job& job, CatalogOperation operation);

  RecordCounts count_member_records(uint32_t member_number) const {
    return team_validator_.count_records(member_number);
  }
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
  // The result is valid until the caller suspends.
  const CatalogIndex& get_index() const { return snapshot_.get_index(); }
  // Waits for the other jobs' calls for as long as `job` would wait through an outage.
  Task<Result<Semaphore::Permit>> acquire_lock(Job& job);
  Task<Result<Semaphore::Permit>> try_acquire_lock(EventLoop& loop, Duration timeout);

  Task<Result<std::optional<Error>>> load_for_listing(Job& job);
  Task<Result<>> retry_missing_records(Job& job);
  // Repeats `attempt` while it fails with kUnavailable and a record is undecided.
  Task<Result<>> retry_undecided_records(Job& job, std::function<Task<Result<>>()> attempt,
                                         Duration default_duration);
  Task<Result<>> store_link(Job& job, Link link);
  Task<Result<>> try_operation(Job& job, const CatalogOperation& operation);

  // The following functions require the lock.
  //
  // Returns any error of the exchange with the ledger, and fails if the home's copy is unusable
  // too.
  Task<Result<std::optional<Error>>> load_records(
      Job& job, bool needs_ledger, SnapshotOptions::ExchangeObserver on_exchange = {});
  Task<Result<>> update_index(Job& job);
  Result<> index_own_records(Job& job);
  // Asks the ledger whether the manifests of a team's undecided records are withheld. Its
  // attestation decides them for all members.
  Task<Result<>> report_missing_manifests(Job& job);
  Task<Result<>> exchange_records(Job& job, std::optional<Duration> request_timeout);
  Task<CatalogChange> compute_change(const CatalogOperation& operation);
  Task<Result<>> append_operation(Job& job, const CatalogOperation& operation);
  // Appends the result of `encrypt_record` under the current secret, whatever others append.
  Task<Result<>> append_control_record(Job& job,
                                       std::function<std::string(const Secret&)> encrypt_record);
  // Accepts the losses that keep the first record of each project undecided. Returns their count.
  Task<Result<size_t>> accept_lost_manifests(Job& job);
  // Reads the records that only the home's other secrets decrypt.
  Result<> add_missing_keys(Job& job);
  // Appends key records, through which every holder of the current secret reads those too. Then
  // stores on the nodes what this home has not stored yet.
  Task<Result<>> replicate_backlog(Job& job);
  Task<Result<>> append_key_record(Job& job, Secret other_secret);
  // Returns a revision above that of every earlier entry, also of the `unknown_count` unknown ones.
  Task<Result<uint64_t>> choose_revision(Job& job, size_t unknown_count) const;
  // Requests the missing records again, because their holders may have returned.
  Task<Result<>> fetch_missing_records(Job& job);
  Task<Result<>> wait_for_lease(Job& job, uint64_t lease_id);

  Semaphore mutex_;
  std::optional<CatalogLog> log_;
  Secret index_secret_;  // For the home's own account.
  CatalogSnapshot snapshot_;
  TeamValidator team_validator_;
  struct {
    size_t job_rank = 0;  // See Budget.
    TimePoint time;
  } backlog_failure_;
  std::vector<Secret> unrecorded_secrets_;  // They still need key records.
};

}  // namespace larkspur
