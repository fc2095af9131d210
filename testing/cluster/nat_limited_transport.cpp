#include "testing/cluster/nat_limited_transport.hpp"

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"
#include "common/rpc/dial_bucket.hpp"

namespace larkspur::sim {

NatLimitedTransport::NatLimitedTransport(EventLoop& loop, Transport& inner, NatLimits limits)
    : ForwardingTransport(inner),
      loop_(loop),
      limits_(limits),
      dial_bucket_(make_dial_bucket(limits.dial_count_per_window, loop.get_time())),
      dial_queue_(loop, 1),
      call_finished_(loop) {}

Task<Result<CallResult>> NatLimitedTransport::call(Destination destination, MethodId method,
                                                   Message request, CallOptions options) {
  const PublicKey key = destination.key.value_or(PublicKey());
  const TimePoint deadline = loop_.get_time() + options.timeout;
  if (const auto entry = connections_.find(key);
      entry != connections_.end() && entry->second.call_count == 0 && !is_connected(key)) {
    connection_count_ -= entry->second.flow_indexes.size();
    connections_.erase(entry);
  }
  const bool was_connected = has_connection(key, options.flow_index);
  if (!was_connected && !co_await run_with_timeout(
                            loop_, options.timeout,
                            open_connection(key, options.flow_index, destination.is_dial_exempt))) {
    co_return make_error(ErrorCode::kBusy, "the call waited for a dial until its timeout");
  }
  if (options.use_fresh_connection && was_connected) {
    ++dial_count_;
    if (!destination.is_dial_exempt) dial_bucket_.remove_tokens(1, loop_.get_time());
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
  return compute_dial_budget(dial_bucket_, dial_queue_.get_waiter_count(), loop_.get_time());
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

Task<Result<>> NatLimitedTransport::open_connection(PublicKey key, uint8_t flow_index,
                                                    bool is_exempt) {
  while (is_table_full()) co_await sleep_for(loop_, 1s);
  Semaphore::Permit turn;
  if (!is_exempt) turn = co_await dial_queue_.acquire();
  if (has_connection(key, flow_index)) co_return {};
  if (const Duration delay = dial_bucket_.get_delay(1, loop_.get_time());
      delay > 0s && !is_exempt) {
    co_await sleep_for(loop_, delay);
  }
  while (connection_count_ >= limits_.connection_count && !close_idle_connection()) {
    co_await call_finished_.wait();
  }
  if (has_connection(key, flow_index)) co_return {};
  if (!is_exempt) dial_bucket_.remove_tokens(1, loop_.get_time());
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
  connection_count_ -= oldest->second.flow_indexes.size();
  connections_.erase(oldest);
  return true;
}

}  // namespace larkspur::sim
