#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/core/condition.hpp"
#include "common/core/semaphore.hpp"
#include "common/rpc/dial_budget.hpp"
#include "common/rpc/forwarding_transport.hpp"

namespace larkspur::sim {

struct NatLimits {
  // Returns those of a real client with --nat-entries `entry_count`, or without that option.
  static NatLimits make_for_client(size_t entry_count = kAssumedNatEntryCount) {
    return {compute_client_connection_count(entry_count), entry_count};
  }

  size_t connection_count = 256;
  size_t dial_count_per_window = 4000;
  // The router drops dials while its table is full. The lifetime is that of Linux.
  size_t table_size = SIZE_MAX;
  Duration closed_entry_lifetime = 10s;
};

// Gives a simulated client the real client transport's limits on connections and dials.
class NatLimitedTransport final : public ForwardingTransport {
 public:
  NatLimitedTransport(EventLoop& loop, Transport& inner, NatLimits limits);

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;
  double get_dial_budget() const override;
  // Unlike the inner transport's, `dial_count` counts concurrent calls to one node once.
  TransportStatistics get_statistics() const override;

  size_t get_peak_entry_count() const { return peak_entry_count_; }
  bool is_table_full();

 private:
  // The connections to one peer, which are closed together.
  struct Connection {
    std::set<uint8_t> flow_indexes;
    size_t call_count = 0;
    TimePoint last_use_time;
  };

  bool has_connection(const PublicKey& key, uint8_t flow_index) const;
  Task<Result<>> open_connection(PublicKey key, uint8_t flow_index);
  // Lowers the limits if the router has dropped many dials.
  void watch_dial();
  void forget_connections(size_t count);
  // Closes the least recently used idle connection, if there is one.
  bool close_idle_connection();

  EventLoop& loop_;
  NatLimits limits_;
  DialBudget dial_budget_;
  DialStallMonitor dial_stalls_;
  TimePoint next_lowering_time_;
  Semaphore dial_queue_;
  Condition call_finished_;
  std::map<PublicKey, Connection> connections_;
  size_t connection_count_ = 0;
  uint64_t dial_count_ = 0;
  std::deque<TimePoint> close_times_;  // Of the closed connections in the router's table.
  size_t peak_entry_count_ = 0;
};

}  // namespace larkspur::sim
