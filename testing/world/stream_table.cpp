#include "testing/world/stream_table.hpp"

#include "common/core/check.hpp"

namespace larkspur::sim {
namespace {

constexpr Duration kFlowLifetime = 60s;
// IP, TCP and TLS, with an MTU of 1,500 bytes.
constexpr size_t kSegmentOverhead = 55;

}  // namespace

Stream::Stream(StreamTable& owner)
    : table(owner), id(++owner.last_stream_id_), changed(owner.host_.loop) {
  table.streams_[id] = this;
}

Stream::~Stream() {
  table.streams_.erase(id);
  if (flow) {
    --flow->stream_count;
    flow->unacknowledged_size -= unacknowledged_size;
    flow->acknowledged.notify_all();
  }
  if (peer.stream_id != 0 && !is_closed) table.send_reset(peer);
}

StreamTable::StreamTable(Network& network, Host& host, uint16_t port, uint32_t instance,
                         TransportStatistics& statistics)
    : network_(network),
      host_(host),
      port_(port),
      statistics_(statistics),
      last_stream_id_(uint64_t{instance} << 40) {
  host.stream_tables_by_port[port] = this;
}

StreamTable::~StreamTable() {
  check_invariant(streams_.empty(), "calls are cancelled before their transport is destroyed");
  host_.stream_tables_by_port.erase(port_);
}

Stream* StreamTable::find_stream(Host& host, const StreamAddress& address) {
  StreamTable* table = find_table(host, address.endpoint.port);
  if (table == nullptr) return nullptr;
  const auto entry = table->streams_.find(address.stream_id);
  return entry == table->streams_.end() ? nullptr : entry->second;
}

void StreamTable::attach_flow(Stream& stream, std::optional<uint8_t> flow_index) {
  if (stream.flow) return;
  if (const TimePoint now = host_.loop.get_time(); now >= next_prune_time_) {
    next_prune_time_ = now + kFlowLifetime / 4;
    std::erase_if(flows_, [&](const auto& entry) {
      return entry.second->stream_count == 0 && now - entry.second->progress_time > kFlowLifetime;
    });
  }
  std::shared_ptr<Flow>& flow =
      flow_index ? flows_[{stream.peer.endpoint, *flow_index, stream.is_served()}] : stream.flow;
  if (!flow) flow = std::make_shared<Flow>(host_);
  ++flow->stream_count;
  stream.flow = flow;
}

Task<> StreamTable::send_blocks(Stream& stream, size_t size) {
  Flow& flow = *stream.flow;
  const bool has_segments = host_.link.congestion_control != CongestionControl::kFixedWindow;
  const Semaphore::Permit turn = co_await flow.turn.acquire();
  if (flow.unacknowledged_size == 0) flow.window.restart_after_idle(host_.loop.get_time());
  while (size > 0) {
    // Rounding to the nearest burst keeps the mean of the bytes in flight at the window's size.
    while (flow.unacknowledged_size + flow.window.get_burst_size() / 2 > flow.window.get_size()) {
      if (!co_await flow.acknowledged.wait_for(kStallTimeout)) co_return;
    }
    Block block{std::min(flow.window.get_burst_size(), size), host_.loop.get_time()};
    draw_loss(block, host_.uplink_free_time - block.send_time);
    while (!queued_blocks_.empty() && queued_blocks_.front().first <= block.send_time)
      queued_blocks_.pop_front();
    if (!has_segments) queued_blocks_.emplace_back(host_.uplink_free_time, block.size);
    size -= block.size;
    stream.unacknowledged_size += block.size;
    flow.unacknowledged_size += block.size;
    statistics_.sent_payload_bytes += block.size;
    send_to_peer(stream,
                 block.size + (has_segments ? block.size * kSegmentOverhead / kSegmentSize : 0),
                 true, [block](Stream& receiver, Duration downlink_delay) {
                   receiver.table.receive_block(receiver, block, downlink_delay);
                 });
  }
}

size_t StreamTable::count_queued_payload_bytes() const {
  size_t byte_count = 0;
  for (const auto& [start_time, size] : queued_blocks_)
    byte_count += start_time > host_.loop.get_time() ? size : 0;
  return byte_count;
}

void StreamTable::draw_loss(Block& block, Duration queue_delay) {
  if (host_.link.congestion_control == CongestionControl::kFixedWindow) return;
  const double segment_count = static_cast<double>(block.size) / kSegmentSize;
  if (queue_delay > host_.link.queue_limit) {
    block.loss = CongestionWindow::Loss::kOverflow;
  } else if (host_.random.generate_fraction() < host_.link.loss_fraction * segment_count) {
    block.loss = std::max(block.loss, CongestionWindow::Loss::kRandom);
  }
}

StreamTable* StreamTable::find_table(Host& host, uint16_t port) {
  const auto entry = host.stream_tables_by_port.find(port);
  return entry == host.stream_tables_by_port.end() ? nullptr : entry->second;
}

void StreamTable::receive_block(Stream& receiver, Block block, Duration downlink_delay) {
  draw_loss(block, downlink_delay - from_seconds(static_cast<double>(block.size) /
                                                 host_.link.down_bytes_per_second));
  receiver.received_size += block.size;
  receiver.receive_end_time = host_.loop.get_time() + downlink_delay;
  if (receiver.flow) receiver.flow->progress_time = receiver.receive_end_time;
  receiver.changed.notify_all();

  const auto acknowledge = [target = receiver.peer, block](Host& host, Duration) {
    if (Stream* stream = find_stream(host, target)) {
      Flow& flow = *stream->flow;
      flow.progress_time = host.loop.get_time();
      flow.window.record_acknowledgement(block.size, block.send_time, flow.progress_time,
                                         block.loss);
      flow.unacknowledged_size -= block.size;
      flow.acknowledged.notify_all();
      stream->unacknowledged_size -= block.size;
      stream->changed.notify_all();
    }
  };
  host_.loop.schedule_timer(
      downlink_delay, [&network = network_, &host = host_, address = receiver.peer.endpoint.address,
                       acknowledge, port = port_, size = block.size] {
        // The process sees bytes only once they have left the downlink's queue.
        if (StreamTable* table = find_table(host, port))
          table->statistics_.received_payload_bytes += size;
        network.send_packet(host, address, kHeaderSize, false, 0, acknowledge);
      });
}

void StreamTable::send_reset(const StreamAddress& target) {
  statistics_.sent_bytes += kHeaderSize;
  network_.send_packet(host_, target.endpoint.address, kHeaderSize, false, 0,
                       [target](Host& host, Duration) {
                         if (Stream* stream = find_stream(host, target)) stream->handle_reset();
                       });
}

}  // namespace larkspur::sim
