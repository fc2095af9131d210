#include "testing/cluster/nat_limited_transport.hpp"

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::sim {

NatLimitedTransport::NatLimitedTransport(EventLoop& loop, Transport& inner, NatLimits limits)
    : ForwardingTransport(inner),
      loop_(loop),
      limits_(limits),
      dial_budget_(limits.dial_count_per_window, limits.connection_count),
      dial_queue_(loop, 1),
      call_finished_(loop) {}

Task<Result<CallResult>> NatLimitedTransport::call(Destination destination, MethodId method,
                                                   Message request, CallOptions options) {
  const PublicKey key = destination.key.value_or(PublicKey());
  const TimePoint deadline = loop_.get_time() + options.timeout;
  if (const auto entry = connections_.find(key);
      entry != connections_.end() && entry->second.call_count == 0 && !is_connected(key)) {
    forget_connections(entry->second.flow_indexes.size());
    connections_.erase(entry);
  }
  const bool was_connected = has_connection(key, options.flow_index);
  if (!was_connected && !co_await run_with_timeout(loop_, options.timeout,
                                                   open_connection(key, options.flow_index))) {
    co_return make_error(ErrorCode::kBusy, "the call waited for a dial until its timeout");
  }
  if (options.use_fresh_connection && was_connected) {
    ++dial_count_;
    dial_budget_.charge_dial(loop_.get_time());
    close_times_.push_back(loop_.get_time());
  }
  ++connections_[key].call_count;
  const ScopeExit finish([&] {
    Connection& connection = connections_.at(key);
    --connection.call_count;
    connection.last_use_time = loop_.get_time();
    call_finished_.notify_all();
  });
  options.timeout = deadline - loop_.get_time();
  co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
}

double NatLimitedTransport::get_dial_budget() const {
  return dial_budget_.get_share(dial_queue_.get_waiter_count(), loop_.get_time());
}

TransportStatistics NatLimitedTransport::get_statistics() const {
  TransportStatistics statistics = ForwardingTransport::get_statistics();
  statistics.dial_count = dial_count_;
  return statistics;
}

bool NatLimitedTransport::is_table_full() {
  while (!close_times_.empty() &&
         loop_.get_time() - close_times_.front() >= limits_.closed_entry_lifetime)
    close_times_.pop_front();
  return connection_count_ + close_times_.size() >= limits_.table_size;
}

bool NatLimitedTransport::has_connection(const PublicKey& key, uint8_t flow_index) const {
  const auto entry = connections_.find(key);
  return entry != connections_.end() && entry->second.flow_indexes.contains(flow_index);
}

void NatLimitedTransport::watch_dial() {
  const TimePoint now = loop_.get_time();
  const auto id = dial_stalls_.record_dial(now, get_statistics().received_bytes);
  if (!is_table_full()) dial_stalls_.record_answer(id);
  const std::optional<size_t> used_count = dial_stalls_.take_detection();
  if (!used_count || now < next_lowering_time_) return;
  const auto entry_count = lower_nat_entry_count(limits_.dial_count_per_window, *used_count);
  if (!entry_count) return;
  next_lowering_time_ = now + kNatEntryLifetime;
  limits_.dial_count_per_window = *entry_count;
  limits_.connection_count = compute_client_connection_count(*entry_count);
  dial_budget_.set_limits(*entry_count, limits_.connection_count);
  dial_budget_.exhaust(now);
}

void NatLimitedTransport::forget_connections(size_t count) {
  connection_count_ -= count;
  for (; count > 0; --count) dial_budget_.record_close(loop_.get_time());
}

Task<Result<>> NatLimitedTransport::open_connection(PublicKey key, uint8_t flow_index) {
  watch_dial();
  while (is_table_full()) co_await sleep_for(loop_, 1s);
  const Semaphore::Permit turn = co_await dial_queue_.acquire();
  if (has_connection(key, flow_index)) co_return {};
  if (const Duration delay = dial_budget_.get_delay(loop_.get_time()); delay > 0s)
    co_await sleep_for(loop_, delay);
  while (connection_count_ >= limits_.connection_count) {
    if (!close_idle_connection()) co_await call_finished_.wait();
  }
  if (has_connection(key, flow_index)) co_return {};
  dial_budget_.record_open(loop_.get_time());
  ++dial_count_;
  ++connection_count_;
  peak_entry_count_ = std::max(peak_entry_count_, connection_count_ + close_times_.size());
  connections_[key].flow_indexes.insert(flow_index);
  connections_[key].last_use_time = loop_.get_time();
  co_return {};
}

bool NatLimitedTransport::close_idle_connection() {
  const auto oldest = std::ranges::min_element(connections_, {}, [](const auto& entry) {
    return std::pair(entry.second.call_count > 0, entry.second.last_use_time);
  });
  if (oldest->second.call_count > 0) return false;
  disconnect(oldest->first);
  close_times_.insert(close_times_.end(), oldest->second.flow_indexes.size(), loop_.get_time());
  forget_connections(oldest->second.flow_indexes.size());
  connections_.erase(oldest);
  return true;
}

}  // namespace larkspur::sim
