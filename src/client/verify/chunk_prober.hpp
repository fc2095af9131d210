#pragma once

#include <map>
#include <set>

#include "client/network_session/job.hpp"

namespace larkspur {

struct ProbeSummary {
  uint64_t chunk_count = 0;
  uint64_t under_replicated_count = 0;  // Held by some node, but not by a whole group.
  uint64_t missing_count = 0;           // Held by no node that answers.
  // The largest among the nodes that answered.
  uint64_t repair_backlog_bytes = 0;
  Duration repair_duration{};
};

struct ChunkCopies {
  size_t count = 0;  // Of the nodes that proved possession.
  bool is_replicated = false;
};

using ProbeCallback = std::function<void(const ChunkAddress&, const ChunkProbe&)>;

// A standby's copy counts as much as a member's, so that one bad node cannot deny a verdict.
size_t count_ranked_holders(const ChunkProbe& probe);

// Challenges the holders of each distinct chunk, concurrently. A chunk with too few proofs ends
// each SAFE TO ERASE of the home at once, so that an interrupted verification does too.
class ChunkProber {
 public:
  // `on_probed` gets the final result of each chunk. A chunk that is not on its whole
  // group is probed again until `settle_duration` has passed since this call, less the time for
  // which the job's earlier probes have waited without success.
  explicit ChunkProber(Job& job, ProbeCallback on_probed = {}, Duration settle_duration = {});

  // Returns once the probe is started. Without `chunk`, the probe has to fetch it.
  Task<> start_probe(ChunkAddress address, std::optional<Payload> chunk);
  // start_probe for each of `addresses`, with a stored challenge where one is left.
  Task<Result<>> start_stored_probes(std::span<const ChunkAddress> addresses);
  Task<Result<ProbeSummary>> wait_for_summary();
  const ProbeSummary& get_summary() const { return summary_; }
  // Returns nullopt unless a probe of `address` has finished.
  std::optional<ChunkCopies> find_result(const ChunkAddress& address) const;
  // Returns the addresses without a holder and the inconclusive ones, which start_probe then probes
  // again.
  std::set<ChunkAddress> take_missing_addresses();
  // While set, a chunk whose holders cannot all be asked is inconclusive, instead of being an
  // error.
  void set_collects_inconclusive(bool value) { collects_inconclusive_ = value; }
  // Returns the chunk whose probe has caused the error of wait_for_summary.
  const ChunkAddress& get_failed_address() const { return failed_address_; }
  // From now on, each finished probe advances the job's progress.
  void enable_progress() { has_progress_ = true; }
  // From now on, a chunk that start_probe is given also yields a challenge for a second round.
  void enable_second_round() { has_second_round_ = true; }
  // From now on, each chunk that is given or fetched also yields stored challenges.
  void enable_stored_challenges() { stores_challenges_ = true; }
  // From now on, only a chunk that some node has proved is probed again.
  void skip_wait_for_missing() { waits_for_missing_ = false; }
  // Lets the later probes wait for `settle_duration` again.
  void renew_settle_deadline(Duration settle_duration);
  // Forgets all results, so that start_probe probes each chunk again. No probe may be running.
  void start_second_round(Duration settle_duration);

 private:
  // Returns a challenge for this round, and prepares those for later ones.
  Task<ChunkChallenge> prepare_challenges(ChunkAddress address, Payload chunk);
  // Returns nullopt if the first attempt to fetch the chunk fails.
  Task<std::optional<ChunkChallenge>> fetch_challenges(ChunkAddress address);
  Task<> run_probe(ChunkAddress address, std::optional<ChunkChallenge> challenge);
  // Returns nullopt for an inconclusive chunk.
  Task<Result<std::optional<ChunkProbe>>> try_probe(ChunkAddress address,
                                                    std::optional<ChunkChallenge> challenge);
  // Sleeps before a repeated probe, and shows the reason in the progress meanwhile.
  Task<> wait_for_replication(TimePoint first_probe_time);
  bool is_replicated(const ChunkProbe& probe) const;
  void add_result(const ChunkAddress& address, const ChunkProbe& probe);

  Job& job_;
  ProbeCallback on_probed_;
  Duration earlier_wait_;  // RetryPolicy::get_failed_replication_wait at the start of the round.
  TimePoint settle_deadline_;
  size_t waiting_count_ = 0;
  bool has_progress_ = false;
  bool has_second_round_ = false;
  bool stores_challenges_ = false;
  bool waits_for_missing_ = true;
  bool has_revoked_leases_ = false;
  Semaphore fetch_slots_;
  std::map<ChunkAddress, ChunkChallenge> unused_challenges_;
  std::map<ChunkAddress, std::optional<ChunkCopies>> results_;  // Of the started probes.
  ProbeSummary summary_;
  bool collects_inconclusive_ = false;
  std::set<ChunkAddress> inconclusive_addresses_;
  std::optional<Error> error_;
  ChunkAddress failed_address_;
  TaskScope probes_;
};

}  // namespace larkspur
