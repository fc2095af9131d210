#include "testing/world/connection_table.hpp"

#include <algorithm>

namespace larkspur::sim {
namespace {

constexpr Duration kIdleTimeout = 60s;
constexpr Duration kKeepDuration = 5min;
constexpr Duration kMaxSilenceDuration = 30s;
constexpr Duration kContactLifetime = 10min;

}  // namespace

bool ConnectionTable::has_nat_mapping(const IpAddress& address) const {
  const TimePoint min_time = host_.loop.get_time() - host_.nat_timeout;
  const auto mapping = host_.nat_mapping_times.find(get_v4_bits(address));
  return find_contact_time(address) > min_time ||
         (mapping != host_.nat_mapping_times.end() && mapping->second > min_time);
}

void ConnectionTable::record_use(const PublicKey& key, const Endpoint& endpoint,
                                 uint32_t peer_instance, bool is_shared, uint8_t flow_index) {
  connections_by_key_prefix_[key.get_prefix() + flow_index] = {
      endpoint,  host_.address, peer_instance,
      is_shared, false,         host_.loop.get_time() + kIdleTimeout};
}

void ConnectionTable::record_silence(const PublicKey& key, TimePoint call_start_time) {
  const auto entry = connections_by_key_prefix_.find(key.get_prefix());
  if (entry == connections_by_key_prefix_.end()) return;
  Connection& connection = entry->second;
  connection.expiry_time = host_.loop.get_time() + kIdleTimeout;
  connection.silence_start_time = connection.silence_start_time.value_or(call_start_time);
  if (host_.loop.get_time() - *connection.silence_start_time >= kMaxSilenceDuration) {
    close_connection(key);
  }
}

void ConnectionTable::close_connection(const PublicKey& key, uint8_t flow_index) {
  connections_by_key_prefix_.erase(key.get_prefix() + flow_index);
}

size_t ConnectionTable::count_connections() const {
  return std::ranges::count_if(connections_by_key_prefix_,
                               [&](const auto& entry) { return is_open(entry); });
}

bool ConnectionTable::is_open(const std::pair<const uint64_t, Connection>& entry) const {
  const auto& [key_prefix, connection] = entry;
  if (connection.local_address != host_.address) return false;
  if (host_.loop.get_time() <= connection.expiry_time) return true;
  connection.is_kept = connection.is_shared && keep_policy && keep_policy(key_prefix);
  if (connection.is_kept) connection.expiry_time = host_.loop.get_time() + kKeepDuration;
  return connection.is_kept;
}

const ConnectionTable::Connection* ConnectionTable::find_connection(const PublicKey& key,
                                                                    uint8_t flow_index) const {
  const auto entry = connections_by_key_prefix_.find(key.get_prefix() + flow_index);
  return entry != connections_by_key_prefix_.end() && is_open(*entry) ? &entry->second : nullptr;
}

void ConnectionTable::record_packet(const IpAddress& address) {
  if (host_.firewall != Firewall::kStatefulNat) return;
  host_.nat_mapping_times[get_v4_bits(address)] = host_.loop.get_time();
}

void ConnectionTable::record_contact(const IpAddress& address) {
  record_packet(address);
  const TimePoint now = host_.loop.get_time();
  contact_times_[get_v4_bits(address)] = now;
  if (now < next_prune_time_) return;
  next_prune_time_ = now + kIdleTimeout;
  erase_if(contact_times_,
           [&](const auto& entry) { return now - entry.second > kContactLifetime; });
  erase_if(connections_by_key_prefix_, [&](const auto& entry) { return !is_open(entry); });
  // Keepalives are contacts.
  for (const auto& [key_prefix, connection] : connections_by_key_prefix_) {
    if (!connection.is_kept) continue;
    record_packet(connection.endpoint.address);
    contact_times_[get_v4_bits(connection.endpoint.address)] = now;
  }
  contact_times_.rehash(0);
  connections_by_key_prefix_.rehash(0);
}

std::optional<TimePoint> ConnectionTable::find_contact_time(const IpAddress& address) const {
  const auto entry = contact_times_.find(get_v4_bits(address));
  if (entry == contact_times_.end() || host_.loop.get_time() - entry->second > kContactLifetime)
    return std::nullopt;
  return entry->second;
}

}  // namespace larkspur::sim
