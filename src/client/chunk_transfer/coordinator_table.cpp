#include "client/chunk_transfer/coordinator_table.hpp"

#include <algorithm>
#include <cmath>

#include "client/chunk_transfer/read_timers.hpp"

namespace larkspur::chunk_transfer {
namespace {

// A report can have left its node before the offers of this much time arrived.
constexpr Duration kMaxReportDelay = 700ms;
// After this, an idle node has forwarded the chunks that had used up its credit.
constexpr Duration kExhaustionDuration = 4s;
// As the node's pool charges a payload.
constexpr uint64_t kMinChargedBytes = 32 * kKiB;
// In bytes per second. It is about the harmonic mean of volunteers' uplinks.
constexpr uint64_t kDefaultSendRate = 3 * kMiB;
// A slower node needs its uplink for the chunks that it holds.
constexpr uint64_t kMinOutsiderSendRate = 2 * kMiB;
constexpr size_t kQuoteSampleCount = 8;
constexpr size_t kConnectedSampleCount = 32;
constexpr size_t kUnconnectedSampleCount = 8;
constexpr double kDurationGain = 0.25;
constexpr Duration kFailurePenalty = 20s;
// A dial costs round trips and an entry in the router's NAT table.
constexpr double kDialCostFactor = 1.2;
// Below this share of the dial budget, that factor rises with the third power.
constexpr double kAmpleDialBudget = 0.55;
// The client's bytes to a node behind NAT cross a relay, and so do its own to other such nodes.
constexpr double kRelayedCostFactor = 8;
// The wait for a node without credit, or without an idle connection.
constexpr double kExhaustedCostFactor = 1.5;
// On a full link, the time to the handover partly measures the client's own queue.
constexpr double kHandoverWeight = 0.5;

}  // namespace

void CoordinatorTable::add_report(const RecordPtr& record, const Report& report) {
  Node& node = nodes_[record->id];
  node.credit_bytes = report.credit_bytes.value_or(kDefaultCreditBytes);
  node.credit_time = get_time();
  for (const Transfer& transfer : node.transfers) {
    if (!transfer.handover_time && get_time() - transfer.start_time < kMaxReportDelay)
      node.credit_bytes -= std::min(node.credit_bytes, transfer.byte_count);
  }
  if (report.bytes_per_second) node.bytes_per_second = report.bytes_per_second;
  if (node.bytes_per_second >= kMinOutsiderSendRate) add_coordinator(record);
}

void CoordinatorTable::add_coordinator(const RecordPtr& record) {
  if (record->is_relayed()) return;
  Node& node = nodes_[record->id];
  if (!std::exchange(node.record, record)) get_section(record->id.get_prefix()).push_back(&node);
}

CoordinatorTable::Estimate CoordinatorTable::estimate_transfer(const NodeRecord& record,
                                                               uint64_t byte_count) const {
  static const Node kUnknownNode;
  const auto entry = nodes_.find(record.id);
  const Node& node = entry == nodes_.end() ? kUnknownNode : entry->second;
  if (node.health.is_backing_off(get_time()))
    return {std::numeric_limits<double>::infinity(), Admission::kBlocked};
  byte_count = std::max(byte_count, kMinChargedBytes);
  double cost_s = estimate_duration(node, node.running_bytes + byte_count);
  if (record.is_relayed()) cost_s *= kRelayedCostFactor;
  if (!context_.transport.is_connected(record.key)) {
    cost_s *= kDialCostFactor * compute_dial_scarcity();
  } else if (count_incoming_transfers(node) >= node.connection_count) {
    // Transfers that shared a connection would each hold a slot of the link, and move no more.
    const double scarcity = compute_dial_scarcity();
    if (scarcity > kExhaustedCostFactor)
      return {kExhaustedCostFactor * cost_s, Admission::kBlocked};
    cost_s *= scarcity;
  }
  if (byte_count <= get_credit(node) && node.running_bytes + byte_count <= node.window_bytes)
    return {cost_s, Admission::kCredit};
  return {kExhaustedCostFactor * cost_s,
          node.transfers.empty() ? Admission::kProbe : Admission::kBlocked};
}

std::vector<RecordPtr> CoordinatorTable::sample_connected_nodes(Position address) {
  return sample_section(address, kQuoteSampleCount, 0, 0);
}

std::vector<RecordPtr> CoordinatorTable::sample_outsiders(Position address) {
  return sample_section(address, kConnectedSampleCount, kUnconnectedSampleCount,
                        compute_dial_scarcity() > 1 ? 0 : kMinOutsiderSendRate);
}

CoordinatorTable::TransferPointer CoordinatorTable::add_transfer(const NodeRecord& record,
                                                                 uint64_t byte_count) {
  Node& node = nodes_[record.id];
  if (!context_.transport.is_connected(record.key)) node.connection_count = 0;
  node.connection_count = std::max(node.connection_count, count_incoming_transfers(node) + 1);
  byte_count = std::max(byte_count, kMinChargedBytes);
  const uint64_t credit_bytes = get_credit(node);
  node.credit_bytes = credit_bytes - std::min(credit_bytes, byte_count);
  node.running_bytes += byte_count;
  return node.transfers.insert(node.transfers.end(), {byte_count, get_time()});
}

void CoordinatorTable::remove_transfer(const NodeId& id, TransferPointer transfer) {
  Node& node = nodes_.at(id);
  node.running_bytes -= transfer->byte_count;
  node.transfers.erase(transfer);
}

void CoordinatorTable::record_success(const NodeId& id, const Transfer& transfer) {
  Node& node = nodes_.at(id);
  node.health.record_success();
  node.window_bytes += transfer.byte_count;
  add_duration(node, measure_duration(transfer));
  durations_.add_sample(from_seconds(measure_duration(transfer)), get_time());
}

void CoordinatorTable::record_error(const NodeId& id, const Transfer& transfer,
                                    const Error& error) {
  Node& node = nodes_.at(id);
  switch (classify_error(error)) {
    case ErrorClass::kLocal:
      return;
    case ErrorClass::kBusy:
      node.credit_bytes = 0;
      node.credit_time = get_time();
      node.health.record_error(error, get_time());
      return;
    case ErrorClass::kRejected:
      // That is about one chunk, unless the node took long to say so.
      add_duration(node, std::max(measure_duration(transfer),
                                  2 * to_seconds(durations_.get_smoothed_rtt())));
      return;
    default:
      node.window_bytes = kMaxChunkSize;
      node.duration_s.reset();
      add_duration(node, std::max(measure_duration(transfer), to_seconds(kFailurePenalty)));
  }
}

void CoordinatorTable::record_cancellation(const NodeId& id, const Transfer& transfer) {
  if (measure_duration(transfer) > to_seconds(durations_.get_smoothed_rtt()))
    add_duration(nodes_.at(id), 2 * measure_duration(transfer));
}

uint64_t CoordinatorTable::get_credit(const Node& node) const {
  const bool is_idle =
      node.transfers.empty() && get_time() - node.credit_time >= kExhaustionDuration;
  return std::max(node.credit_bytes, is_idle ? kDefaultCreditBytes : 0);
}

std::optional<double> CoordinatorTable::get_recent_duration(const Node& node) const {
  return get_time() - node.duration_time < kSampleLifetime ? node.duration_s : std::nullopt;
}

double CoordinatorTable::measure_duration(const Transfer& transfer) const {
  const TimePoint handover_time = transfer.handover_time.value_or(transfer.start_time);
  return to_seconds(get_time() - handover_time) +
         kHandoverWeight * to_seconds(handover_time - transfer.start_time);
}

void CoordinatorTable::add_duration(Node& node, double duration_s) {
  node.duration_s =
      std::lerp(get_recent_duration(node).value_or(duration_s), duration_s, kDurationGain);
  node.duration_time = get_time();
}

size_t CoordinatorTable::count_incoming_transfers(const Node& node) {
  return std::ranges::count_if(node.transfers,
                               [](const Transfer& transfer) { return !transfer.handover_time; });
}

double CoordinatorTable::compute_dial_scarcity() const {
  const double ratio =
      kAmpleDialBudget / std::clamp(context_.transport.get_dial_budget(), 0.1, kAmpleDialBudget);
  return ratio * ratio * ratio;
}

double CoordinatorTable::estimate_duration(const Node& node, uint64_t queued_bytes) const {
  const uint64_t member_bytes = (context_.get_parameters().group_size - 1) * queued_bytes;
  return get_recent_duration(node).value_or(to_seconds(durations_.get_smoothed_rtt())) +
         static_cast<double>(member_bytes) /
             static_cast<double>(node.bytes_per_second.value_or(kDefaultSendRate));
}

std::deque<CoordinatorTable::Node*>& CoordinatorTable::get_section(Position position) {
  return sections_[AddressRange::from_prefix(position, context_.get_parameters().section_depth)];
}

std::vector<RecordPtr> CoordinatorTable::sample_section(Position address, size_t connected_count,
                                                        size_t unconnected_count,
                                                        uint64_t min_send_rate) {
  std::deque<Node*>& section = get_section(address);
  std::vector<RecordPtr> records;
  for (size_t count = section.size(); count > 0 && connected_count > 0; --count) {
    Node& node = *section.front();
    section.pop_front();
    const uint64_t send_rate = node.bytes_per_second.value_or(0);
    const bool is_connected = context_.transport.is_connected(node.record->key);
    if (!is_connected && send_rate < kMinOutsiderSendRate) {
      node.record = nullptr;
      continue;
    }
    section.push_back(&node);
    size_t& remaining_count = is_connected ? connected_count : unconnected_count;
    if (remaining_count == 0 || send_rate < min_send_rate) continue;
    --remaining_count;
    records.push_back(node.record);
  }
  // A pass over the whole section has not rotated it.
  if (connected_count > 0 && !section.empty())
    std::ranges::rotate(section, section.begin() + std::ssize(section) / 7);
  return records;
}

}  // namespace larkspur::chunk_transfer
