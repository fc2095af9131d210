#pragma once

#include "node/service_context.hpp"
#include "wire/chunk.pb.h"

namespace larkspur::node {

// The only signer of a node's quotes and receipts.
class Attester {
 public:
  explicit Attester(ServiceContext context) : context_(context) {}

  // Returns a receipt and the proof if the chunk is stored, and otherwise a quote.
  Task<Result<wire::Attestation>> create_attestation(ChunkAddress address, wire::Signed beacon);
  // The chunk and its proof of `price` must be durable.
  Result<wire::Attestation> sign_receipt(const ChunkAddress& address, const wire::Signed& beacon,
                                         Amount price);
  Result<wire::Beacon> verify_beacon(const wire::Signed& envelope);

 private:
  // The inputs of an attestation that this node may cast.
  struct AttestationInputs {
    std::vector<RecordPtr> members;
    int64_t ledger_unix_time_s = 0;
  };

  Result<AttestationInputs> check_attestation(const ChunkAddress& address,
                                              const wire::Signed& envelope);
  Result<wire::Attestation> sign_quote(const ChunkAddress& address, const wire::Signed& beacon);

  ServiceContext context_;
  // A client sends the same beacon with every request for minutes.
  std::optional<wire::Signed> verified_beacon_;
};

}  // namespace larkspur::node
