#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/catalog/ids.hpp"
#include "client/home/secret.hpp"
#include "wire/home.pb.h"

namespace larkspur {

// Returns the record of `entry`, which depends only on the arguments.
std::string encrypt_catalog_entry(const CipherKey& catalog_key, wire::CatalogEntry entry);
// Returns the record through which `secret` leads to the catalog key of `earlier_secret`.
std::string encrypt_key_record(const Secret& secret, const Secret& earlier_secret);
// With the last two, a team's record stays detached from its project even if it becomes readable.
enum class LossKind { kPlain, kTeamManifest, kTeamRecord };
// Returns the record which states that the owner has accepted the loss of record `lost_address`.
std::string encrypt_loss_record(const CipherKey& catalog_key, const ChunkAddress& lost_address,
                                LossKind kind = LossKind::kPlain);
Result<wire::CatalogEntry> decrypt_catalog_entry(const CipherKey& catalog_key,
                                                 std::string_view record);
bool can_decrypt_record(const CipherKey& catalog_key, std::string_view record);
// Returns `record`, followed by the other records of its entry if one of `catalog_keys` decrypts
// it.
std::vector<std::string> list_record_variants(std::span<const CipherKey> catalog_keys,
                                              const std::string& record);

// Returns the form in which names are compared: without letter case and what pasting changes.
std::string fold_name(std::string_view name);
// Returns "NAME" for "NAME (2)" and "NAME (detached) (2)".
std::string_view remove_name_suffixes(std::string_view name);
// Returns the ID in "NAME@ID", which tells apart uploads of one name and does not reveal the link.
std::string compute_upload_id(const wire::CatalogEntry& entry);
// Returns whether `name` has the form "NAME@ID".
bool has_upload_id(std::string_view name);
// Returns "NAME" for each of `uploads`, or "NAME@ID" if several have that name.
std::vector<std::string> list_unique_names(const std::vector<wire::CatalogEntry>& uploads);

// Returns the edit that has produced the link of `entry`, or null.
const wire::CatalogEdit* find_edit(const wire::CatalogEntry& entry);

// Returns the id of the edit that has produced `link`, for an entry without an `operation_id`.
OperationId derive_edit_id(std::string_view link);

// The link that a project has had at the entry with `revision`.
struct ProjectVersion {
  std::string link;
  uint64_t revision = 0;

  bool operator==(const ProjectVersion&) const = default;
  // The result leads to that project, like the one from CatalogIndex::get_project_id.
  ProjectId compute_id() const;
};

// The first record of an operation.
struct AppliedOperation {
  ProjectVersion version;
  ChunkAddress address;
};

// Each link of a catalog is in exactly one state, so that no record can hide a link.
enum class UploadState { kListed, kForgotten, kReplaced };

// The uploads that a set of catalog records describes, whatever the order of their arrival. For
// each link, the entry with the highest revision counts.
class CatalogIndex {
 public:
  explicit CatalogIndex(const Secret& secret);

  // Skips the records that no known key decrypts. Fails with kUnsupportedVersion, but only for
  // a record under the current key, so that the holder of a replaced one cannot block the catalog.
  Result<> add_records(std::map<ChunkAddress, std::string> records);
  // These five are for a team, whose records TeamReplay decrypts and filters.
  void add_decrypted_record(const ChunkAddress& address, wire::CatalogEntry entry);
  void add_address(const ChunkAddress& address) { decrypted_addresses_.insert(address); }
  void add_unknown_entry(const ChunkAddress& address) { unknown_team_entries_.insert(address); }
  void mark_undecided(const std::string& link) { undecided_links_.insert(link); }
  void mark_undecided_name(std::string_view name);
  // Fails with kUnavailable if a record that cannot be validated now may have replaced, renamed or
  // forgotten the upload that has `link` or has replaced it.
  Result<> check_decided(const std::string& link) const;
  Result<> check_decided(const ProjectId& id) const;
  // `has_match` tells whether a listed upload has `name` now.
  Result<> check_name_decided(std::string_view name, bool has_match) const;
  Result<> check_all_decided() const;
  // Returns whether `key` decrypts a record that no known key does.
  bool is_key_missing(const CipherKey& key) const;
  Result<> add_key(const CipherKey& key);
  size_t get_undecrypted_count() const { return undecrypted_records_.size(); }
  // Returns how many records of a team are under a lost secret, and not accepted as lost.
  size_t count_unknown_team_entries() const;
  // Returns the undecrypted records that are too long to hold only a key or an accepted loss.
  std::set<ChunkAddress> list_undecrypted_entries() const;
  const std::vector<CipherKey>& get_catalog_keys() const { return catalog_keys_; }
  uint64_t get_last_revision() const { return last_revision_; }
  // Returns whether the secret was rotated, and all its earlier keys are known. A record that does
  // not decrypt was then written under none of the owner's secrets, but by an attacker.
  bool has_all_replaced_keys() const {
    return generation_ > 0 && std::ssize(catalog_keys_) > generation_;
  }
  // Returns, by the token of a wire::UploadCharge, how much of it the entries' costs include.
  const std::map<int64_t, Amount>& get_counted_charges() const { return counted_charges_; }
  const std::set<ChunkAddress>& get_decrypted_addresses() const { return decrypted_addresses_; }
  const std::set<ChunkAddress>& get_key_record_addresses() const { return key_record_addresses_; }
  bool is_loss_accepted(const ChunkAddress& address) const {
    return lost_addresses_.contains(address);
  }

