#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/core/time.hpp"

namespace larkspur::chunk_transfer {

// Chooses the number of concurrent transfers in one direction of the client's link. It does no I/O.
//
// A transfer's duration is no signal, because packet loss limits one flow to a few Mbit/s on an
// idle link. Instead the limit keeps a short standing queue on the link, as LEDBAT (RFC 6817) does
// with a window. Where probes see no queue, as behind fair queueing or --bwlimit, the delivered
// rate bounds it: each flow must keep enough segments in flight for fast retransmit, unless fewer
// flows have moved less, as on a lossy link.
class ConcurrencyController {
 public:
  struct Sample {
    Duration interval;
    uint64_t byte_count = 0;  // The payload bytes that moved in `interval`.
    bool has_waiter = false;  // Whether a transfer waits for the limit.
    std::optional<Duration> queueing_delay{};
    Duration path_rtt{};  // The round trip to a typical node, without queues.
    Duration link_rtt{};  // The same to the nearest node.
  };

  explicit ConcurrencyController(size_t max_limit);

  void add_sample(const Sample& sample);

  size_t get_limit() const;
  // Returns the number of flows up to which running transfers may add some.
  size_t get_flow_limit() const;
  // Returns whether the link has a deep queue, and is so slow that one flow's slow start fills it.
  bool needs_pacing() const;
  // Both are in chunks of the maximum size per second.
  double get_rate() const { return std::max(instant_rate_, smoothed_rate_); }
  double get_peak_rate() const { return std::max(instant_rate_, peak_rate_); }
  // Returns whether bytes have moved for long enough that the rates are past TCP's slow start.
  bool has_steady_rate() const { return active_duration_ >= 2500ms; }
  // Returns whether the link moves clearly less than it recently did, or nothing.
  bool is_link_underused() const;
  // Returns whether the link has a queue or, if none has ever been visible, runs at its peak rate.
  bool is_link_full() const;

 private:
  // A period in which the bound from the rate was the limit.
  struct Round {
    Duration duration;
    double chunk_count;
    double flow_seconds;
  };

  void finish_round();

  double max_limit_;
  double delay_limit_;
  double rate_limit_;
  bool is_starting_ = true;
  bool has_queue_ = false;
  bool has_deep_queue_ = false;
  double total_chunk_count_ = 0;
  Duration active_duration_{};
  double instant_rate_ = 0;
  double smoothed_rate_ = 0;
  double peak_rate_ = 0;
  double flow_factor_ = 1;  // How many times the flows of a clean link the rate allows.
  Round round_{};
  std::optional<Round> reference_round_;
  Duration empty_duration_{};  // For how long the link has had no queue.
};

}  // namespace larkspur::chunk_transfer
