#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/core/time.hpp"

namespace larkspur::chunk_transfer {

// Sizes every window of one direction of the client's link. It does no I/O.
//
// A transfer's duration is no signal, because packet loss limits one flow to a few Mbit/s on an
// idle link. Instead the flows keep a short standing queue on the link, as LEDBAT (RFC 6817) does
// with a window. While no queue is visible, the controller probes: it adds flows for as long as the
// rate follows them. Each other window is the rate times more than the measured time of its stage,
// so that none can hold the rate at a fixed point below the link's.
class LinkController {
 public:
  struct Limits {
    size_t max_flow_count = 0;
    uint64_t max_memory_bytes = 0;  // For the whole process.
    // Whether bytes count when a socket takes them, which is in bursts, rather than on arrival.
    bool counts_buffered_bytes = false;
  };

  struct Sample {
    Duration interval;
    uint64_t byte_count = 0;  // The payload bytes that moved in `interval`.
    size_t flow_count = 0;
    bool has_waiter = false;        // Whether a transfer waits for a flow.
    bool is_at_rate_limit = false;  // Whether --bwlimit makes further flows useless.
    std::optional<Duration> queueing_delay{};
    Duration path_rtt{};  // The round trip to a typical node, without queues.
    Duration link_rtt{};  // The same to the nearest node.
    // The recent means of these stages.
    Duration quote_duration{};
    Duration payment_duration{};
  };

  explicit LinkController(Limits limits);

  void add_sample(const Sample& sample);

  // The windows, in the order in which a chunk enters them. `base_bytes` is what the chunks may
  // take of a process of 512 MiB.
  uint64_t compute_memory_window(uint64_t base_bytes) const;
  size_t get_quote_window() const;
  size_t get_lead_window() const;
  size_t get_flow_window() const;

  // Returns the most that compute_memory_window may return at the present rate.
  uint64_t compute_memory_limit(uint64_t base_bytes) const;
  // Returns whether that is less than the link would be allowed on a larger machine.
  bool is_limited_by_machine() const { return limits_.max_memory_bytes < compute_process_bytes(); }
  // Returns the number of flows up to which running transfers may add some.
  size_t get_extra_flow_limit() const;
  // Returns whether the link has a deep queue, and is so slow that one flow's slow start fills it.
  bool needs_pacing() const;
  // Both are in chunks of the maximum size per second.
  double get_rate() const { return std::max(instant_rate_, smoothed_rate_); }
  double get_peak_rate() const { return std::max(instant_rate_, peak_rate_); }
  // Returns how many chunks the link moves in `duration`.
  size_t count_chunks(Duration duration) const;
  // Returns whether bytes have moved for long enough that the rates are past TCP's slow start.
  bool has_steady_rate() const { return active_duration_ >= 2500ms; }
  // Returns whether the link moves clearly less than it recently did, or nothing.
  bool is_link_underused() const;
  // Returns whether the link has a queue or, if none has ever been visible, runs at its peak rate.
  bool is_link_full() const;

 private:
  struct Round {
    Duration duration;
    double chunk_count;
    double flow_seconds;

    double get_rate() const { return chunk_count / to_seconds(duration); }
    double get_flow_count() const { return flow_seconds / to_seconds(duration); }
  };

  void update_rates(const Sample& sample, double chunk_count);
  void update_delay_limit(const Sample& sample, double chunk_count, double headroom);
  void update_probe(const Sample& sample, double chunk_count);
  void finish_probe_round(const Round& round);
  // Returns the flows that fill the link with eight segments each in flight.
  double count_clean_flows() const;
  double compute_rate_limit() const;
  uint64_t compute_process_bytes() const;
  Duration get_response_duration() const;

  Limits limits_;
  Sample latest_{};
  double delay_limit_;
  double probe_limit_;
  bool is_starting_ = true;
  bool has_queue_ = false;
  bool has_deep_queue_ = false;
  Duration empty_duration_{};  // For how long the link has had no queue.

  double total_chunk_count_ = 0;
  Duration active_duration_{};
  double instant_rate_ = 0;
  double smoothed_rate_ = 0;
  double peak_rate_ = 0;
  // The highest rate of three consecutive periods, which a burst after a stall cannot raise.
  double sustained_rate_ = 0;
  Round period_{};
  std::array<double, 2> previous_period_rates_{};

  // A probe round lasts while `probe_limit_` binds. Its first part only lets the flows respond.
  Duration settling_duration_{};
  Round round_{};
  std::optional<Round> reference_round_;
  int unchanged_round_count_ = 0;
  bool has_probe_gained_ = false;
};

}  // namespace larkspur::chunk_transfer
