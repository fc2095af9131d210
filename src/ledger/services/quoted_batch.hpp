#pragma once

#include <vector>

#include "ledger/accounting/payments.hpp"
#include "ledger/services/node_registry.hpp"
#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

// A quote whose signature is not verified yet.
struct ClaimedQuote {
  NodeId signer_id;
  wire::Signed envelope;
};

struct QuotedChunk : accounting::PaymentOrder {
  std::vector<ClaimedQuote> quotes;
  std::optional<Amount> max_price{};
};

// Checks the limits of `request` and parses it.
Result<std::vector<QuotedChunk>> parse_batch(const wire::PayRequest& request, size_t group_size);

// What pricing one batch takes.
struct PricingInput {
  std::vector<QuotedChunk> chunks;
  SignerMap signers;
  StatementCodec codec;
  NetworkParameters parameters;
  wire::Beacon beacon;
  SnapshotPtr snapshot;  // Null while the ledger reaches no node.
};

// A signer must be among this many nodes nearest to the address. The slack is for a client whose
// view of the group differs from the ledger's.
inline size_t get_signer_rank_limit(const NetworkParameters& parameters) {
  return 3 * parameters.group_size;
}

// Returns the agreed price, or kNotFound without quotes. A quote counts as missing if its signature
// is not that of one of `input.signers`, or if its signer is past the rank limit among `neighbors`.
// Fails with kNoAgreement above `chunk.max_price`. Thread-safe.
Result<Amount> compute_price(const PricingInput& input, const QuotedChunk& chunk,
                             std::span<const RecordPtr> neighbors);

}  // namespace larkspur::ledger
