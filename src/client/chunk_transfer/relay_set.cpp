#include "client/chunk_transfer/relay_set.hpp"

#include <algorithm>

namespace larkspur::chunk_transfer {
namespace {

// Half of the client's connections.
constexpr size_t kMaxRelayCount = 128;
constexpr Duration kDeliveryTimeout = 5s;

}  // namespace

void RelaySet::offer_node(const RecordPtr& node) {
  if (relays_.size() < kMaxRelayCount && !contains(node->key)) relays_.emplace_back(node);
}

void RelaySet::remove_relay(const PublicKey& key) {
  std::erase_if(relays_, [&](const Relay& relay) { return relay.record->key == key; });
}

bool RelaySet::contains(const PublicKey& key) const {
  return std::ranges::any_of(relays_, [&](const Relay& relay) { return relay.record->key == key; });
}

std::vector<RecordPtr> RelaySet::list_relays() {
  const TimePoint now = loop_.get_time();
  std::erase_if(relays_, [&](const Relay& relay) {
    return now - relay.call_time.value_or(now) > kDeliveryTimeout ||
           !transport_.is_connected(relay.record->key);
  });
  std::vector<RecordPtr> records(relays_.size());
  std::ranges::transform(relays_, records.begin(), &Relay::record);
  return records;
}

RecordPtr RelaySet::select_next_relay() {
  relays_.push_back(std::move(relays_.front()));
  relays_.pop_front();
  return relays_.back().record;
}

void RelaySet::record_call(const PublicKey& key) {
  Relay* relay = find_relay(key);
  if (relay != nullptr && !relay->call_time) relay->call_time = loop_.get_time();
}

void RelaySet::record_delivery(const PublicKey& key) {
  if (Relay* relay = find_relay(key)) relay->call_time.reset();
}

RelaySet::Relay* RelaySet::find_relay(const PublicKey& key) {
  const auto entry =
      std::ranges::find_if(relays_, [&](const Relay& relay) { return relay.record->key == key; });
  return entry == relays_.end() ? nullptr : &*entry;
}

}  // namespace larkspur::chunk_transfer
