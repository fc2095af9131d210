#pragma once

#include "common/core/semaphore.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "node/services/attester.hpp"

namespace larkspur::node {

// Serves GetAttestation as a member and CollectAttestations as a coordinator.
class AttestationService {
 public:
  AttestationService(ServiceContext context, Attester& attester, RpcServer& server);

 private:
  struct Collection;

  Task<Result<wire::GetAttestationResponse>> get_attestation(
      const wire::GetAttestationRequest& request, IncomingRequest& incoming);
  Task<Result<wire::CollectAttestationsResponse>> collect_attestations(
      const wire::CollectAttestationsRequest& request, IncomingRequest& incoming);
  Task<> add_member_attestation(Collection& collection, RecordPtr member);
  Task<Result<wire::Attestation>> request_attestation(const Collection& collection,
                                                      RecordPtr member);

  ServiceContext context_;
  Attester& attester_;
  Semaphore collection_slots_;
};

}  // namespace larkspur::node
