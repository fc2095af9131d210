#pragma once

#include "common/rpc/chunk_rpc.hpp"
#include "node/services/service_context.hpp"

namespace larkspur::node {

// What all requests that return attestations have in common.
struct AttestationQuery {
  template <typename Request>
  Request make_request() const {
    Request request;
    request.set_address(address.to_bytes());
    *request.mutable_beacon() = beacon;
    request.set_nonce(nonce);
    return request;
  }

  ChunkAddress address;
  wire::Signed beacon;
  std::string nonce;
  bool accepts_refusal = false;
};

// The only signer of a node's quotes and receipts.
class Attester {
 public:
  explicit Attester(ServiceContext context) : context_(context) {}

  template <typename Request>
  Result<AttestationQuery> parse_query(const Request& request) {
    ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
    RETURN_IF_ERROR(verify_beacon(request.beacon()));
    if (request.nonce().size() > kMaxReceiptNonceSize) {
      return make_error(ErrorCode::kProtocolError, "nonce has {} bytes, the limit is {}",
                        request.nonce().size(), kMaxReceiptNonceSize);
    }
    return AttestationQuery{address, request.beacon(), request.nonce()};
  }

  // Returns a receipt and the proof if the chunk is stored, and otherwise a quote.
  Task<Result<wire::Attestation>> create_attestation(AttestationQuery query);
  // The chunk and its proof of `price` must be durable.
  Result<wire::Attestation> sign_receipt(const AttestationQuery& query, Amount price);

 private:
  // The inputs of an attestation that this node may cast.
  struct AttestationInputs {
    std::vector<RecordPtr> members;
    int64_t ledger_unix_time_s = 0;
  };

  Result<wire::Beacon> verify_beacon(const wire::Signed& envelope);
  Result<AttestationInputs> check_attestation(const ChunkAddress& address,
                                              const wire::Signed& envelope,
                                              bool is_refusal = false);
  Result<wire::Attestation> sign_quote(const AttestationQuery& query);

  ServiceContext context_;
  // A client sends the same beacon with every request for minutes.
  std::optional<wire::Signed> verified_beacon_;
};

}  // namespace larkspur::node
