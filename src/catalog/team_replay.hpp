#pragma once

#include "catalog/catalog_index.hpp"
#include "home/team.hpp"

// Decides which of a team's records count. It does no I/O, and its result depends only on the set
// of records and on their manifests, so all members agree. See docs/design/teams.md.
namespace larkspur {

// An earlier link of a project, and the link that a writer has put in its place.
struct Replacement {
  std::string earlier_link;
  std::string link;
  // The ledger has attested their absence, so the comparison never reads these chunks.
  std::set<ChunkAddress> absent_addresses{};

  bool operator<(const Replacement& other) const {
    return std::tie(earlier_link, link, absent_addresses) <
           std::tie(other.earlier_link, other.link, other.absent_addresses);
  }
};

struct ExtensionResult {
  bool is_extension = false;
  // The chunks that cannot be read now. If there are any, the replacement is undecided.
  std::set<ChunkAddress> missing_addresses{};
};
using ExtensionResults = std::map<Replacement, ExtensionResult>;

struct TeamEntry {
  std::set<ChunkAddress> addresses;  // Of its variants.
  wire::TeamRole role = wire::TEAM_ROLE_NONE;
  uint32_t member_number = 0;
  Result<wire::CatalogEntry> entry;
  wire::ChunkAbsence absence{};
};
using TeamEntries = std::map<int64_t, TeamEntry>;  // By sequence.

// A writer's record whose manifest cannot be read now.
struct UndecidedRecord {
  int64_t sequence = 0;
  std::set<ChunkAddress> missing_addresses;
};

// Fails if the record has no valid entry. The entry's revision becomes the record's sequence.
Result<wire::CatalogEntry> decrypt_team_entry(const Team& team, const wire::TeamRecord& record);

class TeamReplay {
 public:
  // Assumes that each replacement without a result is an extension. `results` must outlive it.
  TeamReplay(const Secret& secret, const TeamEntries& entries, const ExtensionResults& results);

  // Adds a later entry of a writer, or returns why no member would.
  Result<> add_writer_entry(const ChunkAddress& address, wire::CatalogEntry entry);

  CatalogIndex index;
  std::vector<Replacement> assumptions;
  std::map<ChunkAddress, UndecidedRecord> undecided_records;
  std::multiset<uint32_t> rejected_authors;  // A member number for each rejected or undecided one.

 private:
  // What later records say about a writer's record.
  struct Objection {
    int64_t first_sequence = 0;  // Of those records.
    std::set<ChunkAddress> absent_addresses{};
    bool is_discarded = false;  // By an owner.
  };

  void collect_objections(const TeamEntries& entries);
  Result<> add_writer_version(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns nullopt while the replacement in `entry` is undecided.
  std::optional<bool> evaluate_replacement(const ChunkAddress& address,
                                           const wire::CatalogEntry& entry);
  // Lists a version that does not count for its project as an upload of its own.
  void list_detached_entry(const ChunkAddress& address, wire::CatalogEntry entry, int64_t sequence);
  void accept_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns whether `entry` must wait for an undecided record, and then marks its links too.
  bool defer_entry(const wire::CatalogEntry& entry);
  std::optional<wire::CatalogEntry> find_listed(const std::string& link) const;
  bool is_name_taken(std::string_view name);
  std::string choose_free_name(const std::string& name);

  const ExtensionResults& results_;
  std::map<int64_t, Objection> objections_;  // By the sequence of the writer's record.
  // By Objection::first_sequence, so that no record before it changes its meaning.
  std::map<int64_t, std::pair<ChunkAddress, wire::CatalogEntry>> detached_entries_;
  std::map<std::string, std::set<std::string>> links_;  // By folded name; also unlisted ones.
  std::map<std::string, int> last_numbers_;             // By name.
};

}  // namespace larkspur
