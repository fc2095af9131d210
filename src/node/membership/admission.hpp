#pragma once

#include <map>
#include <set>

#include "common/core/token_bucket.hpp"
#include "common/rpc/peer_health.hpp"
#include "node/membership/dial_pacer.hpp"
#include "node/membership/pinger.hpp"

namespace larkspur::membership {

// Decides which candidates are worth a dial, and dials them at a pace that a home router's NAT
// table and the node's CPU can take.
class Admission {
 public:
  enum class Source {
    kSelf,     // The node itself sent the record, so an earlier failed dial is repeated at once.
    kListing,  // This node asked for it, and waits for the result.
    kUnverifiedReport,  // The whole section hears of it, so the dial has a random delay.
  };

  Admission(LocalView& view, Pinger& pinger);

  // Is awaited before the first dial of a candidate.
  std::function<Task<>(RecordPtr)> prepare_dial = [](RecordPtr) -> Task<> { co_return; };
  // Is called with a candidate whose dial has failed, and not by load. Returns whether the next
  // dial may take a detour that this one could not.
  std::function<bool(const RecordPtr&)> on_undialable_candidate = [](const RecordPtr&) {
    return false;
  };
  // Is called with a relayed sibling whose admission by a dial-back has failed repeatedly.
  std::function<void(const PublicKey&)> on_failed_dial_backs = [](const PublicKey&) {};

  // Applies a peer's newer record, or queues a dial if the table has a use for the node. Returns
  // whether a dial is pending.
  bool nominate_candidate(RecordPtr record, Source source);
  // The same for an unverified report that another node has just reached the candidate. An evicted
  // one becomes a returning peer, whose earlier failed dials cause no backoff.
  void nominate_reached_node(RecordPtr record);
  // Returns the record that awaits a dial, or null.
  RecordPtr find_candidate(uint64_t id_prefix) const;
  // Returns once the dials to `records` that are pending now have ended. A later nomination can
  // have a delay of minutes.
  Task<> wait_for_dials(std::vector<RecordPtr> records);

 private:
  struct Candidate {
    RecordPtr record;
    TimePoint dial_time;
    uint64_t nomination_index;
  };

  Duration draw_dial_delay(const NodeRecord& record, Source source) const;
  Task<> dispatch_dials();
  Task<> dial_candidate(RecordPtr record, Semaphore::Permit slot);
  Task<Result<>> probe_with_hedge(RecordPtr record);
  void record_failed_admission(const NodeRecord& record);
  // Records a failed dial that load does not explain. Returns whether a detour is now permitted,
  // because the candidate has a sign of life.
  bool prepare_detour(const RecordPtr& record, const Error& error);
  void record_dial(const NodeRecord& record, Duration duration, const Result<>& result);
  void remove_candidate(const RecordPtr& dialled_record);

  LocalView& view_;
  Pinger& pinger_;
  std::map<uint64_t, Candidate> candidates_;        // By id prefix, queued or being dialled.
  std::set<std::pair<TimePoint, uint64_t>> queue_;  // Dial times and id prefixes.
  PeerHealthTable<uint64_t> health_by_fingerprint_;
  uint64_t nomination_count_ = 0;
  TokenBucket dial_bucket_;
  DialPacer pacer_;
  Condition queued_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
