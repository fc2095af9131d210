#include "common/transport/connection_pool.hpp"

#include <algorithm>

#include "common/transport/port_probe.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kMaxQueuedDialCount = 2048;
// A connection that carries a chunk now and then is idle for less than this.
constexpr Duration kMinSurplusIdleDuration = 5s;

Result<> validate_sizes(const Message& request) {
  if (request.body.size() <= kMaxBodySize && request.payload.get_size() <= kMaxPayloadSize) {
    return {};
  }
  return make_error(ErrorCode::kProtocolError,
                    "the request has {} body and {} payload bytes, the limits are {} and {}",
                    request.body.size(), request.payload.get_size(), kMaxBodySize, kMaxPayloadSize);
}

}  // namespace

ConnectionPool::ConnectionPool(ConnectionContext& context, std::optional<IpAddress> source_address,
                               ConnectionObserver observer)
    : context_(context),
      source_address_(source_address),
      observer_(std::move(observer)),
      dial_timer_(context.loop) {
  apply_limits();
}

void ConnectionPool::apply_limits() {
  if (const auto limit = context_.limits.nat_entry_count) {
    const size_t reserved_count = context_.limits.reserved_nat_entry_count;
    if (!dial_budget_) dial_budget_.emplace(*limit, reserved_count);
    dial_budget_->set_limits(*limit, reserved_count);
  }
  close_surplus_connections(dialled_connections_, context_.limits.max_outbound_connection_count);
}

void ConnectionPool::exhaust_dial_budget() {
  if (dial_budget_) dial_budget_->exhaust(context_.loop.get_time());
}

Task<Result<CallResult>> ConnectionPool::call(Destination destination, MethodId method,
                                              Message request, CallOptions options) {
  CO_RETURN_IF_ERROR(validate_sizes(request));
  const Duration total_timeout = options.timeout;
  const TimePoint deadline = context_.loop.get_time() + total_timeout;
  if (options.use_fresh_connection && options.keeps_connection && options.flow_index == 0) {
    CO_ASSIGN_OR_RETURN(const bool is_dialable, co_await check_port(destination, options.timeout));
    options.use_fresh_connection = !is_dialable;
    options.timeout = deadline - context_.loop.get_time();
  }
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    CO_ASSIGN_OR_RETURN(const CallerPointer connection,
                        find_or_queue_connection(destination, options));
    auto outcome = co_await connection->run_call(method, request, options);
    // As after a slow handshake, a request that had under half of the time was not the slow phase.
    if (!outcome.result && options.timeout < total_timeout / 2) {
      CallPhase& phase = outcome.result.error().timeout_phase;
      phase = std::min(phase, CallPhase::kHandshake);
    }
    const bool has_lost_path = !outcome.result && connection->has_lost_path();
    if (!has_lost_path || !options.is_idle_timeout || !is_first_attempt)
      options.timeout = deadline - context_.loop.get_time();
    if (!(has_lost_path || (outcome.was_stale && is_first_attempt)) || options.timeout <= 0s) {
      co_return std::move(outcome.result);
    }
  }
}

std::vector<ConnectionPool::CallerPointer> ConnectionPool::list_offered_connections(
    const PublicKey& key) const {
  std::vector<CallerPointer> connections;
  for (auto [first, end] = context_.offered_connections.equal_range(key); end != first;) {
    if (CallerPointer connection = (--end)->second.lock())
      connections.push_back(std::move(connection));
  }
  return connections;
}

const CallingConnection* ConnectionPool::find_open_connection(const PublicKey& key) const {
  for (auto entry = current_connections_.lower_bound({key, {}, 0});
       entry != current_connections_.end() && std::get<0>(entry->first) == key; ++entry) {
    if (entry->second->is_reusable() && entry->second->get_peer_key()) return entry->second.get();
  }
  for (const CallerPointer& offered : list_offered_connections(key)) {
    if (offered->is_reusable()) return offered.get();
  }
  return nullptr;
}

bool ConnectionPool::is_acknowledged(const PublicKey& key) const {
  const CallingConnection* connection = find_open_connection(key);
  return connection != nullptr && connection->is_acknowledged();
}

