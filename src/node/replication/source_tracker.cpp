#include "node/replication/source_tracker.hpp"

namespace larkspur::replication {

bool SourceTracker::is_stalled(uint64_t id_prefix) const {
  const TimePoint now = context_.get_time();
  return now - get_source(id_prefix).request_time.value_or(now) > kTransferIdleTimeout;
}

void SourceTracker::record_request(const NodeId& id) {
  Source& source = sources_.update_health(id.get_prefix());
  if (!source.request_time) source.request_time = context_.get_time();
}

void SourceTracker::record_transfer(const NodeId& id, Duration duration) {
  Source& source = sources_.update_health(id.get_prefix());
  source.record_success(duration, context_.get_time());
  source.request_time.reset();
  source.busy_count = 0;
}

void SourceTracker::record_busy(const NodeId& id, const Error& error, bool is_only_source) {
  const bool has_failed = is_only_source && is_stalled(id.get_prefix());
  Source& source = sources_.update_health(id.get_prefix());
  ++source.busy_count;
  if (error.retry_delay >= kMaxPeerBackoff)
    source.decline_deadline = context_.get_time() + kMaxPeerBackoff;
  source.record_error(has_failed ? Error{.code = ErrorCode::kTimeout, .is_answer = true} : error,
                      context_.get_time());
}

void SourceTracker::record_failure(const NodeId& id, const Error& error) {
  // A refused query would be refused again, so it counts as a failure too.
  const ErrorClass error_class = classify_error(error);
  const bool is_refused =
      error_class == ErrorClass::kRejected || error_class == ErrorClass::kUnsupported;
  sources_.update_health(id.get_prefix())
      .record_error(is_refused ? Error{.code = ErrorCode::kProtocolError} : error,
                    context_.get_time());
  // A peer that has accepted the connection is more often slow than dead, and routing's dials
  // would slow it further.
  if (error_class == ErrorClass::kUnreachable) context_.membership.report_failure(id);
}

}  // namespace larkspur::replication
