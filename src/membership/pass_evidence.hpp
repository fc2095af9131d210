#pragma once

#include <algorithm>
#include <set>

#include "core/signature.hpp"
#include "wire/routing.pb.h"

namespace larkspur::membership {

// Weighs the nonces of one round, for a node that does not know whom an earlier process at its
// address has contacted. A witness knows that from its own log of contacts.
class PassEvidence {
 public:
  static constexpr size_t kDecisiveDropCount = 2;

  void add_pass(const PublicKey& witness_key, const wire::DeliverNonceRequest& pass) {
    add_remembered_verdict(pass.remembered_verdict());
    if (pass.has_recent_contact()) {
      has_contacted_pass_ = true;
    } else if (pass.has_short_log()) {
      short_log_witnesses_.insert(witness_key);
    } else {
      has_stranger_pass_ = true;
    }
  }

  void add_dropped_dial() { ++dropped_dial_count_; }
  bool has_dropped_dial() const { return dropped_dial_count_ > 0; }

  // STATEFUL overrides ABSENT.
  void add_remembered_verdict(wire::NatVerdict verdict) {
    if (wire::NatVerdict_IsValid(verdict)) verdict_ = std::max(verdict_, verdict);
  }
  wire::NatVerdict get_remembered_verdict() const { return verdict_; }

  // Returns whether a witness has passed for which no NAT has a mapping. A witness does not know of
  // a lost packet to it, so dropped dials can outweigh its pass. One with a short log may also have
  // lost its own disk, so it counts only if nothing suggests a NAT, and alone only if
  // `accepts_single_witness` and no other witness knows the address.
  bool has_proof(bool accepts_single_witness) const {
    if (has_stranger_pass_) return dropped_dial_count_ < kDecisiveDropCount;
    const size_t required_count = accepts_single_witness && !has_contacted_pass_ ? 1 : 2;
    return short_log_witnesses_.size() >= required_count && !has_dropped_dial() &&
           verdict_ != wire::NAT_VERDICT_STATEFUL;
  }

 private:
  bool has_stranger_pass_ = false;
  bool has_contacted_pass_ = false;
  size_t dropped_dial_count_ = 0;
  std::set<PublicKey> short_log_witnesses_;
  wire::NatVerdict verdict_ = wire::NAT_VERDICT_UNKNOWN;
};

}  // namespace larkspur::membership
