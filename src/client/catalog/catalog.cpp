#include "client/catalog/catalog.hpp"

#include "client/home/check_lease.hpp"
#include "client/home/team_files.hpp"
#include "client/network_session/secret_status.hpp"
#include "client/network_session/team_roster.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/units.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

constexpr Duration kReadRequestTimeout = 5s;
constexpr Duration kLockTimeout = 1min;
// A listing waits this long for another job to read the records that the ledger has.
constexpr Duration kListingTimeout = 45s;
constexpr Duration kListingLockTimeout = 1s;
constexpr Duration kRecordRetryDelay = 2s;
// The revisions that entries use and skip never catch up with those of the clock.
constexpr uint64_t kRevisionsPerSecond = uint64_t{1} << 24;
// Each conflict is the success of another writer.
constexpr int kMaxConflictCount = 100;
constexpr Duration kLeasePollInterval = 250ms;
// A writer continues without the lease if its holders change nothing for this long, or for
// JobOptions::retry_duration. The lease of a dead holder expires first.
constexpr Duration kLeaseWaitTimeout = 2min;
// Covers one window of the ledger's rate limit.
constexpr Duration kAttestationTimeout = 90s;
// So many refusals show an outage, in which the ledger would refuse all further claims too.
constexpr int kMaxRefusedClaimCount = 8;
// A job that synchronizes for each of its items does not wait for the same failure each time.
constexpr Duration kBacklogRetryInterval = 10min;

Task<Result<>> run_check(std::function<Result<>()> check) { co_return check(); }

Task<CatalogChange> compute_modification(std::string link, EntryModifier modify,
                                         const CatalogSnapshot& snapshot) {
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry entry, snapshot.get_upload(link));
  CO_RETURN_IF_ERROR(modify(entry));
  co_return entry;
}

// A saved chunk has the receipts of a majority, and a node in an outage's minority does not attest.
Task<Result<>> confirm_chunk_loss(Job& job, ChunkAddress address) {
  Client& client = job.get_client();
  CO_RETURN_IF_ERROR(co_await job.get_retry_policy().run_with_retries(
      [&] { return client.check_group(address); }));
  const Result<Payload> chunk = co_await client.fetch_chunk(address);
  if (chunk) {
    co_return make_error(ErrorCode::kUnavailable,
                         "chunk {} of a project's manifest is not lost; repeat the command",
                         address.to_hex());
  }
  if (!is_missing_chunk(chunk.error().code)) co_return std::unexpected(chunk.error());
  // An outage may have begun during the fetch.
  co_return co_await client.check_group(address);
}

// Another process writes a team's roster to the home before the records that need it.
Task<> adopt_home_roster(Job& job) {
  Session& session = job.get_session();
  if (session.get_team() == nullptr) co_return;
  const Result<Team> team = co_await run_offloaded(
      job.get_loop(), WorkKind::kBlockingIo,
      std::bind_front(find_team, session.get_home(), session.get_team()->get_id().to_text()));
  if (team && session.is_roster_intact(*team)) session.update_team(*team);
}

Task<Result<Semaphore::Permit>> acquire_permit(Semaphore& semaphore) {
  co_return co_await semaphore.acquire();
}

Task<> renew_lease(Job& job, const CatalogLog& log, uint64_t lease_id) {
  while (true) {
    co_await sleep_for(job.get_loop(), kCatalogLeaseDuration / 3);
    co_await log.update_lease(job, lease_id, false);
  }
}

// A secret that was assigned and then replaced before its first use has no key record.
bool has_all_earlier_generations(const RecoveryKit& secrets) {
  const int generation = secrets.secret.get_generation();
  for (int earlier = 1; earlier < generation; ++earlier) {
    if (std::ranges::count(secrets.other_secrets, earlier, &Secret::get_generation) == 0)
      return false;
  }
  return generation > 0;
}

bool may_remove_files(const wire::CatalogEntry& entry) {
  const wire::CatalogEdit* const edit = find_edit(entry);
  return entry.is_forgotten() ||
         (edit != nullptr && edit->kind() == wire::CatalogEdit::KIND_REMOVAL);
}

}  // namespace

int64_t get_revision_unix_time(const Session& session, uint64_t revision) {
  return static_cast<int64_t>(revision / (session.get_team() != nullptr
                                              ? uint64_t{kSequencesPerSecond}
                                              : kRevisionsPerSecond));
}

