#pragma once

#include <memory>

#include "client/catalog/catalog_index.hpp"

namespace larkspur {

// How far a listing can be trusted.
struct CatalogStatus {
  bool is_synchronized = false;
  size_t unreadable_count = 0;
  Result<> completeness;  // Fails if the listing may lack an upload.
};

// The catalog at one moment, and what it may lack. It never changes, and a copy shares its index.
class CatalogSnapshot {
 public:
  const CatalogIndex& get_index() const [[clang::lifetimebound]] { return *index_; }
  CatalogStatus get_status() const;

  // Fails if the index may lack an upload.
  Result<> check_listing() const;
  // Also fails for an undecrypted entry, which may be an attacker's or the owner's. Whoever acts on
  // a name or an entry needs this.
  Result<> check_current() const;
  // check_current that also fails if a record is undecided, or if the nodes may lack one.
  Result<> check_complete() const;
  Result<> check_replicated() const { return replication_; }
  // Also true if the owner has accepted their loss, since they may return.
  bool has_unknown_entries() const { return !list_unknown_entries().empty(); }
  // Returns whether an unreadable record may be a later entry of `link`.
  bool may_be_overridden(const std::string& link) const;
  // Returns the listed upload that has `link` or has replaced it.
  Result<wire::CatalogEntry> get_upload(const std::string& link) const;

 private:
  friend class Catalog;

  explicit CatalogSnapshot(const Secret& secret) : index_(std::make_shared<CatalogIndex>(secret)) {}

  // Copies the index first if another snapshot has it.
  CatalogIndex& get_mutable_index();
  size_t count_unreadable_records() const;
  // Returns the absent records whose loss the owner has not accepted.
  std::set<ChunkAddress> list_missing_records() const;
  // Returns the absent records and the undecrypted entries.
  std::set<ChunkAddress> list_unknown_entries() const;
  // Returns those of them whose loss the owner has not accepted.
  std::set<ChunkAddress> list_blocking_records() const;

  std::shared_ptr<CatalogIndex> index_;
  std::set<ChunkAddress> absent_addresses_;       // See CatalogLog.
  std::optional<ChunkAddress> untraced_address_;  // Likewise.
  bool has_all_earlier_generations_ = false;
  // Of the last exchange with the ledger.
  Result<> exchange_ = make_error(ErrorCode::kLedgerUnavailable, "it was not requested");
  Result<> indexing_;  // A failure is permanent, because the index has dropped records.
  Result<> replication_;
  // By the link of each appended entry: the records that were unknown then, and so cannot override
  // it.
  std::map<std::string, std::set<ChunkAddress>> superseded_records_;
};

}  // namespace larkspur
