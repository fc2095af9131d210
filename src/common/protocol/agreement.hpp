#pragma once

#include <span>
#include <vector>

#include "common/protocol/node_record.hpp"
#include "common/protocol/signing.hpp"

// The one definition of a group's price, for clients and the ledger. All functions are thread-safe.
namespace larkspur {

// A node signs a quote that expires this long after the time of the request's beacon.
inline constexpr Duration kQuoteLifetime = 10min;

// A quote with a valid signature.
struct VerifiedQuote {
  ChunkAddress address;
  NodeId node_id;
  Amount price;
  int64_t expiry_unix_time_s = 0;
  std::vector<NodeId> group;
  uint64_t distance = 0;  // From the signer's nearest position to `address`.
  wire::Signed envelope;
  bool is_refusal = false;
};

// Returns the quote if `signer` signed it in its own name. A client passes the
// signer's record; the ledger passes one with all bands that its certificate allows.
Result<VerifiedQuote> verify_quote(const StatementCodec& codec, const wire::Signed& envelope,
                                   const NodeRecord& signer);

struct Agreement {
  Amount price;
  std::vector<VerifiedQuote> quotes;  // The quotes that count, lowest price first.
};

// Returns the price that the whole group agrees on: the lowest that a majority has signed for.
//
// A quote is ignored if it is for another address, expired at the time of `beacon`, outside the
// floor and ceiling, from an implausible distance, or a signer's second one. Of the others, a
// majority must list each other, and a quote counts if all of that majority list its signer.
// If members' quotes are missing, there is a price only if no values of those could change it.
// A refusal is a quote at the ceiling, but a majority of the group must not have refused.
// With `is_only_group`, no variant has another group, and one missing quote counts as a refusal.
//
// Fails with kInvalidQuote if there are more than group_size quotes. Otherwise it fails with
// kNoAgreement, whose message gives the reason.
Result<Agreement> compute_agreement(const ChunkAddress& address,
                                    std::span<const VerifiedQuote> quotes,
                                    const NetworkParameters& parameters, const wire::Beacon& beacon,
                                    bool is_only_group = false);

}  // namespace larkspur