CatalogOperation make_modification(std::string link, EntryModifier modify) {
  return {.compute_entry =
              std::bind_front(compute_modification, std::move(link), std::move(modify))};
}

Catalog::Catalog(EventLoop& loop, const RecoveryKit& secrets)
    : mutex_(loop, 1), index_secret_(secrets.secret), snapshot_(secrets.secret) {
  snapshot_.has_all_earlier_generations_ = has_all_earlier_generations(secrets);
}

Task<Result<Semaphore::Permit>> Catalog::try_acquire_lock(EventLoop& loop, Duration timeout) {
  auto lock = co_await run_with_timeout(loop, timeout, acquire_permit(mutex_));
  if (lock) co_return std::move(lock);
  co_return make_error(ErrorCode::kBusy, "another job is using the catalog");
}

Task<Result<Semaphore::Permit>> Catalog::acquire_lock(Job& job) {
  // To the retry policy, a free lock must not count as an answer of the network.
  if (auto lock = mutex_.try_acquire()) co_return *std::move(lock);
  const Duration timeout = limit_attempt_duration(kLockTimeout, job.get_options().retry_duration);
  co_return co_await job.get_retry_policy().run_with_retries(
      std::make_shared<RetryPolicy::ProgressScope>(),
      [&] { return try_acquire_lock(job.get_loop(), timeout); });
}

Task<Result<CatalogSnapshot>> Catalog::load_snapshot(Job& job, SnapshotOptions options) {
  const bool needs_ledger = options.source == CatalogSource::kLedger;
  std::optional<Error> ledger_error;
  if (needs_ledger || options.on_exchange) {
    CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
    CO_ASSIGN_OR_RETURN(ledger_error,
                        co_await load_records(job, needs_ledger, options.on_exchange));
  } else if (options.source == CatalogSource::kLedgerOrHome) {
    CO_ASSIGN_OR_RETURN(ledger_error, co_await load_for_listing(job));
  }
  if (options.missing_records != MissingRecords::kAccept && !ledger_error) {
    const Result<> retried = co_await retry_missing_records(job);
    if (options.source != CatalogSource::kLedgerOrHome) CO_RETURN_IF_ERROR(retried);
    if (!retried) ledger_error = retried.error();
  }
  if (options.missing_records == MissingRecords::kFail)
    CO_RETURN_IF_ERROR(snapshot_.check_current());
  if (options.check) {
    const auto check = [&] { return options.check(snapshot_); };
    CO_RETURN_IF_ERROR(co_await retry_undecided_records(
        job, [&] { return run_check(check); }, options.default_check_duration));
  }
  CatalogSnapshot snapshot = snapshot_;
  if (options.source != CatalogSource::kLoaded)
    snapshot.exchange_ = ledger_error ? std::unexpected(*ledger_error) : Result<>();
  co_return snapshot;
}

Task<Result<std::optional<Error>>> Catalog::load_for_listing(Job& job) {
  EventLoop& loop = job.get_loop();
  const TimePoint deadline = loop.get_time() + kListingTimeout;
  while (true) {
    const auto lock = co_await try_acquire_lock(loop, kListingLockTimeout);
    if (lock) co_return co_await load_records(job, false);
    if (log_) {
      const Result<bool> is_current =
          co_await run_with_timeout(loop, kReadRequestTimeout, log_->check_cursor(job));
      if (!is_current && !is_temporary(is_current.error().code))
        co_return std::unexpected(is_current.error());
      if (!is_current) co_return std::optional(is_current.error());
      if (*is_current && !log_->has_new_records() && team_validator_.has_indexed_all_records())
        co_return std::nullopt;
    }
    if (loop.get_time() >= deadline) {
      co_return make_error(
          ErrorCode::kBusy,
          "the catalog has changed, and another job is still using it after {:.0f} s; "
          "try again when that job has saved its change",
          to_seconds(kListingTimeout));
    }
  }
}

