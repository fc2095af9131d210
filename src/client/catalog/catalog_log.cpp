#include "client/catalog/catalog_log.hpp"

#include "client/catalog/catalog_index.hpp"
#include "client/catalog/record_storage.hpp"

namespace larkspur {
namespace {

using sqlite::Blob;
using sqlite::Database;
using sqlite::Row;

constexpr Duration kRecordFetchTimeout = 8s;
constexpr size_t kMaxConcurrentFetchCount = 64;
constexpr Duration kBacklogStoreTimeout = 15s;
constexpr Duration kBacklogProbeTimeout = 3s;
// Each needs a request to the ledger, which admits 64 of one key.
constexpr size_t kBacklogBatchSize = 16;

// An empty `value` keeps the stored one.
Result<> write_record(Database& database, const ChunkAddress& address, std::string_view value,
                      bool is_at_ledger) {
  return database.execute(
      "INSERT INTO catalog_records VALUES (?1, coalesce(?2, x''), ?3) ON CONFLICT DO UPDATE"
      " SET value = iif(length(?2) > 0, ?2, value), is_at_ledger = ?3",
      {address, Blob{value}, is_at_ledger});
}

void submit_record(StateDatabase& state, const std::string& value, bool is_at_ledger) {
  state.submit_mutation([value, is_at_ledger](Database& database) {
    return write_record(database, compute_chunk_address(value), value, is_at_ledger);
  });
}

// If this write is lost, a later command stores the chunk again.
void submit_replicated_address(StateDatabase& state, const ChunkAddress& address) {
  state.submit_mutation([address](Database& database) {
    return database.execute("INSERT OR IGNORE INTO replicated_records VALUES (?)", {address});
  });
}

// The catalog entries of a home of version 1 are valid records, but SQL cannot compute addresses.
Result<> migrate_entries(Database& database) {
  std::vector<std::string> values;
  RETURN_IF_ERROR(
      database.for_each_row("SELECT value FROM account_entries WHERE collection = 0", {},
                            [&](const Row& row) { values.emplace_back(row.get_bytes(0)); }));
  if (values.empty()) return {};
  return database.run_transaction([&]() -> Result<> {
    for (const std::string& value : values) {
      RETURN_IF_ERROR(write_record(database, compute_chunk_address(value), value, false));
    }
    return database.execute("DELETE FROM account_entries WHERE collection = 0");
  });
}

}  // namespace

Task<Result<CatalogLog>> CatalogLog::load(Job& job) {
  return job.get_state().run_query(
      [log = CatalogLog()](Database& database) mutable -> Result<CatalogLog> {
        RETURN_IF_ERROR(migrate_entries(database));
        RETURN_IF_ERROR(log.read_home(database));
        return std::move(log);
      });
}

Result<> CatalogLog::read_home(Database& database) {
  // The cursor is read first, so that it covers no record that another process adds meanwhile.
  RETURN_IF_ERROR(
      database.for_each_row("SELECT sequence, digest FROM catalog_cursor", {}, [&](const Row& row) {
        cursor_.set_sequence(row.get_integer(0));
        cursor_.set_digest(std::string(row.get_bytes(1)));
      }));
  RETURN_IF_ERROR(
      database.for_each_row("SELECT address FROM replicated_records", {}, [&](const Row& row) {
        if (const auto address = ChunkAddress::from_bytes(row.get_bytes(0)))
          replicated_addresses_.insert(*address);
      }));
  return database.for_each_row(
      "SELECT address, value, is_at_ledger FROM catalog_records", {}, [&](const Row& row) {
        const auto address = ChunkAddress::from_bytes(row.get_bytes(0));
        const bool is_intact = address && add_record(*address, std::string(row.get_bytes(1)));
        if (!is_intact) {
          // Listing the whole log again replaces the home's damaged copy.
          cursor_.Clear();
        } else if (row.get_integer(2) != 0) {
          addresses_at_ledger_.insert(*address);
        }
      });
}

Task<Result<>> CatalogLog::read_home_records(Job& job) {
  const auto count_records = [](Database& database) {
    return database.query_integer("SELECT count(*) FROM catalog_records WHERE length(value) > 0");
  };
  CO_ASSIGN_OR_RETURN(const auto count, co_await job.get_state().run_query(count_records));
  if (count == home_record_count_) co_return {};
  CO_ASSIGN_OR_RETURN(const CatalogLog home_log, co_await load(job));
  for (const auto& [address, value] : home_log.records_) add_record(address, value);
  home_record_count_ = count.value_or(0);
  co_return {};
}

std::set<ChunkAddress> CatalogLog::list_absent_addresses() const {
  std::set<ChunkAddress> addresses = absent_addresses_;
  if (untraced_address_) addresses.insert(*untraced_address_);
  return addresses;
}

bool CatalogLog::add_record(const ChunkAddress& address, const std::string& value) {
  if (compute_chunk_address(value) != address) {
    if (!records_.contains(address)) absent_addresses_.insert(address);
    return false;
  }
  absent_addresses_.erase(address);
  if (records_.emplace(address, value).second) new_records_.emplace(address, value);
  return true;
}

Task<Result<>> CatalogLog::synchronize(Job& job, std::optional<Duration> request_timeout) {
  requested_addresses_.clear();
  // Another home may since have sent an absent record to the ledger, which keeps its old position.
  if (!absent_addresses_.empty()) cursor_.Clear();
  CO_RETURN_IF_ERROR(co_await exchange_records(job, {}, request_timeout));
  co_return co_await return_records(job, request_timeout);
}

Task<Result<>> CatalogLog::return_records(Job& job, std::optional<Duration> request_timeout) {
  if (addresses_at_ledger_.size() == records_.size()) co_return {};
  std::vector<wire::SyncCatalogRequest> requests;
  for (const auto& [address, value] : records_) {
    if (addresses_at_ledger_.contains(address)) continue;
    if (requests.empty() || requests.back().values_size() == kMaxCatalogBatchSize)
      requests.emplace_back();
    requests.back().add_values(value);
  }
  for (const wire::SyncCatalogRequest& request : requests) {
    CO_RETURN_IF_ERROR(co_await exchange_records(job, request, request_timeout));
    // The ledger does not list again a record of which it had the address.
    for (const std::string& value : request.values()) {
      addresses_at_ledger_.insert(compute_chunk_address(value));
      submit_record(job.get_state(), value, true);
    }
  }
  co_return {};
}

Task<Result<bool>> CatalogLog::check_cursor(Job& job) const {
  wire::SyncCatalogRequest request;
  *request.mutable_after() = cursor_;
  CO_ASSIGN_OR_RETURN(const auto page, co_await job.call_ledger(request));
  co_return !page.has_more() && page.last().digest() == cursor_.digest() &&
      ChunkAddress::from_bytes(page.untraced_address()) == untraced_address_;
}

Task<> CatalogLog::fetch_absent_records(Job& job) {
  TaskScope fetches(job.get_loop());
  for (const ChunkAddress& address : std::set(absent_addresses_)) {
    if (!requested_addresses_.insert(address).second) continue;
    co_await fetches.wait_until_fewer_than(kMaxConcurrentFetchCount);
    fetches.spawn(fetch_absent_record(job, address));
  }
  co_await fetches.wait_for_all();
}

Task<> CatalogLog::fetch_absent_record(Job& job, ChunkAddress address) {
  const auto chunk = co_await run_with_timeout(job.get_loop(), kRecordFetchTimeout,
                                               job.get_client().fetch_chunk(address));
  if (!chunk) co_return;
  const std::string value(chunk->get_bytes());
  add_record(address, value);
  submit_record(job.get_state(), value, false);
}

Task<Result<bool>> CatalogLog::append_team_record(Job& job, std::string ciphertext,
                                                  std::string latest_record) {
  wire::SyncCatalogRequest request;
  request.set_team_ciphertext(ciphertext);
  request.set_latest_team_record(std::move(latest_record));
  request.set_roster_version(job.get_session().get_team()->get_roster().version());
  CO_ASSIGN_OR_RETURN(const auto response, co_await exchange_records(job, std::move(request)));
  if (const auto address = ChunkAddress::from_bytes(response.proof_address()))
    unused_proofs_[*address] = response.proof();
  // After a lost answer, the repeated request only lists the record.
  const auto appended = std::ranges::find_if(new_records_, [&](const auto& item) {
    const auto record = parse_message<wire::TeamRecord>(item.second);
    return record && record->ciphertext() == ciphertext;
  });
  if (appended == new_records_.end()) {
    CO_RETURN_IF_ERROR(co_await return_records(job));
    co_return false;
  }
  appended_addresses_.insert(appended->first);
  co_return true;
}

Task<Result<bool>> CatalogLog::append_if_current(Job& job, std::string value,
                                                 std::string latest_team_record) {
  if (job.get_session().get_team() != nullptr)
    co_return co_await append_team_record(job, std::move(value), std::move(latest_team_record));
  wire::SyncCatalogRequest request;
  request.add_values(value);
  request.set_is_conditional(true);
  CO_ASSIGN_OR_RETURN(const auto response, co_await exchange_records(job, std::move(request)));
  if (!response.has_proof()) {
    CO_RETURN_IF_ERROR(co_await return_records(job));
    co_return false;
  }
  unused_proofs_[compute_chunk_address(value)] = response.proof();
  appended_addresses_.insert(compute_chunk_address(value));
  co_return true;
}

Task<Result<>> CatalogLog::append_record(Job& job, std::string value) {
  wire::SyncCatalogRequest request;
  request.add_values(value);
  CO_ASSIGN_OR_RETURN(const auto response, co_await exchange_records(job, std::move(request)));
  unused_proofs_[compute_chunk_address(value)] = response.proof();
  co_return {};
}

Task<Result<>> CatalogLog::replicate_roster(Job& job) {
  const Team* team = job.get_session().get_team();
  if (team == nullptr || records_.empty()) co_return {};
  const ChunkAddress id =
      compute_chunk_address(fmt::format("roster {}", team->get_roster().version()));
  if (replicated_addresses_.contains(id)) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_stored, co_await store_roster_on_nodes(job));
  replicated_addresses_.insert(id);
  if (is_stored) submit_replicated_address(job.get_state(), id);
  co_return {};
}