double ConnectionPool::get_dial_budget() const {
  if (!dial_budget_) return 1;
  return dial_budget_->get_share(queued_connections_.size(), context_.loop.get_time());
}

bool ConnectionPool::try_charge_dial() {
  const TimePoint time = context_.loop.get_time();
  if (get_dial_delay() > 0s) return false;
  if (dial_budget_) dial_budget_->charge_dial(time);
  return true;
}

Duration ConnectionPool::get_dial_delay() const {
  return dial_budget_ ? dial_budget_->get_delay(context_.loop.get_time()) : 0s;
}

void ConnectionPool::disconnect(const PublicKey& key) {
  const auto has_key = [&](const ConnectionPointer& connection) {
    return connection->get_destination().key == key || connection->get_peer_key() == key;
  };
  std::vector<CallerPointer> connections = list_offered_connections(key);
  std::erase_if(connections, [](const CallerPointer& offered) { return !offered->has_calls(); });
  std::ranges::copy_if(queued_connections_, std::back_inserter(connections), has_key);
  std::ranges::copy_if(dialled_connections_, std::back_inserter(connections), has_key);
  for (const CallerPointer& connection : connections) {
    connection->abort_calls({ErrorCode::kConnectionFailed, "the connection was closed locally"});
  }
}

void ConnectionPool::release_connection(const PublicKey& key) {
  for (const CallerPointer& offered : list_offered_connections(key)) offered->release();
}

void ConnectionPool::cancel_requests() {
  for (const ConnectionPointer& connection : std::vector(dialled_connections_))
    connection->cancel_requests();
}

void ConnectionPool::close_connections(const Error& error) {
  for (const ConnectionPointer& connection : std::vector(dialled_connections_))
    connection->abort_calls(error);
}

ConnectionPool::CallerPointer ConnectionPool::find_reusable_connection(
    const Destination& destination, uint8_t flow_index) const {
  const auto entry = current_connections_.find({destination.key, destination.endpoint, flow_index});
  if (entry != current_connections_.end() && entry->second->is_reusable()) return entry->second;
  if (!destination.key || flow_index != 0) return nullptr;
  for (const CallerPointer& offered : list_offered_connections(*destination.key)) {
    const bool has_address = offered->get_peer_endpoint().address == destination.endpoint.address;
    if (offered->is_reusable() && (has_address || !destination.may_dial)) return offered;
  }
  return nullptr;
}

Task<Result<bool>> ConnectionPool::check_port(const Destination& destination, Duration timeout) {
  const TimePoint start_time = context_.loop.get_time();
  const CallerPointer connection = find_reusable_connection(destination, 0);
  if (!connection || !destination.may_dial || context_.proxy || get_dial_delay() > 0s) {
    co_return false;
  }
  const auto exchange = connection->begin_port_check();
  if (!exchange) co_return false;
  if (dial_budget_) dial_budget_->charge_dial(start_time);
  TransportStatistics& statistics = context_.statistics;
  ++statistics.dial_count;
  ++statistics.port_check_count;
  statistics.sent_bytes += exchange->challenge.size();

  timeout = std::min(timeout, context_.limits.handshake_timeout);
  const PortProbe probe = co_await probe_port(context_.loop, destination.endpoint, source_address_,
                                              timeout, exchange->challenge);
  statistics.received_bytes += probe.response.size();
  if (probe.response == exchange->response) {
    connection->confirm_port_check();
    context_.nat_table.record_success();
    co_return true;
  }
  // A prompt failure is cheap to repeat, and the handshake's error names the cause.
  if (context_.loop.get_time() - start_time < timeout) co_return false;
  Error error = CallingConnection::make_timeout_error(
      probe.state == PortState::kOpen ? CallPhase::kHandshake : CallPhase::kConnect, timeout);
  error.message = fmt::format("{}: {}", destination.endpoint.to_text(), error.message);
  co_return std::unexpected(std::move(error));
}