Task<Result<std::optional<Error>>> Catalog::load_records(
    Job& job, bool needs_ledger, SnapshotOptions::ExchangeObserver on_exchange) {
  if (!log_) {
    CO_ASSIGN_OR_RETURN(log_, co_await CatalogLog::load(job));
    // A team's records may need a later roster than the session has.
    if (job.get_session().get_team() == nullptr) CO_RETURN_IF_ERROR(co_await update_index(job));
  }
  team_validator_.retry_undecided_records();
  team_validator_.forget_claims();
  const bool is_retried = needs_ledger || job.get_options().retry_duration;
  const Result<> exchange = co_await exchange_records(
      job, is_retried ? std::nullopt : std::optional(kReadRequestTimeout));
  snapshot_.exchange_ = exchange;
  if (on_exchange) on_exchange(exchange);
  if (!exchange && !needs_ledger) {
    CO_RETURN_IF_ERROR(co_await log_->read_home_records(job));
    if (log_->has_new_records()) co_await adopt_home_roster(job);
  }
  CO_RETURN_IF_ERROR(co_await update_index(job));
  CO_RETURN_IF_ERROR(add_missing_keys(job));
  if (exchange) {
    CO_RETURN_IF_ERROR(co_await report_missing_manifests(job));
    if (!on_exchange) snapshot_.replication_ = co_await replicate_backlog(job);
    if (!snapshot_.replication_) job.log_warning("{}", snapshot_.replication_.error().message);
    CO_RETURN_IF_ERROR(co_await update_index(job));
  } else if (needs_ledger || exchange.error().code == ErrorCode::kPermissionDenied) {
    co_return std::unexpected(exchange.error());
  }
  if (const size_t count = snapshot_.count_unreadable_records(); count > 0) {
    job.log_warning("uploads may be missing: {} of the catalog cannot be read",
                    format_count(count, "record"));
  }
  co_return exchange ? std::nullopt : std::optional(exchange.error());
}

Task<Result<>> Catalog::exchange_records(Job& job, std::optional<Duration> request_timeout) {
  if (job.get_session().get_team() != nullptr) {
    auto call = synchronize_team(job);
    if (request_timeout) call = run_with_timeout(job.get_loop(), *request_timeout, std::move(call));
    CO_RETURN_IF_ERROR(co_await call);
  }
  co_return co_await log_->synchronize(job, request_timeout);
}

Task<Result<>> Catalog::update_index(Job& job) {
  if (const Team* team = job.get_session().get_team()) {
    if (const auto version = log_->take_roster_version();
        version && *version != team->get_roster().version())
      CO_RETURN_IF_ERROR(co_await synchronize_team(job));
    team_validator_.add_records(job, log_->take_new_records(), log_->get_replicated_addresses());
    snapshot_.indexing_ = co_await team_validator_.update_index(job, snapshot_.index_);
  } else {
    CO_RETURN_IF_ERROR(index_own_records(job));
  }
  snapshot_.absent_addresses_ = log_->list_absent_addresses();
  snapshot_.untraced_address_ = log_->get_untraced_address();
  co_return snapshot_.indexing_;
}

Result<> Catalog::index_own_records(Job& job) {
  CatalogLog::Records records = log_->take_new_records();
  // A server's session has adopted the secret of a rotation.
  const bool is_rotated = std::exchange(index_secret_, job.get_secret()) != job.get_secret();
  if (is_rotated) {
    snapshot_.index_ = std::make_shared<CatalogIndex>(index_secret_);
    snapshot_.has_all_earlier_generations_ =
        has_all_earlier_generations(job.get_session().get_secrets());
    records = log_->get_records();
  }
  if (snapshot_.indexing_ && !records.empty())
    snapshot_.indexing_ = snapshot_.get_mutable_index().add_records(std::move(records));
  return snapshot_.indexing_ && is_rotated ? add_missing_keys(job) : Result<>();
}

Task<Result<>> Catalog::report_missing_manifests(Job& job) {
  while (true) {
    bool has_attestation = false;
    int refusal_count = 0;
    for (wire::ChunkAbsence& claim : team_validator_.take_missing_chunks()) {
      wire::AttestAbsenceRequest request;
      *request.mutable_absence() = std::move(claim);
      const auto response =
          co_await run_with_timeout(job.get_loop(), kAttestationTimeout, job.call_ledger(request));
      if (!response) {
        job.log_warning("the ledger has not checked a missing manifest: {}",
                        response.error().message);
        break;
      }
      has_attestation |= response->is_appended();
      if (!response->is_appended() && ++refusal_count == kMaxRefusedClaimCount) break;
    }
    if (!has_attestation) co_return {};
    job.log_warning(
        "the network lacks chunks of a writer's version of a project; unless that version can be "
        "read without them, `ls` lists it as detached");
    CO_RETURN_IF_ERROR(co_await log_->synchronize(job));
    CO_RETURN_IF_ERROR(co_await update_index(job));
  }
}

