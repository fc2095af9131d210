#pragma once

#include <map>
#include <set>

#include "client/network_session/job.hpp"
#include "common/rpc/catalog_rpc.hpp"

namespace larkspur {

// The encrypted records of an account's catalog, as a set that only grows. The home, the ledger
// and the nodes each have all records, so any of them restores the others. Calls must not overlap.
class CatalogLog {
 public:
  using Records = std::map<ChunkAddress, std::string>;

  // Reads the home's copy.
  static Task<Result<CatalogLog>> load(Job& job);

  // Adds the records that other processes have written to the home's copy since.
  Task<Result<>> read_home_records(Job& job);

  // Returns the intact records that no earlier call has returned.
  Records take_new_records() { return std::exchange(new_records_, {}); }
  bool has_new_records() const { return !new_records_.empty(); }
  const Records& get_records() const { return records_; }
  // With these keys, a record whose group does not answer is stored as another variant.
  void set_catalog_keys(std::vector<CipherKey> keys) { catalog_keys_ = std::move(keys); }
  // Returns the records of which only the address is known, and get_untraced_address.
  std::set<ChunkAddress> list_absent_addresses() const;
  // See wire::SyncCatalogResponse.
  const std::optional<ChunkAddress>& get_untraced_address() const { return untraced_address_; }

  const std::set<ChunkAddress>& get_replicated_addresses() const { return replicated_addresses_; }
  // Returns that of its last answer, or 0.
  int64_t get_ledger_unix_time() const { return ledger_unix_time_s_; }
  // Returns the version of a team's roster, if the ledger has named it since the last call.
  std::optional<int64_t> take_roster_version() { return std::exchange(roster_version_, {}); }

  // Exchanges the records that the home or the ledger lacks, in one request if none does. With
  // `request_timeout`, it does not wait through an outage of the ledger.
  Task<Result<>> synchronize(Job& job, std::optional<Duration> request_timeout = {});
  // Returns whether this object has read the ledger's whole log. It may overlap other calls.
  Task<Result<bool>> check_cursor(Job& job) const;
  // Appends `value`, unless the ledger has records that this object had not seen. Returns whether
  // it did; otherwise those records are now known. A team's `value` is the ciphertext of a record,
  // whose sequence will exceed that of `latest_team_record`.
  Task<Result<bool>> append_if_current(Job& job, std::string value, std::string latest_team_record);
  // Appends `value` unless the ledger has it.
  Task<Result<>> append_record(Job& job, std::string value);
  // Returns once the ledger has the known record `address` intact, and a majority of its group has
  // signed receipts.
  Task<Result<>> replicate_record(Job& job, ChunkAddress address);
  // The same for the records that append_if_current has added.
  Task<Result<>> replicate_appended_records(Job& job);
  // Adds a known record to those, because the answer to its append was lost.
  void mark_appended(const ChunkAddress& address) {
    if (!replicated_addresses_.contains(address)) appended_addresses_.insert(address);
  }
  // Stores on nodes those of the known `addresses` that this home has not stored yet. It does not
  // wait through an outage.
  Task<Result<>> replicate_backlog(Job& job, std::set<ChunkAddress> addresses);
  // Makes replicate_backlog also store the records for which this home has seen receipts.
  void clear_replicated_addresses() { replicated_addresses_.clear(); }
  // Takes the catalog's lease, unless another writer has it, and reads the new records.
  Task<Result<bool>> try_acquire_lease(Job& job, uint64_t lease_id);
  // Renews or releases the lease. If that fails, it expires.
  Task<> update_lease(Job& job, uint64_t lease_id, bool releases_lease) const;

 private:
  CatalogLog() = default;

  Result<> read_home(sqlite::Database& database);
  // Returns whether `value` matches `address`.
  bool add_record(const ChunkAddress& address, const std::string& value);
  // Sends `request` and reads all pages. Returns the first one.
  Task<Result<wire::SyncCatalogResponse>> exchange_records(
      Job& job, wire::SyncCatalogRequest request, std::optional<Duration> request_timeout = {});
  // Sends the records that the ledger lacks, so that no new record precedes its base there.
  Task<Result<>> return_records(Job& job, std::optional<Duration> request_timeout = {});
  Task<Result<bool>> append_team_record(Job& job, std::string ciphertext,
                                        std::string latest_record);
  Task<Result<>> apply_page(Job& job, wire::SyncCatalogResponse page);
  // Stores the copy of a team's roster on the nodes, unless this home has done so.
  Task<Result<>> replicate_roster(Job& job);
  Task<Result<>> store_record(Job& job, ChunkAddress address, wire::Signed proof);
  Task<Result<wire::Signed>> fetch_proof(Job& job, std::string value);
  Task<Result<>> store_backlog_record(Job& job, ChunkAddress address);
  Task<Result<>> probe_backlog_record(Job& job, ChunkAddress address);
  Task<> fetch_absent_records(Job& job);
  Task<> fetch_absent_record(Job& job, ChunkAddress address);

  std::vector<CipherKey> catalog_keys_;
  wire::CatalogCursor cursor_;
  std::optional<int64_t> roster_version_;
  Records records_;
  Records new_records_;
  std::set<ChunkAddress> absent_addresses_;
  std::optional<ChunkAddress> untraced_address_;
  // The absent records that the nodes were asked for since the last `synchronize` began.
  std::set<ChunkAddress> requested_addresses_;
  std::set<ChunkAddress> addresses_at_ledger_;  // Of the records that the ledger has intact.
  // The records for which this home has seen receipts, and an id for each such roster.
  std::set<ChunkAddress> replicated_addresses_;
  std::map<ChunkAddress, wire::Signed> unused_proofs_;
  std::set<ChunkAddress> appended_addresses_;  // Until the nodes have them.
  int64_t ledger_unix_time_s_ = 0;
  int64_t home_record_count_ = 0;  // At the last read_home_records.
};

}  // namespace larkspur
