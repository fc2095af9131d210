#pragma once

#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "common/protocol/sanctions.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/services/context.hpp"
#include "ledger/services/rate_limiter.hpp"

namespace larkspur::ledger {

// Unsigned records with all bands that a certificate allows.
using SignerMap = std::map<NodeId, NodeRecord>;

// Issues and revokes node certificates, and serves the requests of nodes. It stores no endpoint.
class NodeRegistry {
 public:
  NodeRegistry(const Context& context, RpcServer& server);

  // Omits the nodes that are unknown or may not attest.
  Task<Result<SignerMap>> find_signers(std::vector<NodeId> ids);
  bool is_revoked(const NodeId& id) const { return sanctions_.is_revoked(id); }
  bool may_attest(const NodeId& id) const {
    return !is_revoked(id) && !sanctions_.is_suspended(id, context_.get_parameters().section_depth);
  }
  const SanctionList& get_sanctions() const { return sanctions_; }

  // Registers those of `records` whose certificates the ledger tables lack, as they can after a
  // restore.
  Task<Result<>> adopt_certificates(std::vector<RecordPtr> records);

  // Leaves `node` and the ledger tables with the newer of their two certificates. The node's copy
  // lets a changed payout account outlive a restore.
  Task<Result<>> exchange_certificate(RecordPtr node);

  // Records the revocations that `node` knows and the ledger tables lack, as they can after a
  // restore.
  Task<Result<>> adopt_revocations(RecordPtr node);

  Task<Result<>> load_revocations();
  // Loads the revocations of other ledger processes, forever.
  Task<> follow_revocations();

 private:
  Task<Result<wire::RegisterNodeResponse>> register_node(const wire::RegisterNodeRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<wire::GetEarningsResponse>> get_earnings(const wire::GetEarningsRequest& request,
                                                       IncomingRequest& incoming);
  Task<Result<wire::ReportDepartureResponse>> report_departure(
      const wire::ReportDepartureRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListRevocationsResponse>> list_revocations(
      const wire::ListRevocationsRequest& request, IncomingRequest& incoming);

  wire::Signed sign_certificate(const accounting::Registration& registration) const;
  // The salt is secret until registration, so ids cannot be ground, and needs no storage.
  std::string derive_salt(const PublicKey& key) const;

  const Context& context_;
  RateLimiter registrations_;
  // A node's key and position limit never change, so an entry never becomes stale.
  std::unordered_map<NodeId, accounting::Registration> signers_;
  std::vector<wire::Signed> revocations_;
  SanctionList sanctions_;
};

}  // namespace larkspur::ledger