Result<> Catalog::add_missing_keys(Job& job) {
  for (const Secret& secret : job.get_session().get_secrets().other_secrets) {
    if (!get_index().is_key_missing(secret.derive_catalog_key())) continue;
    RETURN_IF_ERROR(snapshot_.get_mutable_index().add_key(secret.derive_catalog_key()));
    unrecorded_secrets_.push_back(secret);
  }
  const Session& session = job.get_session();
  if (session.get_team() != nullptr && session.get_role() >= wire::TEAM_ROLE_WRITER)
    unrecorded_secrets_ = team_validator_.list_unpublished_secrets(*session.get_team());
  log_->set_catalog_keys(get_index().get_catalog_keys());
  return {};
}

Task<Result<>> Catalog::replicate_backlog(Job& job) {
  if (!snapshot_.replication_ && backlog_failure_.job_rank == job.get_budget()->rank &&
      job.get_loop().get_time() < backlog_failure_.time + kBacklogRetryInterval)
    co_return snapshot_.replication_;
  Result<> result;
  while (result && !unrecorded_secrets_.empty()) {
    result = co_await append_key_record(job, unrecorded_secrets_.back());
    if (result) unrecorded_secrets_.pop_back();
  }
  CO_RETURN_IF_ERROR(co_await update_index(job));
  const Result<> stored =
      co_await log_->replicate_backlog(job, get_index().get_decrypted_addresses());
  if (result && stored) co_return {};
  backlog_failure_ = {job.get_budget()->rank, job.get_loop().get_time()};
  co_return make_error(
      ErrorCode::kUnavailable,
      "the nodes may lack records of the catalog, which a later command stores: {}",
      (result ? stored : result).error().message);
}

Task<Result<>> Catalog::append_key_record(Job& job, Secret other_secret) {
  if (job.get_session().get_team() != nullptr) {
    co_return co_await append_control_record(
        job, [&](const Secret& secret) { return encrypt_key_record(secret, other_secret); });
  }
  const Secret& secret = job.get_secret();
  // A rotation that a restore has lost may be repeated, and no secret may lead to a later one.
  if (other_secret.get_generation() > secret.get_generation()) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_secret_status(job, other_secret));
    if (status != SecretStatus::kReplaced) co_return {};
  }
  co_return co_await log_->append_record(job, encrypt_key_record(secret, other_secret));
}

Task<Result<>> Catalog::replicate_key_records(Job& job) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
  for (const ChunkAddress& address : get_index().get_key_record_addresses())
    CO_RETURN_IF_ERROR(co_await log_->replicate_record(job, address));
  co_return {};
}

Task<Result<>> Catalog::replicate_all_records(Job& job) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
  log_->clear_replicated_addresses();
  const Result<> result =
      co_await log_->replicate_backlog(job, get_index().get_decrypted_addresses());
  if (result) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "a catalog record was not stored again: {}",
                       result.error().message);
}

Task<Result<>> Catalog::fetch_missing_records(Job& job) {
  if (snapshot_.list_missing_records().empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await log_->synchronize(job));
  co_return co_await update_index(job);
}

Task<Result<uint64_t>> Catalog::choose_revision(Job& job, size_t unknown_count) const {
  // An unknown entry has either taken the next revision, or that of an earlier time.
  const uint64_t next_revision = get_index().get_last_revision() + unknown_count + 1;
  // The ledger may also have lost an entry without a trace, which another home can still return.
  if (unknown_count == 0) {
    co_return std::max(next_revision,
                       static_cast<uint64_t>(log_->get_ledger_unix_time()) * kRevisionsPerSecond);
  }
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(wire::GetBeaconRequest()));
  CO_ASSIGN_OR_RETURN(
      const auto beacon,
      job.get_session().get_codec().verify_from_ledger<wire::Beacon>(response.beacon()));
  co_return std::max(next_revision,
                     static_cast<uint64_t>(beacon.unix_time_s()) * kRevisionsPerSecond);
}

