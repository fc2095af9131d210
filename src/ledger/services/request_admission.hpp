#pragma once

#include <map>
#include <set>

#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Bounds the requests in progress, so that no caller fills the transaction queues. Anyone can
// create keys, so the bound is per subnet: a dynamic threshold, which is a share of the free slots.
// Nodes, administrative keys and accounts with funds have further slots, which no number of
// unauthenticated peers can take.
class RequestAdmission final : public RequestHandler {
 public:
  RequestAdmission(const Context& context, RequestHandler& inner)
      : context_(context), inner_(inner), key_loads_(context.loop) {}

  // Passes the request to `inner`, or fails with kBusy.
  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  struct SlotPool {
    bool has_room(const IpAddress& subnet, size_t slot_count) const;

    size_t total_count = 0;
    std::map<IpAddress, size_t> subnet_counts;
  };

  // Returns null if the caller gets no slot.
  SlotPool* select_pool(const PublicKey& key, const IpAddress& subnet);
  Task<> load_known_keys();

  const Context& context_;
  RequestHandler& inner_;
  SlotPool common_pool_;
  SlotPool reserved_pool_;
  std::map<PublicKey, size_t> key_counts_;
  // Is loaded only while the common pool refuses requests.
  std::set<PublicKey> known_keys_;
  TaskScope key_loads_;
};

}  // namespace larkspur::ledger
