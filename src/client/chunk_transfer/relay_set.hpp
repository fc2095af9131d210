#pragma once

#include <deque>

#include "common/rpc/network_context.hpp"

namespace larkspur::chunk_transfer {

// The connected nodes that a client uses as relays. A node stays for as long as it delivers.
class RelaySet {
 public:
  explicit RelaySet(const NetworkContext& context)
      : loop_(context.loop), transport_(context.transport) {}

  // Adds a node that has just answered on a direct connection, if the set has room.
  void offer_node(const RecordPtr& node);
  void remove_relay(const PublicKey& key);
  bool contains(const PublicKey& key) const;
  // Removes the relays that are disconnected or no longer deliver, and returns the others.
  std::vector<RecordPtr> list_relays();
  // Returns the relays in turn, which also keeps their connections open. The set must not be empty.
  RecordPtr select_next_relay();

  void record_call(const PublicKey& key);
  void record_delivery(const PublicKey& key);

 private:
  struct Relay {
    RecordPtr record;
    // Of the first call since the last delivery. A call that fails or is cancelled leaves it set.
    std::optional<TimePoint> call_time;
  };

  Relay* find_relay(const PublicKey& key);

  EventLoop& loop_;
  Transport& transport_;
  std::deque<Relay> relays_;
};

}  // namespace larkspur::chunk_transfer