Task<Result<size_t>> Catalog::accept_lost_records(Job& job) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
  CO_RETURN_IF_ERROR(job.get_session().check_role(wire::TEAM_ROLE_OWNER, "discarding a record"));
  const std::set<ChunkAddress> addresses = snapshot_.list_blocking_records();
  for (const ChunkAddress& address : snapshot_.list_missing_records()) {
    const auto probe_record = [&] { return job.get_client().probe_chunk(address); };
    CO_ASSIGN_OR_RETURN(const ChunkProbe probe,
                        co_await job.get_retry_policy().run_with_retries(probe_record));
    if (!probe.holders.empty()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "catalog record {} is not lost, but on {}; repeat the command",
                           address.to_hex(), format_count(probe.holders.size(), "node"));
    }
  }
  // A team's version that returns must not take the name from those that follow the acceptance.
  const auto kind =
      job.get_session().get_team() != nullptr ? LossKind::kTeamRecord : LossKind::kPlain;
  for (const ChunkAddress& address : addresses) {
    CO_RETURN_IF_ERROR(co_await append_control_record(job, [&](const Secret& secret) {
      return encrypt_loss_record(secret.derive_catalog_key(), address, kind);
    }));
  }
  size_t count = addresses.size();
  // Another home may be unable to validate a version whose result this one has stored.
  team_validator_.revalidate_accepted_records();
  while (true) {
    team_validator_.retry_undecided_records();
    CO_RETURN_IF_ERROR(co_await update_index(job));
    if (get_index().check_all_decided()) break;
    CO_ASSIGN_OR_RETURN(const size_t accepted_count, co_await accept_lost_manifests(job));
    count += accepted_count;
  }
  CO_RETURN_IF_ERROR(co_await log_->replicate_appended_records(job));
  co_return count;
}

Task<Result<size_t>> Catalog::accept_lost_manifests(Job& job) {
  std::map<ChunkAddress, UndecidedRecord> records = team_validator_.get_undecided_records();
  // The decision of the first record can make its successors readable.
  std::erase_if(records, [](const auto& item) { return item.second.is_deferred; });
  std::map<ChunkAddress, bool> losses;  // The value is true for a record, and false for a chunk.
  for (const auto& [record_address, record] : records) {
    const bool is_earlier_link_lost = !record.result.missing_earlier_addresses.empty();
    const std::set<ChunkAddress>& missing_addresses = is_earlier_link_lost
                                                          ? record.result.missing_earlier_addresses
                                                          : record.result.missing_addresses;
    for (const ChunkAddress& address : missing_addresses) {
      CO_RETURN_IF_ERROR(co_await confirm_chunk_loss(job, address));
      losses[is_earlier_link_lost ? address : record_address] = !is_earlier_link_lost;
    }
  }
  std::erase_if(losses, [&](const auto& item) {
    return !item.second && get_index().is_loss_accepted(item.first);
  });
  if (losses.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the nodes do not answer, so no version of a project is known to be lost; "
                         "repeat the command when they do");
  }
  for (const auto& [address, is_record] : losses) {
    if (is_record) {
      job.log_warning("detaching the writer's version in record {}, whose manifest no node has",
                      address.to_hex());
    }
    CO_RETURN_IF_ERROR(co_await append_control_record(job, [&](const Secret& secret) {
      return encrypt_loss_record(secret.derive_catalog_key(), address,
                                 is_record ? LossKind::kTeamManifest : LossKind::kPlain);
    }));
  }
  co_return losses.size();
}

Task<Result<>> Catalog::append_control_record(
    Job& job, std::function<std::string(const Secret&)> encrypt_record) {
  for (bool is_appended = false; !is_appended;) {
    CO_ASSIGN_OR_RETURN(is_appended,
                        co_await log_->append_if_current(job, encrypt_record(job.get_secret()),
                                                         team_validator_.get_latest_record()));
    CO_RETURN_IF_ERROR(co_await update_index(job));
  }
  co_return {};
}

