#pragma once

#include <vector>

#include "common/protocol/sanctions.hpp"
#include "common/rpc/ledger_client.hpp"

namespace larkspur::dht {

// A verified prefix of the ledger's numbered list of revocations.
class RevocationList {
 public:
  explicit RevocationList(StatementCodec codec) : codec_(codec) {}

  bool is_revoked(const NodeId& id) const { return sanctions_.is_revoked(id); }
  const SanctionList& get_sanctions() const { return sanctions_; }
  const std::vector<wire::Signed>& get_envelopes() const { return envelopes_; }

  // Returns the request for the next page.
  wire::ListRevocationsRequest make_request() const;
  // Appends the valid `envelopes` that continue the list, and returns whether it grew.
  bool extend_list(const google::protobuf::RepeatedPtrField<wire::Signed>& envelopes);
  // Reads to the end of the ledger's list. `timeout` applies to each page.
  Task<Result<>> fetch_from_ledger(LedgerClient& ledger, Duration timeout);

 private:
  StatementCodec codec_;
  SanctionList sanctions_;
  std::vector<wire::Signed> envelopes_;
};

}  // namespace larkspur::dht
