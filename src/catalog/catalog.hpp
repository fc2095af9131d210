#pragma once

#include "archive/link.hpp"
#include "catalog/catalog_log.hpp"
#include "home/catalog_index.hpp"

namespace larkspur {

// The list of an account's finished uploads. Calls must not overlap.
class Catalog {
 public:
  // The entry to write, or nullopt if the catalog needs no change.
  using Change = Result<std::optional<wire::CatalogEntry>>;
  using Modifier = std::function<Result<>(wire::CatalogEntry&)>;

  // Both also store on the nodes the records that an interrupted command or an earlier release did
  // not. Fails unless the ledger answers.
  static Task<Result<Catalog>> open_synchronized(Session& session);
  // Uses the home's copy if the ledger does not answer promptly. The copy may lack an upload or
  // give a project's earlier link, so the caller only shows it, and ends with check_listing.
  static Task<Result<Catalog>> open_for_listing(Session& session);

  const CatalogIndex& get_index() const { return index_; }
  bool is_synchronized() const { return synchronization_.has_value(); }
  size_t get_unreadable_count() const {
    return list_missing_records().size() + index_.get_undecrypted_count();
  }
  // Fails if the index may lack an upload.
  Result<> check_listing() const;
  // Also fails if the nodes may lack a record.
  Result<> check_complete() const;

  // Writes the result of `compute_change` by compare-and-swap: if another computer has changed the
  // catalog meanwhile, it updates the index and calls `compute_change` again.
  Task<Result<>> apply_change(std::function<Task<Change>()> compute_change);
  // The same, and then stores the entry on the nodes.
  Task<Result<>> apply_replicated_change(std::function<Task<Change>()> compute_change);
  // apply_change for a `compute_change` that pays for chunks. It waits for the catalog's lease, so
  // that concurrent writers do not each pay again.
  Task<Result<>> apply_paid_change(std::function<Task<Change>()> compute_change);
  // Applies `modify` to the listed upload that has `link` or has replaced it.
  Task<Result<>> modify_upload(std::string link, Modifier modify);
  // Returns once the recovery key leads to the listed `link` even if the home is lost and the
  // ledger is restored from an older backup.
  Task<Result<>> replicate_link(Link link);
  // replicate_link that also fails if a missing record may have forgotten the upload.
  Task<Result<>> confirm_link(Link link);
  // Sends every decrypted record to the ledger and the nodes again, including superseded ones. It
  // does not wait through an outage.
  Task<Result<>> replicate_all_records();
  // Stores on the nodes again the records that lead to earlier catalog keys.
  Task<Result<>> replicate_key_records();
  // Records for all homes that the missing records are lost, so that check_listing ignores them,
  // and returns their count. Fails unless each member and standby answers that it has no copy.
  Task<Result<size_t>> accept_lost_records();

 private:
  Catalog(Session& session, CatalogLog log)
      : session_(&session), log_(std::move(log)), index_(session.get_secret()) {}

  static Task<Result<Catalog>> open(Session& session, bool needs_ledger);
  // Reads the records that only the home's other secrets decrypt, and appends key records, through
  // which every holder of the current secret reads them too.
  Task<Result<>> add_missing_keys();
  Task<Result<>> append_key_record(Secret other_secret);
  // Returns the absent records whose loss the owner has not accepted.
  std::set<ChunkAddress> list_missing_records() const;
  // Requests the missing records again, because their holders may have returned.
  Task<Result<>> fetch_missing_records();
  Task<Result<>> wait_for_lease(uint64_t lease_id);
  Task<Change> compute_modification(const std::string& link, const Modifier& modify) const;
  Result<wire::CatalogEntry> get_upload(const std::string& link) const;

  Session* session_;
  CatalogLog log_;
  CatalogIndex index_;
  Result<> synchronization_;
  Result<> replication_;
  std::set<std::string> written_links_;  // Of the entries that apply_change has appended.
};

}  // namespace larkspur