Task<Result<>> Catalog::retry_missing_records(Job& job) {
  // Unlike an outage, a loss is often final, so there is no default duration.
  const Duration duration = job.get_options().retry_duration.value_or(0s);
  RunningClock clock(job.get_loop());
  while (!snapshot_.list_missing_records().empty() &&
         clock.read_elapsed_time() + kRecordRetryDelay < duration) {
    job.get_progress().set_delay_reason(snapshot_.check_listing().error());
    const ScopeExit clear_reason([&] { job.get_progress().set_delay_reason(std::nullopt); });
    co_await sleep_for(job.get_loop(), kRecordRetryDelay);
    CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
    CO_RETURN_IF_ERROR(co_await fetch_missing_records(job));
  }
  co_return {};
}

Task<Result<>> Catalog::retry_undecided_records(Job& job, std::function<Task<Result<>>()> attempt,
                                                Duration default_duration) {
  const Duration duration = job.get_options().retry_duration.value_or(default_duration);
  RunningClock clock(job.get_loop());
  for (Duration delay = 0s;; delay = kRecordRetryDelay) {
    const Result<> result = co_await attempt();
    if (result || result.error().code != ErrorCode::kUnavailable ||
        get_index().check_all_decided() ||
        clock.read_elapsed_time() + kRecordRetryDelay >= duration)
      co_return result;
    job.get_progress().set_delay_reason(result.error());
    const ScopeExit clear_reason([&] { job.get_progress().set_delay_reason(std::nullopt); });
    co_await sleep_for(job.get_loop(), delay);
    CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
    CO_RETURN_IF_ERROR(co_await log_->synchronize(job));
    team_validator_.retry_undecided_records();
    CO_RETURN_IF_ERROR(co_await update_index(job));
    CO_RETURN_IF_ERROR(co_await report_missing_manifests(job));
  }
}

Task<Result<>> Catalog::wait_for_lease(Job& job, uint64_t lease_id) {
  EventLoop& loop = job.get_loop();
  const Duration timeout = std::clamp(job.get_options().retry_duration.value_or(kLeaseWaitTimeout),
                                      kCatalogLeaseDuration + 1s, kLeaseWaitTimeout);
  for (TimePoint change_time = loop.get_time(); loop.get_time() - change_time < timeout;) {
    const uint64_t revision = get_index().get_last_revision();
    CO_ASSIGN_OR_RETURN(const bool has_lease, co_await log_->try_acquire_lease(job, lease_id));
    CO_RETURN_IF_ERROR(co_await update_index(job));
    if (has_lease) break;
    if (get_index().get_last_revision() != revision) change_time = loop.get_time();
    co_await sleep_for(loop, kLeasePollInterval);
  }
  co_return {};
}

Task<Result<>> Catalog::apply_operation(Job& job, CatalogOperation operation) {
  if (!operation.id) operation.id = static_cast<OperationId>(job.get_random()());
  CO_RETURN_IF_ERROR(co_await retry_undecided_records(
      job, [&] { return try_operation(job, operation); }, RetryPolicy::kDefaultDuration));
  if (operation.defers_replication) co_return {};
  const auto lock = co_await acquire_lock(job);
  Result<> result;
  if (lock) {
    result = co_await log_->replicate_appended_records(job);
  } else {
    result = std::unexpected(lock.error());
  }
  if (!result)
    result.error().message.insert(
        0, "the ledger has the change, and a later command stores it on the nodes: ");
  co_return result;
}

Task<Result<>> Catalog::try_operation(Job& job, const CatalogOperation& operation) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
  if (!operation.pays_for_chunks) co_return co_await append_operation(job, operation);
  const uint64_t lease_id = job.get_random()();
  CO_RETURN_IF_ERROR(co_await wait_for_lease(job, lease_id));
  TaskScope renewal(job.get_loop());
  renewal.spawn(renew_lease(job, *log_, lease_id));
  const Result<> result = co_await append_operation(job, operation);
  renewal.cancel_all();
  co_await log_->update_lease(job, lease_id, true);
  co_return result;
}

Task<CatalogChange> Catalog::compute_change(const CatalogOperation& operation) {
  const std::optional<AppliedOperation> applied = get_index().find_operation(*operation.id);
  if (!applied) co_return co_await operation.compute_entry(snapshot_);
  log_->mark_appended(applied->address);
  if (!operation.complete_repetition) co_return std::nullopt;
  co_return co_await operation.complete_repetition(snapshot_, applied->version);
}

