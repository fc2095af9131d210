#pragma once

#include <array>
#include <utility>

#include "common/rpc/error_class.hpp"
#include "wire/routing.pb.h"

namespace larkspur::membership {

// Returns whether the host accepted the connection, and the process then did not answer in time.
inline bool is_stall(wire::DialOutcome outcome) {
  return outcome == wire::DIAL_OUTCOME_STALLED || outcome == wire::DIAL_OUTCOME_UNANSWERED;
}

inline bool is_timeout(wire::DialOutcome outcome) {
  return outcome == wire::DIAL_OUTCOME_DROPPED || is_stall(outcome);
}

inline bool is_refusal(wire::DialOutcome outcome) {
  return outcome == wire::DIAL_OUTCOME_REJECTED || outcome == wire::DIAL_OUTCOME_WRONG_PEER ||
         outcome == wire::DIAL_OUTCOME_WRONG_ADDRESS;
}

// Returns what the error of a call on a new connection says about the peer's reachability.
inline wire::DialOutcome get_dial_outcome(const Error& error) {
  const ErrorClass error_class = classify_error(error);
  if (error_class == ErrorClass::kLocal) return wire::DIAL_OUTCOME_INCONCLUSIVE;
  if (error_class == ErrorClass::kBusy || error_class == ErrorClass::kUnsupported) {
    return wire::DIAL_OUTCOME_ANSWERED;
  }
  if (error.code == ErrorCode::kTimeout) {
    constexpr std::array kOutcomesByPhase = {wire::DIAL_OUTCOME_DROPPED, wire::DIAL_OUTCOME_STALLED,
                                             wire::DIAL_OUTCOME_UNANSWERED};
    return kOutcomesByPhase.at(std::to_underlying(error.timeout_phase));
  }
  if (is_unroutable_error(error)) return wire::DIAL_OUTCOME_DROPPED;
  return error.code == ErrorCode::kConnectionFailed ? wire::DIAL_OUTCOME_REJECTED
                                                    : wire::DIAL_OUTCOME_WRONG_PEER;
}

}  // namespace larkspur::membership
