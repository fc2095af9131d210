#pragma once

#include <map>

#include "rpc/transport.hpp"

namespace larkspur::ledger {

// Bounds the requests in progress, so that no caller fills the transaction queues. Anyone can
// create keys, so the bound is per subnet: a dynamic threshold, which is a share of the free slots.
class RequestAdmission final : public RequestHandler {
 public:
  explicit RequestAdmission(RequestHandler& inner) : inner_(inner) {}

  // Passes the request to `inner`, or fails with kBusy.
  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  RequestHandler& inner_;
  size_t total_count_ = 0;
  std::map<IpAddress, size_t> subnet_counts_;
  std::map<PublicKey, size_t> key_counts_;
};

}  // namespace larkspur::ledger
