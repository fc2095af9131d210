#pragma once

#include "catalog/catalog_index.hpp"
#include "home/team.hpp"

// Decides which of a team's records count. It does no I/O, and its result depends only on the set
// of records and on their manifests, so all members agree. See docs/design/teams.md.
namespace larkspur {

// An earlier link of a project, and the link that a writer has put in its place.
using Replacement = std::pair<std::string, std::string>;
// The results of is_tree_extension, or nullopt if a manifest cannot be read now.
using ExtensionResults = std::map<Replacement, std::optional<bool>>;

struct TeamEntry {
  std::set<ChunkAddress> addresses;  // Of its variants.
  wire::TeamRole role = wire::TEAM_ROLE_NONE;
  uint32_t member_number = 0;
  Result<wire::CatalogEntry> entry;
};
using TeamEntries = std::map<int64_t, TeamEntry>;  // By sequence.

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
  std::set<ChunkAddress> undecided_addresses;  // Of the records whose manifests cannot be read.
  std::multiset<uint32_t> rejected_authors;  // A member number for each rejected or undecided one.

 private:
  void accept_entry(const ChunkAddress& address, wire::CatalogEntry entry);
  // Returns whether `entry` must wait for an undecided record, and then marks its links too.
  bool defer_entry(const wire::CatalogEntry& entry);
  std::optional<wire::CatalogEntry> find_listed(const std::string& link) const;
  bool is_name_taken(std::string_view name);
  std::string choose_free_name(const std::string& name);

  const ExtensionResults& results_;
  std::map<std::string, std::set<std::string>> links_;  // By folded name; also unlisted ones.
  std::map<std::string, int> last_numbers_;             // By name.
};

}  // namespace larkspur
