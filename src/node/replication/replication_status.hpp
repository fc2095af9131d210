#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/core/time.hpp"

namespace larkspur {

// Totals since the start of the process.
struct ReplicationCounters {
  uint64_t fetched_chunk_count = 0;
  uint64_t fetched_bytes = 0;   // Received by pull repair and handoff.
  uint64_t repaired_bytes = 0;  // The part of fetched_bytes that became new replicas.
  // Received, also by upload, while another transfer stored the chunk.
  uint64_t duplicate_bytes = 0;
  // The part of duplicate_bytes that came by upload after repair had stored the chunk.
  uint64_t late_upload_bytes = 0;
  uint64_t served_bytes = 0;  // Read for other nodes' repair, and handed off.
  uint64_t reconciliation_count = 0;
  uint64_t reconciliation_bytes = 0;  // Requests and responses of those that this node started.
  uint64_t deleted_chunk_count = 0;
  uint64_t corrupt_chunk_count = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t busy_count = 0;  // Requests that the payload pool refused.
};

struct ReplicationStatus {
  // Why the node is not simply active, for the operator. Empty if it is.
  std::string state_reason;
  // What this node lacks and is fetching, catch-up included.
  uint64_t backlog_chunk_count = 0;
  uint64_t backlog_bytes = 0;
  // The time to fetch the backlog at the recent rate. Absent while that rate is unknown.
  std::optional<Duration> backlog_duration;
  uint64_t pool_used_bytes = 0;
  bool has_disk_failed = false;
  bool is_fetching_stalled = false;  // Its downloads fail, or its catch-up does not progress.
  bool is_leaving = false;
  // The node is leaving, and the other holders have proved each of its chunks.
  bool is_safe_to_switch_off = false;
  std::optional<Duration> leave_verdict_age;   // Since the start of the last check of that.
  std::optional<Duration> intact_handoff_age;  // The same without the damaged records.
  bool is_leave_blocked = false;               // See Departure::is_blocked.
  // It has chunks that no peer can fetch from it and that their members have not confirmed.
  bool is_handing_off = false;
  uint64_t owed_bytes = 0;  // The stored bytes of its own share, which set its price.
  ReplicationCounters counters;
};

}  // namespace larkspur
