#pragma once

#include "client/catalog/catalog_index.hpp"
#include "client/home/team.hpp"

// Decides which of a team's records count. It does no I/O, and its result depends only on the set
// of records and on their manifests, so all members agree. See docs/design/teams.md.
namespace larkspur {

// An earlier link of a project, and the link that a writer has put in its place.
struct Replacement {
  std::string earlier_link;
  std::string link;
  // The ledger has attested their absence, so the comparison never reads these chunks of `link`.
  std::set<ChunkAddress> absent_addresses{};

  bool operator<(const Replacement& other) const {
    return std::tie(earlier_link, link, absent_addresses) <
           std::tie(other.earlier_link, other.link, other.absent_addresses);
  }
};

struct ExtensionResult {
  bool is_extension = false;
  bool is_undecided = false;  // A manifest cannot be read now.
  // The chunks of the later and of the earlier link that the nodes were asked for in vain.
  std::set<ChunkAddress> missing_addresses{};
  std::set<ChunkAddress> missing_earlier_addresses{};
};
using ExtensionResults = std::map<Replacement, ExtensionResult>;

struct TeamEntry {
  std::set<ChunkAddress> addresses;  // Of its variants.
  wire::TeamRole role = wire::TEAM_ROLE_NONE;
  uint32_t member_number = 0;
  Result<wire::CatalogEntry> entry;
  wire::ChunkAbsence absence{};
  bool is_unknown = false;  // It may be under the secret of a roster that a restore has lost.
  std::vector<int64_t> returned_sequences{};  // See wire::TeamRecord.
};
// By sequence and signature. After a restore, two records can have one sequence.
using TeamEntries = std::map<std::pair<int64_t, std::string>, TeamEntry>;

// A writer's record whose manifest cannot be read now.
struct UndecidedRecord {
  int64_t sequence = 0;
  ExtensionResult result;
  bool is_deferred = false;  // It follows another undecided record of its project.
};

// The records of one member that do not count for their project.
struct RecordCounts {
  size_t rejected_count = 0;   // No unchanged client writes these.
  size_t detached_count = 0;   // The network has lost their manifests, or never had them.
  size_t undecided_count = 0;  // They cannot be validated or decrypted now.
};

// Fails if the record has no valid entry. The entry's revision becomes the record's sequence.
Result<wire::CatalogEntry> decrypt_team_entry(const CipherKey& catalog_key,
                                              const wire::TeamRecord& record);

class TeamReplay {
 public:
  // Assumes that each replacement without a result is an extension. `results` must outlive it.
  TeamReplay(const Secret& secret, const TeamEntries& entries, const ExtensionResults& results);

  // Adds a new entry of a writer who knows all records, or returns why that writer may not write
  // it.
  Result<> add_new_writer_entry(const wire::CatalogEntry& entry);

  CatalogIndex index;
  std::vector<Replacement> assumptions;
  std::map<ChunkAddress, UndecidedRecord> undecided_records;
  std::map<uint32_t, RecordCounts> record_counts;  // By member number.

 private:
  // What later records say about a writer's record.
  struct Objection {
    int64_t first_sequence = 0;  // Of those records.
    std::set<ChunkAddress> absent_addresses{};
    bool is_discarded = false;      // By an owner.
    bool is_record_unread = false;  // So nobody has built on it until then.
  };

  using SequenceSets = std::map<std::string, std::set<int64_t>>;
  struct Bypass {
    std::string base_link;
    // The other records have counted without the detached one, and keep their meaning.
    bool is_only_for_returned_records = false;
  };