Task<Result<>> CatalogLog::replicate_record(Job& job, ChunkAddress address) {
  CO_RETURN_IF_ERROR(co_await replicate_roster(job));
  if (!unused_proofs_.contains(address))
    CO_RETURN_IF_ERROR(co_await append_record(job, records_.at(address)));
  wire::Signed proof = std::move(unused_proofs_.extract(address).mapped());
  co_return co_await store_record(job, address, std::move(proof));
}

Task<Result<>> CatalogLog::replicate_appended_records(Job& job) {
  while (!appended_addresses_.empty())
    CO_RETURN_IF_ERROR(co_await replicate_record(job, *appended_addresses_.begin()));
  co_return {};
}

Task<Result<>> CatalogLog::store_record(Job& job, ChunkAddress address, wire::Signed proof) {
  const std::string& value = records_.at(address);
  auto variants = job.get_session().get_team() != nullptr
                      ? list_team_record_variants(value)
                      : list_record_variants(catalog_keys_, value);
  CO_RETURN_IF_ERROR(co_await store_record_on_nodes(
      job, std::move(variants), std::move(proof),
      std::bind_front(&CatalogLog::fetch_proof, this, std::ref(job))));
  replicated_addresses_.insert(address);
  unused_proofs_.erase(address);
  appended_addresses_.erase(address);
  submit_replicated_address(job.get_state(), address);
  co_return {};
}

