#pragma once

#include "ledger/accounting/payment_queries.hpp"
#include "ledger/services/proof_codec.hpp"
#include "ledger/services/quoted_batch.hpp"

// Decodes PayRequest and encodes PayResponse. Both allocate too much for the event loop, and are
// thread-safe.
namespace larkspur::ledger {

struct SerializedPayment {
  PublicKey peer_key;
  std::string body;
};

struct PaymentRequest {
  accounting::PayerState payer;
  accounting::PaymentBatch batch;  // Without prices, time and saved payments.
  std::vector<QuotedChunk> chunks;
  accounting::HistoryQuery history_query;
};

// Parses each request, checks its limits, and finds its payer.
Result<std::vector<Result<PaymentRequest>>> read_payment_requests(
    sql::Connection& connection, std::span<const SerializedPayment> requests, size_t group_size,
    const KeyPair& ledger_key);

// What the response to one request states.
struct PaymentReceipt {
  AccountId payer;
  std::string reference;
  std::shared_ptr<const PricingInput> input{};
  std::vector<Result<Amount>> prices{};
  accounting::BatchOutcome outcome{};
  Duration batch_interval{};
};

// Signs the proofs, and returns the serialized PayResponse.
std::string encode_response(const ProofCodec& proofs, PaymentReceipt receipt);

}  // namespace larkspur::ledger