  void collect_objections(const TeamEntries& entries);
  void collect_returns(const TeamEntries& entries);
  void collect_continued_versions(const TeamEntries& entries);
  // Returns whether the loss of the version `entry` was accepted, but a record that was not lost
  // builds on it and none on its base.
  bool is_continued(const wire::CatalogEntry& entry) const {
    return continued_sequences_.contains(static_cast<int64_t>(entry.revision()));
  }
  // Returns the sequence at which the version `entry` has returned after a restore, if another
  // version has replaced its base meanwhile.
  std::optional<int64_t> find_late_return(const wire::CatalogEntry& entry) const;
  // The same for record `sequence`, if `sets` has a later one for `key`.
  std::optional<int64_t> find_rival_return(const SequenceSets& sets, const std::string& key,
                                           int64_t sequence) const;
  // Returns the sequence at which an owner has accepted that the record of `entry` is lost.
  std::optional<int64_t> find_accepted_loss(const wire::CatalogEntry& entry) const;
  bool was_lost(const wire::CatalogEntry& entry) const;
  // Returns whether `entry` was lost, and a later record may have taken its name.
  bool has_lost_name(const wire::CatalogEntry& entry) const;
  // Returns the name of `upload` after a writer's `entry` has repeated or continued it.
  std::string choose_inherited_name(const wire::CatalogEntry& upload,
                                    const wire::CatalogEntry& entry);
  // The project continues without `entry`, which is listed by itself from `sequence` on. `was_lost`
  // tells whether the members have continued without its record.
  void detach_version(const ChunkAddress& address, wire::CatalogEntry entry, int64_t sequence,
                      bool was_lost);
  // Gives an entry that builds on a detached version the link from which the project continues.
  // Returns false if nothing remains of it.
  bool bypass_detached_version(wire::CatalogEntry& entry, wire::TeamRole role) const;
  void add_owner_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns why no member accepts the entry. Its author may not have known all earlier records.
  Result<> add_writer_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns the listed upload that `entry` amends or replaces.
  std::optional<wire::CatalogEntry> find_base(const wire::CatalogEntry& entry) const;
  // Fails if the link of `entry` is one of another upload than its base.
  Result<> check_unlisted(const wire::CatalogEntry& entry) const;
  // For a writer's new upload, and an owner's whose name is lost.
  void add_upload(const ChunkAddress& address, wire::CatalogEntry entry);
  Result<> add_writer_version(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns nullopt while the replacement in `entry` is undecided.
  std::optional<bool> evaluate_replacement(const ChunkAddress& address,
                                           const wire::CatalogEntry& entry);
  // Lists a version that does not count for its project as an upload of its own.
  void list_detached_entry(const ChunkAddress& address, wire::CatalogEntry entry, int64_t sequence);
  void accept_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns whether `entry` must wait for an undecided record, and then marks its links too.
  bool defer_entry(const wire::CatalogEntry& entry, wire::TeamRole role);
  std::optional<wire::CatalogEntry> find_listed(const std::string& link) const;
  bool is_name_taken(std::string_view name);
  std::string choose_free_name(const std::string& name);

  const ExtensionResults& results_;
  std::map<int64_t, Objection> objections_;  // By the sequence of the writer's record.
  // By Objection::first_sequence, so that no record before it changes its meaning.
  std::multimap<int64_t, std::pair<ChunkAddress, wire::CatalogEntry>> detached_entries_;
  // By the link of each of those: the link that it was to replace.
  std::map<std::string, Bypass> bypassed_links_;
  std::set<std::string> detached_links_;  // Listed by list_detached_entry, and unchanged since.
  // The uploads that only lost records list. The first other record of one has listed it in their
  // absence, and so gives it its name.
  std::set<std::string> provisional_links_;
  std::set<int64_t> continued_sequences_;
  std::set<ChunkAddress> detached_addresses_;
  std::map<int64_t, int64_t> return_sequences_;  // By the sequence of the returned record.
  SequenceSets replacement_sequences_;           // By replaced link.
  // By the stem of the name. It omits the records that have returned.
  SequenceSets name_sequences_;
  std::set<std::string> used_names_;                    // Folded, and without suffixes.
  std::map<std::string, std::set<std::string>> links_;  // By folded name; also unlisted ones.
  std::map<std::string, int> last_numbers_;             // By name.
};

}  // namespace larkspur
