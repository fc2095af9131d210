#pragma once

#include <vector>

#include "ledger/accounting/payments.hpp"
#include "ledger/node_registry.hpp"

namespace larkspur::ledger {

// A quote whose signature is not verified yet.
struct ClaimedQuote {
  NodeId signer_id;
  wire::Signed envelope;
};

struct QuotedChunk : accounting::PaymentOrder {
  std::vector<ClaimedQuote> quotes;
};

// Checks the limits of `request` and parses it.
Result<std::vector<QuotedChunk>> parse_batch(const wire::PayRequest& request, size_t group_size);

// Returns the agreed price, or kNotFound without quotes. Quotes that `signers` did not sign count
// as missing. Thread-safe.
Result<Amount> compute_price(const QuotedChunk& chunk, const SignerMap& signers,
                             const StatementCodec& codec, const NetworkParameters& parameters,
                             const wire::Beacon& beacon);

}  // namespace larkspur::ledger
