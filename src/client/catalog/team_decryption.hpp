#pragma once

#include "client/catalog/team_replay.hpp"

namespace larkspur {

// Decrypts the records of a team. A restore can lose a roster, and with it the secret of some
// records. A home that has kept that secret passes it on in a key record.
class TeamDecryption {
 public:
  void add_record(const ChunkAddress& address, wire::TeamRecord record) {
    pending_records_.emplace(std::pair(record.sequence(), address), std::move(record));
  }
  // Returns whether the entries have changed. Fails with kUnsupportedVersion, but only for an
  // owner's record.
  Result<bool> decrypt_records(const Team& team);

  const TeamEntries& get_entries() const { return entries_; }
  // Returns the retired secrets of `team` that decrypt a record, and that no key record has.
  std::vector<Secret> list_unpublished_secrets(const Team& team) const;

 private:
  using Records = std::map<std::pair<int64_t, ChunkAddress>, wire::TeamRecord>;  // By sequence.

  // Returns whether the entry has changed.
  Result<bool> decrypt_record(const Team& team, const ChunkAddress& address,
                              const wire::TeamRecord& record);
  // A roster's secret replaces a lost one for all later records. So a writer can have used a lost
  // one only before any record under that of the roster, and never instead of the first.
  bool may_have_lost_secret(const wire::TeamRecord& record) const;

  Records pending_records_;
  Records undecrypted_records_;
  TeamEntries entries_;
  std::map<uint32_t, int64_t> first_sequences_;  // By generation, under the roster's secrets.
  std::set<CipherKey> published_keys_;
  std::set<CipherKey> used_keys_;
};

}  // namespace larkspur