Result<ConnectionPool::CallerPointer> ConnectionPool::find_or_queue_connection(
    const Destination& destination, const CallOptions& options) {
  const bool is_fresh = options.use_fresh_connection;
  const bool is_primary =
      destination.key && options.flow_index == 0 && (!is_fresh || options.keeps_connection);
  const std::tuple index_key(destination.key, destination.endpoint, options.flow_index);
  if (!is_fresh) {
    if (CallerPointer open = find_reusable_connection(destination, options.flow_index)) return open;
  }
  if (!destination.may_dial) {
    return make_error(ErrorCode::kConnectionFailed, "{} has no open connection",
                      destination.endpoint.address.to_text());
  }
  if (queued_connections_.size() >= kMaxQueuedDialCount) {
    return make_error(ErrorCode::kBusy, "{} dials are already queued", kMaxQueuedDialCount);
  }
  auto connection = std::make_shared<OutboundConnection>(
      context_, destination, is_primary,
      [this](OutboundConnection& changed) { handle_change(changed); });
  if (!is_fresh) current_connections_[index_key] = connection;
  if (is_fresh && !is_primary) connection->retire();
  queued_connections_.push_back(connection);
  schedule_dials(0s);
  return connection;
}

// A fresh connection replaces the current one only once its handshake has succeeded.
void ConnectionPool::make_current(OutboundConnection& connection) {
  const Destination& destination = connection.get_destination();
  const ConnectionPointer replaced =
      std::exchange(current_connections_[{destination.key, destination.endpoint, 0}],
                    std::static_pointer_cast<OutboundConnection>(connection.shared_from_this()));
  if (replaced && replaced.get() != &connection) replaced->release_after_replacement();
}

void ConnectionPool::handle_change(OutboundConnection& connection) {
  if (connection.is_primary() && connection.is_reusable() && connection.get_peer_key())
    make_current(connection);
  if (const auto& key = connection.get_destination().key; key && observer_) {
    observer_(*key, is_connected(*key));
  }
  if (connection.is_closed() || !connection.is_dialling())
    std::erase(dialling_connections_, &connection);
  if (connection.is_closed()) {
    const auto is_same = [&](const ConnectionPointer& other) { return other.get() == &connection; };
    const Destination& destination = connection.get_destination();
    for (auto entry = current_connections_.lower_bound({destination.key, destination.endpoint, 0});
         entry != current_connections_.end() && std::get<0>(entry->first) == destination.key;) {
      entry = is_same(entry->second) ? current_connections_.erase(entry) : std::next(entry);
    }
    if (std::erase_if(dialled_connections_, is_same) == 0) {
      queued_connections_.remove_if(is_same);
    } else if (dial_budget_) {
      dial_budget_->record_close(context_.loop.get_time());
    }
  }
  if (!queued_connections_.empty()) schedule_dials(0s);
}

void ConnectionPool::schedule_dials(Duration delay) {
  dial_timer_.schedule(delay, [this] { start_dials(); });
}

void ConnectionPool::start_dials() {
  while (!queued_connections_.empty()) {
    if (const Duration delay = get_dial_delay(); delay > 0s) return schedule_dials(delay);
    if (!make_room_for_dial()) return;
    if (dial_budget_) dial_budget_->record_open(context_.loop.get_time());
    const ConnectionPointer connection =
        dialled_connections_.emplace_back(queued_connections_.front());
    queued_connections_.pop_front();
    dialling_connections_.push_back(connection.get());
    connection->start_dial(source_address_);
  }
}

bool ConnectionPool::make_room_for_dial() {
  const bool needs_dial_slot =
      dialling_connections_.size() >= context_.limits.max_concurrent_dial_count;
  const bool has_room = !needs_dial_slot &&
                        dialled_connections_.size() < context_.limits.max_outbound_connection_count;
  if (has_room && dialled_connections_.size() < context_.limits.preferred_outbound_connection_count)
    return true;
  // A dial whose calls were cancelled continues, for later calls, only while its slot is free.
  OutboundConnection* evicted =
      find_least_recently_used(dialled_connections_, [&](const OutboundConnection& connection) {
        return connection.is_idle() && (!needs_dial_slot || connection.is_dialling());
      });
  if (evicted == nullptr || (has_room && context_.loop.get_time() - evicted->get_last_use_time() <
                                             kMinSurplusIdleDuration)) {
    return has_room;
  }
  evicted->close({ErrorCode::kConnectionFailed, "evicted"});
  return true;
}

}  // namespace larkspur::transport