Task<Result<wire::Signed>> CatalogLog::fetch_proof(Job& job, std::string value) {
  // Several of these run at once, so none advances the cursor.
  wire::SyncCatalogRequest request;
  *request.mutable_after() = cursor_;
  request.add_values(std::move(value));
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
  co_return response.proof();
}

Task<Result<>> CatalogLog::store_backlog_record(Job& job, ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(wire::Signed proof, co_await fetch_proof(job, records_.at(address)));
  co_return co_await store_record(job, address, std::move(proof));
}

Task<Result<>> CatalogLog::probe_backlog_record(Job& job, ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(const ChunkProbe probe, co_await job.get_client().probe_chunk(address));
  if (std::cmp_less(probe.holders.size(), job.get_network().parameters.get_majority()))
    co_return make_error(ErrorCode::kUnavailable, "too few nodes have record {}", address.to_hex());
  replicated_addresses_.insert(address);
  submit_replicated_address(job.get_state(), address);
  co_return {};
}

Task<Result<>> CatalogLog::replicate_backlog(Job& job, std::set<ChunkAddress> addresses) {
  std::erase_if(addresses, [&](const ChunkAddress& address) {
    return replicated_addresses_.contains(address);
  });
  if (addresses.empty()) co_return {};
  EventLoop& loop = job.get_loop();
  // A record's proof tells a restored ledger of the roster, so the roster is stored first.
  // If that fails, as on full nodes, only the records that they already have count.
  const Result<> roster =
      co_await run_with_timeout(loop, kBacklogStoreTimeout, replicate_roster(job));
  Result<> outcome;
  for (bool has_progress = true; has_progress && !addresses.empty();) {
    std::vector<Task<Result<>>> stores;
    while (!addresses.empty() && stores.size() < kBacklogBatchSize) {
      const ChunkAddress address = addresses.extract(addresses.begin()).value();
      stores.push_back(
          roster
              ? run_with_timeout(loop, kBacklogStoreTimeout, store_backlog_record(job, address))
              : run_with_timeout(loop, kBacklogProbeTimeout, probe_backlog_record(job, address)));
    }
    has_progress = false;
    for (const Result<>& result : co_await gather(loop, std::move(stores))) {
      has_progress |= result.has_value();
      if (outcome) outcome = result;
    }
  }
  co_return outcome || roster ? outcome : roster;
}

