#pragma once

#include <set>

#include "client/network_session/job.hpp"

// The chunks that a verification has found without a holder, and none has proved since. A chunk has
// the same address under every name, so no edit of a project changes them.
namespace larkspur {

// The first 8 bytes of chunk addresses. Sorted and distinct.
using AddressPrefixes = std::vector<uint64_t>;

Task<Result<AddressPrefixes>> read_damaged_chunks(Job& job);
// Each damaged chunk that the home stores gets a higher sequence number. Returns the highest among
// the present ones, or 0.
Result<int64_t> query_damage_sequence(sqlite::Database& state);
// Returns when the latest damage was found. It is only shown, and orders nothing.
Task<Result<int64_t>> read_damage_unix_time(Job& job);
// Stores `chunks` as one finding of this home.
Task<Result<>> add_damaged_chunks(Job& job, AddressPrefixes chunks);
// Returns a value for wire::Verdict::finding_id.
int64_t generate_finding_id(Job& job);

// Stores the results of one verification's probes in the home. Without a home it stores nothing.
class DamageRecorder {
 public:
  explicit DamageRecorder(Job& job) : job_(job) {}

  // Precedes each probe. A proof clears only the damage that was stored before the first call of
  // its round, because a later finding may be later than the proof too.
  Task<Result<>> prepare_round();
  void end_round() { known_prefixes_.reset(); }
  void add_result(const ChunkAddress& address, bool has_holder);
  Task<Result<>> wait_for_commit() const;

  Job& get_job() const { return job_; }
  // Is 0 until a chunk was missing.
  int64_t get_finding_id() const { return finding_id_; }
  AddressPrefixes list_missing_chunks() const { return {missing_.begin(), missing_.end()}; }
  AddressPrefixes list_cleared_chunks() const { return {cleared_.begin(), cleared_.end()}; }

 private:
  void submit_mutation(StateDatabase::Mutation mutation);

  Job& job_;
  std::optional<AddressPrefixes> known_prefixes_;
  int64_t known_sequence_ = 0;
  int64_t finding_id_ = 0;
  std::set<uint64_t> missing_;
  std::set<uint64_t> cleared_;
  std::vector<SharedResult<void>> commits_;
};

}  // namespace larkspur
