#pragma once

#include <vector>

#include "common/protocol/signing.hpp"
#include "testing/world/network.hpp"

namespace larkspur::simulator {

// A chunk's payload on its way. It is recorded when its sender starts, so an aborted one counts.
struct Transfer {
  ChunkAddress address;
  PublicKey receiver_key;
  size_t size = 0;
  bool is_repair = false;   // False for an upload and its forwarding.
  bool is_transit = false;  // From a client to a coordinator that it knows to be no holder.
  // When the transfer was due. A sender that was paused answers requests that are minutes old.
  TimePoint time = sim::get_execution_point().time;
};

// A request that was answered without an error, directly or through a relay.
struct AnsweredCall {
  MethodId method;
  PublicKey caller_key;  // All zeros for an anonymous caller.
  std::string_view request_body;
  std::string_view response_body;
  size_t response_payload_size;
};

// Records the payloads that one host sends. One that passes a relay counts once.
class TransferObserver : public sim::RequestObserver {
 public:
  void observe_response(const IncomingRequest& request, const Message& response) override;
  void observe_payload_send(const Destination& destination, MethodId method,
                            const Message& request) override;

  std::vector<Transfer> take_transfers() { return std::exchange(transfers_, {}); }

 protected:
  virtual void observe_answer(const AnsweredCall& call);
  // Records the payload that `request` asks this host, which has `own_key`, to pull.
  void observe_ticket(const IncomingRequest& request, const PublicKey& own_key);

 private:
  std::vector<Transfer> transfers_;
};

// Returns the field `address` of a well-formed message.
template <typename Message>
ChunkAddress parse_address(std::string_view body) {
  return ChunkAddress::from_bytes(parse_message<Message>(body).value().address()).value();
}

}  // namespace larkspur::simulator