  // Returns the oldest upload first.
  std::vector<wire::CatalogEntry> list_uploads(UploadState state = UploadState::kListed) const;
  // Returns the earliest entry of each link, with its `replaced_link` and its name at that time.
  const std::map<std::string, wire::CatalogEntry>& get_first_entries() const {
    return first_entries_;
  }
  // Returns the latest entry before `revision` in which `link` has replaced another link, or null.
  const wire::CatalogEntry* find_replacement(const std::string& link, uint64_t revision) const;
  // Returns the revision since which the listed upload with `link` has had its present name, or 0
  // if it has had no other.
  uint64_t find_naming_revision(const std::string& link) const;
  // Returns the first entry whose cost includes the charge with `token`.
  std::optional<ProjectVersion> find_charged_version(int64_t token) const;
  std::optional<AppliedOperation> find_operation(OperationId id) const;
  // Returns whether a replacement of `link` or of its successors before `revision` is a removal.
  bool has_removal_before(const std::string& link, uint64_t revision) const;
  // Returns the upload that has exactly `link`, in any state.
  std::optional<wire::CatalogEntry> find_entry(const std::string& link) const;
  // Returns the listed upload that has `link` or has replaced it.
  std::optional<wire::CatalogEntry> find_link(const std::string& link) const;
  // Returns the id of the project that has had the link of `upload`, an entry of this index, last.
  ProjectId get_project_id(const wire::CatalogEntry& upload) const;
  // The same for the result of find_link.
  std::optional<ProjectId> find_project_id(const std::string& link) const;
  // Returns the project's present entry, unless it is forgotten.
  std::optional<wire::CatalogEntry> find_project(const ProjectId& id) const;
  // The same, but also for a forgotten one.
  std::optional<wire::CatalogEntry> find_last_entry(const ProjectId& id) const;
  bool is_same_project(const ProjectId& left_id, const ProjectId& right_id) const;
  // `put` can list a replaced link again as another project, to which find_link then leads. These
  // two are for a reference that has a link, but no ProjectId.
  //
  // Returns the listed project that had `link` at `revision`.
  std::optional<wire::CatalogEntry> find_continuation(std::string link, uint64_t revision) const;
  // Returns the result of find_link, followed by the other listed uploads that have had `link`.
  std::vector<wire::CatalogEntry> list_continuations(const std::string& link) const;
  // Returns how many entries have replaced `link`.
  size_t count_replacements(const std::string& link) const;
  // Returns whether any link of the listed upload of `link` has had that verdict for exactly
  // `path`, or `link` or one of its successors has had it for a directory above `path`.
  bool was_safe_to_erase(const std::string& link, const std::string& path) const;
  // Finds the listed upload "NAME" or "NAME@ID". Without an exact match, it ignores letter case
  // and what pasting changes. ID may be that of an earlier link. Fails with kInvalidArgument if
  // several uploads match, and with kUnavailable if an undecided record may change the result.
  Result<std::optional<wire::CatalogEntry>> find_name(std::string_view name) const;
  // Returns the address of the record that counts for the known `link`.
  const ChunkAddress& get_record_address(const std::string& link) const {
    return items_.at(link).address;
  }

 private:
  struct Item {
    ChunkAddress address;
    wire::CatalogEntry entry;
    std::set<uint64_t> listing_revisions;   // Of the entries that are no amendments.
    std::map<uint64_t, std::string> names;  // By revision. A forgotten upload has none.
  };

  void add_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns the item that has replaced `item` since it was last listed, or null.
  const Item* find_successor(const Item& item) const;
  // Returns the item that stands for `item` now, which may be itself.
  const Item& find_current_item(const Item& item) const;
  bool is_replaced(const Item& item) const;
  void add_operation(OperationId id, const ChunkAddress& address, const wire::CatalogEntry& entry);
  std::optional<ProjectVersion> find_next_version(const ProjectVersion& version) const;
  // Returns the revision since which the project that had `link` before `end_revision` has had it.
  uint64_t find_start_revision(const std::string& link, uint64_t end_revision) const;
  // Returns the id of the earliest version that find_next_version leads to the last listing of
  // `link`.
  ProjectId find_first_id(std::string link) const;
  const wire::CatalogEntry* find_last_entry(ProjectVersion version) const;

  int generation_;
  std::vector<CipherKey> catalog_keys_;
  std::map<int64_t, Amount> counted_charges_;
  std::set<ChunkAddress> decrypted_addresses_;
  std::set<ChunkAddress> key_record_addresses_;
  std::set<ChunkAddress> lost_addresses_;
  std::map<ChunkAddress, std::string> undecrypted_records_;
  std::map<std::string, Item> items_;                        // By link.
  std::map<std::string, wire::CatalogEntry> first_entries_;  // By link.
  // By link and revision. An addition of release 0.3.0 can repeat a link from before a removal.
  std::map<std::pair<std::string, uint64_t>, wire::CatalogEntry> replacements_;
  // By replaced link and revision: the link of each replacement.
  std::map<std::string, std::map<uint64_t, std::string>> replacing_links_;
  // By replaced link: the revision and the link of the latest replacement.
  std::map<std::string, std::pair<uint64_t, std::string>> successors_;
  std::map<std::string, std::set<std::string>> verified_links_;  // By the path of the verdict.
  std::map<int64_t, std::pair<uint64_t, std::string>> charged_links_;  // With the revision.
  std::map<ProjectId, ProjectVersion> versions_;
  std::map<OperationId, AppliedOperation> operations_;
  // Both results need a walk through all versions of a project. Each new entry clears them.
  mutable std::map<std::string, ProjectId> cached_project_ids_;
  mutable std::map<ProjectId, std::string> cached_last_links_;
  std::set<std::string> undecided_links_;
  std::set<std::string> undecided_names_;  // See fold_name.
  std::set<ChunkAddress> unknown_team_entries_;
  uint64_t last_revision_ = 0;
};

}  // namespace larkspur
