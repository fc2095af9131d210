#pragma once

#include "archive/result_cache.hpp"
#include "catalog/team_replay.hpp"
#include "session/job.hpp"

namespace larkspur {

// Turns the records of the session's team into an index. It compares the manifests that TeamReplay
// needs, and keeps the results in the home. Calls must not overlap.
class TeamValidator {
 public:
  // Skips the records that the ledger has not signed for this team. An earlier command has verified
  // those in `verified_addresses`.
  void add_records(Job& job, const std::map<ChunkAddress, std::string>& records,
                   const std::set<ChunkAddress>& verified_addresses);
  // Replaces `index` if anything has changed since the last call. Fails with kUnsupportedVersion,
  // but only for an owner's record.
  Task<Result<>> update_index(Job& job, CatalogIndex& index);
  // Makes update_index request the manifests again that it could not read.
  void retry_undecided_records();
  // Fails if the other members would reject `entry` from a writer.
  Task<Result<>> check_writer_entry(Job& job, wire::CatalogEntry entry);

  // Returns the missing chunks of the undecided records, except those that it has returned since
  // the last retry_undecided_records.
  std::vector<wire::ChunkAbsence> take_missing_chunks();

  std::set<ChunkAddress> list_undecided_addresses() const;
  size_t count_rejected_records(uint32_t member_number) const {
    return rejected_authors_.count(member_number);
  }

 private:
  using ChunkCache = ResultCache<ChunkAddress, Payload>;

  Result<> decrypt_records(const Team& team);
  Task<Result<>> add_results(Job& job, std::vector<Replacement> replacements);
  Task<> compare_manifests(Job& job, ChunkCache& cache, Replacement replacement);

  std::map<ChunkAddress, wire::TeamRecord> encrypted_records_;
  TeamEntries entries_;
  ExtensionResults results_;
  bool is_index_current_ = false;
  std::map<ChunkAddress, UndecidedRecord> undecided_records_;
  std::set<std::pair<int64_t, ChunkAddress>> taken_chunks_;  // With the sequence of their record.
  std::multiset<uint32_t> rejected_authors_;
};

}  // namespace larkspur
