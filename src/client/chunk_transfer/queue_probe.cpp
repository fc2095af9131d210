#include "client/chunk_transfer/queue_probe.hpp"

#include "common/block_transfer/flow_table.hpp"
#include "common/rpc/chunk_rpc.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kReferenceCount = 4;
// No transfer uses this connection, so an echo waits only in the link's queue.
constexpr uint8_t kFlowIndex = block_transfer::FlowTable::kMaxFlowCountPerPeer;
constexpr Duration kIdleTimeout = 5s;

}  // namespace

QueueProbe::QueueProbe(const NetworkContext& context)
    : loop_(context.loop), transport_(context.transport), resumed_(loop_), probes_(loop_) {}

void QueueProbe::offer_node(const RecordPtr& node) {
  if (references_.size() == kReferenceCount || node->is_relayed()) return;
  const auto [entry, is_new] = references_.try_emplace(node->id);
  if (is_new) probes_.spawn(probe_reference(node, entry->second));
}

void QueueProbe::request_samples(Duration interval) {
  interval_ = interval;
  end_time_ = loop_.get_time() + kIdleTimeout;
  resumed_.notify_all();
}

std::optional<Duration> QueueProbe::estimate_queueing_delay() const {
  const TimePoint now = loop_.get_time();
  std::vector<Duration> delays;
  for (const auto& [id, reference] : references_) {
    if (!reference.rtt.has_sample() || now >= end_time_) continue;
    delays.push_back(std::max(reference.latest_rtt, now - reference.request_time.value_or(now)) -
                     reference.rtt.get_min_rtt());
  }
  return delays.size() < 2 ? std::nullopt : std::optional(std::ranges::min(delays));
}

Duration QueueProbe::estimate_path_rtt() const {
  const std::vector<Duration> rtts = list_sorted_rtts();
  return rtts.empty() ? 0s : rtts[(rtts.size() - 1) / 2];
}

Duration QueueProbe::estimate_link_rtt() const {
  const std::vector<Duration> rtts = list_sorted_rtts();
  return rtts.empty() ? 0s : rtts.front();
}

std::vector<Duration> QueueProbe::list_sorted_rtts() const {
  std::vector<Duration> rtts;
  for (const auto& [id, reference] : references_) {
    if (reference.rtt.has_sample()) rtts.push_back(reference.rtt.get_min_rtt());
  }
  std::ranges::sort(rtts);
  return rtts;
}

Task<> QueueProbe::probe_reference(RecordPtr node, Reference& reference) {
  // The first round trip includes the dial.
  for (bool is_connected = false;; is_connected = true) {
    while (loop_.get_time() >= end_time_) co_await resumed_.wait();
    reference.request_time = loop_.get_time();
    if (!co_await call_rpc(transport_, get_destination(*node), wire::EchoRequest(),
                           {.flow_index = kFlowIndex}))
      break;
    reference.latest_rtt = loop_.get_time() - *std::exchange(reference.request_time, std::nullopt);
    if (!is_connected) continue;
    reference.rtt.add_sample(reference.latest_rtt, loop_.get_time());
    co_await sleep_for(loop_, interval_);
  }
  references_.erase(node->id);
}

}  // namespace larkspur::chunk_transfer