Task<Result<bool>> CatalogLog::try_acquire_lease(Job& job, uint64_t lease_id) {
  wire::SyncCatalogRequest request;
  request.set_lease_id(lease_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await exchange_records(job, std::move(request)));
  CO_RETURN_IF_ERROR(co_await return_records(job));
  co_return !response.is_lease_refused();
}

Task<> CatalogLog::update_lease(Job& job, uint64_t lease_id, bool releases_lease) const {
  wire::SyncCatalogRequest request;
  *request.mutable_after() = cursor_;
  request.set_lease_id(lease_id);
  request.set_releases_lease(releases_lease);
  std::ignore = co_await run_with_timeout(job.get_loop(), kCatalogLeaseDuration / 3,
                                          job.call_ledger(request));
}

Task<Result<wire::SyncCatalogResponse>> CatalogLog::exchange_records(
    Job& job, wire::SyncCatalogRequest request, std::optional<Duration> request_timeout) {
  std::optional<wire::SyncCatalogResponse> first_page;
  for (bool has_more = true; has_more; request.Clear()) {
    *request.mutable_after() = cursor_;
    auto call = job.call_ledger(request);
    if (request_timeout) call = run_with_timeout(job.get_loop(), *request_timeout, std::move(call));
    CO_ASSIGN_OR_RETURN(wire::SyncCatalogResponse page, co_await call);
    if (!first_page) first_page = page;
    has_more = page.has_more();
    roster_version_ = page.roster_version();
    ledger_unix_time_s_ = page.unix_time_s();
    untraced_address_ = ChunkAddress::from_bytes(page.untraced_address());
    CO_RETURN_IF_ERROR(co_await apply_page(job, std::move(page)));
  }
  co_await fetch_absent_records(job);
  co_return *std::move(first_page);
}

Task<Result<>> CatalogLog::apply_page(Job& job, wire::SyncCatalogResponse page) {
  if (page.is_reset() && !addresses_at_ledger_.empty()) {
    addresses_at_ledger_.clear();
  } else if (page.last().digest() == cursor_.digest()) {
    co_return {};
  }
  Records received;
  for (const wire::CatalogRecord& record : page.records()) {
    CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(record.address(), "address"));
    const bool is_intact = add_record(address, record.value());
    if (is_intact) addresses_at_ledger_.insert(address);
    received[address] = is_intact ? record.value() : "";
  }
  cursor_ = page.last();
  auto write = [received = std::move(received), is_reset = page.is_reset(),
                cursor = cursor_](Database& database) -> Result<> {
    if (is_reset) RETURN_IF_ERROR(database.execute("UPDATE catalog_records SET is_at_ledger = 0"));
    for (const auto& [address, value] : received) {
      RETURN_IF_ERROR(write_record(database, address, value, !value.empty()));
    }
    return database.execute("UPDATE catalog_cursor SET sequence = ?, digest = ?",
                            {cursor.sequence(), Blob{cursor.digest()}});
  };
  co_return co_await job.get_state().submit_mutation(std::move(write)).wait_for_result();
}

}  // namespace larkspur