Task<Result<>> Catalog::append_operation(Job& job, const CatalogOperation& operation) {
  CO_RETURN_IF_ERROR(co_await fetch_missing_records(job));
  // A cancelled call may have advanced the cursor, but not the index.
  CO_RETURN_IF_ERROR(co_await update_index(job));
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    CO_RETURN_IF_ERROR(co_await report_missing_manifests(job));
    CO_ASSIGN_OR_RETURN(auto entry, co_await compute_change(operation));
    if (!entry) co_return {};
    const std::set<ChunkAddress> unknown_entries = snapshot_.list_unknown_entries();
    CO_ASSIGN_OR_RETURN(const uint64_t revision,
                        co_await choose_revision(job, unknown_entries.size()));
    entry->set_operation_id(std::to_underlying(*operation.id));
    entry->set_revision(revision);
    entry->set_marked_revision(revision);
    const std::string link = entry->link();
    if (const auto listed = get_index().find_link(link);
        listed && listed->link() == link && listed->name() == entry->name()) {
      entry->set_amendment_revision(revision);
    }
    CO_RETURN_IF_ERROR(get_index().check_decided(entry->replaced_link()));
    CO_RETURN_IF_ERROR(get_index().check_decided(link));
    CO_RETURN_IF_ERROR(
        job.get_session().check_role(wire::TEAM_ROLE_WRITER, "a change of the catalog"));
    if (job.get_session().get_role() == wire::TEAM_ROLE_WRITER)
      CO_RETURN_IF_ERROR(co_await team_validator_.check_writer_entry(job, *entry));
    // The first revocation outlasts a crash, and the second covers the checks that began since.
    const Home& home = job.get_session().get_home();
    const bool is_removal = may_remove_files(*entry);
    if (is_removal) CO_RETURN_IF_ERROR(co_await revoke_check_leases(job.get_loop(), home));
    const Result<bool> appended = co_await log_->append_if_current(
        job, encrypt_catalog_entry(job.get_secret().derive_catalog_key(), std::move(*entry)),
        team_validator_.get_latest_record());
    if (is_removal) std::ignore = co_await revoke_check_leases(job.get_loop(), home);
    CO_ASSIGN_OR_RETURN(const bool is_appended, appended);
    CO_RETURN_IF_ERROR(co_await update_index(job));
    if (!is_appended) continue;
    if (!unknown_entries.empty()) snapshot_.superseded_records_[link] = unknown_entries;
    co_return {};
  }
  co_return make_error(ErrorCode::kBusy, "other computers changed the catalog {} times in a row",
                       kMaxConflictCount);
}

Task<Result<>> Catalog::replicate_link(Job& job, Link link) {
  co_return co_await retry_undecided_records(
      job, [&] { return store_link(job, link); }, RetryPolicy::kDefaultDuration);
}

Task<Result<>> Catalog::store_link(Job& job, Link link) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
  CO_RETURN_IF_ERROR(co_await update_index(job));
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry entry, snapshot_.get_upload(link.to_text()));
  CO_RETURN_IF_ERROR(
      co_await log_->replicate_record(job, get_index().get_record_address(entry.link())));
  // Another computer may have forgotten the upload since the previous request.
  CO_RETURN_IF_ERROR(co_await update_index(job));
  CO_RETURN_IF_ERROR(snapshot_.get_upload(link.to_text()));
  // The link depends on the secret, not on the home's copy of the kit.
  if (const Result<> result = job.get_session().get_home().ensure_recovery_kit(); !result) {
    job.log_warning(
        "cannot check the recovery kit: {}; make sure that your copy has the key that "
        "`larkspur key export` prints",
        result.error().message);
  }
  co_return {};
}

Task<Result<>> Catalog::confirm_link(Job& job, Link link) {
  if (snapshot_.may_be_overridden(link.to_text()))
    CO_RETURN_IF_ERROR(co_await retry_missing_records(job));
  if (snapshot_.may_be_overridden(link.to_text())) {
    CO_ASSIGN_OR_RETURN(const auto lock, co_await acquire_lock(job));
    CO_RETURN_IF_ERROR(co_await fetch_missing_records(job));
  }
  CO_RETURN_IF_ERROR(co_await replicate_link(job, link));
  co_return snapshot_.may_be_overridden(link.to_text()) ? snapshot_.check_current() : Result<>();
}

}  // namespace larkspur
