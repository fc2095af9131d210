#pragma once

#include "common/core/semaphore.hpp"
#include "common/core/task_scope.hpp"
#include "node/retention/copy_monitor.hpp"

namespace larkspur::retention {

// Has the other holders prove every chunk of a leaving node, and sends them those that they lack.
// Its verdict then rests on a check that they still have them, which expires and is repeated.
// It exists from the withdrawal of the node's positions until the node stays after all.
class Departure {
 public:
  Departure(replication::ReplicationContext context, ChunkStore& store, HoldingVerifier& verifier,
            replication::OfferSender& sender);

  // Call when a write that began before the withdrawal has ended.
  void restart_checks() {
    needs_full_pass_ = true;
    verdict_age_.reset();
  }
  // Starts the next pass without its delay, and has it ask about all chunks.
  void request_check() {
    is_check_requested_ = true;
    check_requested_.notify_all();
  }
  // Returns the time since the start of the check on which the verdict rests, or nothing while it
  // is not safe to switch off.
  std::optional<Duration> get_verdict_age() const;
  // As get_verdict_age, for the chunks that the store lists.
  std::optional<Duration> get_confirmation_age() const;
  // Returns whether the other nodes are too few, full or not found, the store fails, or all that
  // remains is unreadable or corrupt.
  bool is_blocked() const;
  // Describes the progress, for the operator.
  std::string describe_progress() const;

 private:
  // The stored chunks above `after`, up to `last`.
  struct Interval {
    std::optional<ChunkAddress> after;
    std::optional<ChunkAddress> last;
  };

  bool lacks_holders() const { return holder_count_ < context_.get_parameters().group_size; }
  // Passes on the result of a query of the store, whose failure blocks the departure.
  template <typename T>
  Result<T> note_store_error(Result<T> result);
  Task<> run_passes();
  // Returns intervals that cover all addresses, and have different holders in a large section.
  std::vector<Interval> split_store() const;
  // `intervals` have the unproved chunks, before and after the pass.
  Task<> run_pass(std::vector<Interval>& intervals);
  // Renews or withdraws the verdict. It sends no chunk before that, which would hide a loss.
  Task<> update_verdict();
  // Returns how many of the unlisted chunks are not proved and listed by group_size other holders.
  Task<Result<size_t>> count_corrupt_chunks();
  // Returns how many of `addresses` their holders do not prove.
  Task<size_t> prove_corrupt_chunks(std::span<const ChunkAddress> addresses);
  // Hands the unreadable chunks off, for as long as that has any success.
  Task<> retry_unreadable_chunks();
  // Returns whether the holders still prove the next batch of a cyclic sweep of the store.
  Task<bool> verify_sample();
  // Removes those of `addresses` that their holders prove.
  Task<> remove_proved_addresses(std::vector<ChunkAddress>& addresses);
  // Appends the parts of `interval` that have an unproved chunk to `remaining`.
  Task<> verify_interval(Interval interval, std::vector<Interval>& remaining);
  // Returns an offer of each of `addresses` to its nearest `target_count` other holders.
  Task<Result<std::vector<replication::Offer>>> make_offers(std::span<const ChunkAddress> addresses,
                                                            size_t target_count);
  // Returns how many of `addresses` remain unproved after they were offered to their holders.
  // Those that cannot be read move to unreadable_addresses_ instead.
  Task<size_t> hand_off_chunks(std::vector<ChunkAddress> addresses);
  // Adds `address` to unreadable_addresses_ if a read fails, and returns whether it is there.
  Task<bool> check_unreadable(ChunkAddress address);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  HoldingVerifier& verifier_;
  replication::OfferSender& sender_;
  CopyMonitor monitor_;
  size_t holder_count_ = SIZE_MAX;  // Of the last chunk that was offered.
  uint64_t recovery_count_ = 0;     // Of the store, when the last full pass began.
  size_t corrupt_count_ = 0;        // From the last count_corrupt_chunks.
  std::set<ChunkAddress> proved_corrupt_addresses_;
  std::set<ChunkAddress> unreadable_addresses_;  // Listed, and not proved by other holders.
  std::optional<Error> store_error_;             // Of the running or the last pass.
  std::optional<Error> lookup_error_;            // Of the last lookup of a chunk's holders.
  bool has_pass_failed_ = false;                 // The running pass has set store_error_.
  std::optional<ChunkAddress> sample_cursor_;
  uint64_t checked_count_ = 0;                   // In the last full pass.
  uint64_t unproved_count_ = 0;                  // In the running pass.
  std::optional<uint64_t> last_unproved_count_;  // In the last complete pass.
  uint64_t declined_count_ = 0;  // Of the running pass's chunks, those whose targets are full.
  bool lacks_space_ = false;     // That count has not fallen between the last two passes.
  bool needs_full_pass_ = true;
  bool is_full_pass_ = false;  // Other passes cover only the intervals with unproved chunks.
  bool is_check_requested_ = false;
  std::optional<Stopwatch> verdict_age_;
  Semaphore offer_slot_;  // One batch of pushes already fills the uplink.
  Condition check_requested_;
  TaskScope tasks_;
};

}  // namespace larkspur::retention
