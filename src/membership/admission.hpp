#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "dht/expiring_set.hpp"
#include "membership/pinger.hpp"
#include "membership/work_queue.hpp"

namespace larkspur::membership {

// Decides which candidates are worth a dial, and dials them.
class Admission {
 public:
  enum class Source {
    kThirdParty,  // A third party listed the record.
    kSelf,        // The node itself sent it, so an earlier failed dial is repeated sooner.
  };

  Admission(LocalView& view, Pinger& pinger, const Revocations& revocations);

  // Applies a peer's newer record, or queues a dial if the table has a use for the node. Returns
  // whether a dial is pending.
  bool nominate_candidate(RecordPtr record, Source source = Source::kThirdParty);
  // Returns once no dial to any of `records` is pending.
  Task<> wait_for_dials(std::vector<RecordPtr> records);
  bool is_needed(const NodeRecord& record) const;

 private:
  Task<> dial_candidate(uint64_t id_prefix);

  LocalView& view_;
  Pinger& pinger_;
  const Revocations& revocations_;

  boost::unordered_flat_map<uint64_t, RecordPtr> candidates_by_id_prefix_;
  dht::ExpiringSet failed_fingerprints_;
  dht::ExpiringSet just_failed_fingerprints_;
  std::map<uint64_t, Condition> waiters_by_id_prefix_;
  WorkQueue<uint64_t> queue_;
};

}  // namespace larkspur::membership
