#pragma once

#include "testing/simulator/ground_truth.hpp"

namespace larkspur::simulator {

// P5: no call of Client takes longer.
inline constexpr Duration kCallTimeout = 10min;

struct CallStatistics {
  std::vector<Duration> durations;  // Of the successful calls.
  std::map<ErrorCode, size_t> error_counts;
};

struct RepairTraffic {
  uint64_t sent_bytes = 0;
  // The size of the replicas that repair made: of distinct pairs of a chunk and a receiver.
  uint64_t missing_bytes = 0;
  // The size of the replicas that faults removed. Standbys make most of them not urgent.
  uint64_t removed_bytes = 0;
};

// Records what clients and nodes do, and checks it against the ground truth.
// docs/testing/simulator.md defines each check.
class Checker {
 public:
  explicit Checker(Fleet& fleet) : fleet_(fleet), truth_(fleet) {}

  // Checks the events since the previous call. Call it after each fault and each simulated second.
  void check_events();
  void check_upload(const Outcome<SavedChunk>& upload);
  void check_read(const Outcome<Payload>& read);
  void check_transfer(const Transfer& transfer);
  // P4, for all payments so far.
  void check_payments();
  // P4 by content: an account pays at most one variant of each content id up to `content_count`.
  void check_paid_variants(uint64_t content_count);
  void check_repair_traffic();

  // P3: describes the first of the first `chunk_count` saved chunks that a member of its group
  // lacks. A corrupt replica counts as present, because only a read can tell.
  std::optional<std::string> find_missing_replica(size_t chunk_count) const;
  // Returns the saved chunks of which a member has a corrupt replica.
  std::vector<ChunkAddress> list_corrupt_chunks() const;
  // Describes the first running node that is not in the state that its machine calls for.
  std::optional<std::string> find_unconverged_node() const;

  // Adds a chunk that is stored without an upload.
  void add_saved_chunk(const ChunkAddress& address) { saved_addresses_.push_back(address); }
  void add_violation(Check check, const std::string& message);
  void reset_repair_traffic();

  const GroundTruth& get_truth() const { return truth_; }
  const std::vector<ChunkAddress>& get_saved_addresses() const { return saved_addresses_; }
  // Returns the latest successful upload.
  const Outcome<SavedChunk>& get_latest_upload() const { return latest_upload_; }
  const Violations& get_violations() const { return violations_; }
  const CallStatistics& get_upload_statistics() const { return uploads_; }
  const CallStatistics& get_read_statistics() const { return reads_; }
  const RepairTraffic& get_repair_traffic() const { return repair_traffic_; }
  // Returns the part of RepairTraffic::sent_bytes that belongs to one chunk.
  uint64_t get_repair_bytes(const ChunkAddress& address) const;

 private:
  template <typename T>
  void check_completion(const Outcome<T>& outcome, CallStatistics& statistics);
  void check_recipient(const NodeMachine& receiver, const Transfer& transfer);
  // Checks each coordinator that has stored a chunk in transit as its recipient.
  void check_transit_copies();
  void check_receipts(const Outcome<SavedChunk>& upload);
  void check_signer(const NodeStatement& statement, const ChunkAddress& address,
                    TimePoint start_time, Check check);

  Fleet& fleet_;
  int initial_section_depth_ = fleet_.get_parameters().section_depth;
  GroundTruth truth_;
  Violations violations_;
  std::vector<ChunkAddress> saved_addresses_;
  std::map<ChunkAddress, Amount> saved_prices_;
  std::multimap<ChunkAddress, const NodeMachine*> signers_;
  std::set<ChunkAddress> charged_addresses_;
  std::map<std::pair<ChunkAddress, PublicKey>, Transfer> transit_transfers_;
  Outcome<SavedChunk> latest_upload_;
  CallStatistics uploads_;
  CallStatistics reads_;
  RepairTraffic repair_traffic_;
  // The bytes that repair sent, by chunk and by the index of the receiving host.
  std::map<std::pair<ChunkAddress, size_t>, uint64_t> repaired_replicas_;
};

}  // namespace larkspur::simulator
