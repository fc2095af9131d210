#pragma once

#include "client/archive/result_cache.hpp"
#include "client/catalog/team_decryption.hpp"
#include "client/network_session/job.hpp"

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
  Task<Result<>> update_index(Job& job, std::shared_ptr<CatalogIndex>& index);
  // Returns whether update_index has completed since the last add_records with a new record.
  bool has_indexed_all_records() const { return !has_unindexed_records_; }
  // Makes update_index request the manifests again that it could not read.
  void retry_undecided_records();
  // Makes update_index also read those of the accepted versions again, as a new home does.
  void revalidate_accepted_records();
  // Fails if the other members would reject `entry` from a writer.
  Task<Result<>> check_writer_entry(Job& job, wire::CatalogEntry entry);

  // Returns the missing chunks of the undecided records' own links, except those that it has
  // returned since the last forget_claims. The first record of each project precedes the others.
  std::vector<wire::ChunkAbsence> take_missing_chunks();
  void forget_claims() { taken_chunks_.clear(); }

  const std::map<ChunkAddress, UndecidedRecord>& get_undecided_records() const {
    return undecided_records_;
  }
  RecordCounts count_records(uint32_t member_number) const;
  std::vector<Secret> list_unpublished_secrets(const Team& team) const {
    return decryption_.list_unpublished_secrets(team);
  }
  // Returns the signed record with the highest sequence, or no bytes.
  const std::string& get_latest_record() const { return latest_record_.second; }

 private:
  // What the comparisons of one update of the index share.
  struct Round;

  Task<Result<>> add_results(Round& round, std::vector<Replacement> replacements);
  Task<> compare_manifests(Round& round, Replacement replacement);

  TeamDecryption decryption_;
  std::pair<int64_t, std::string> latest_record_;  // With its sequence.
  ExtensionResults results_;
  bool is_index_current_ = false;
  bool has_unindexed_records_ = false;
  bool trusts_stored_extensions_ = true;
  std::map<ChunkAddress, UndecidedRecord> undecided_records_;
  std::set<std::pair<int64_t, ChunkAddress>> taken_chunks_;  // With the sequence of their record.
  std::map<uint32_t, RecordCounts> record_counts_;
};

}  // namespace larkspur
