#include "testing/world/stream_table.hpp"

#include "core/check.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kBlockSize = 128 * kKiB;
constexpr size_t kWindowBlockCount = 4;

}  // namespace

Stream::Stream(StreamTable& owner)
    : table(owner), id(++owner.last_stream_id_), changed(owner.host_.loop) {
  table.streams_[id] = this;
}

Stream::~Stream() {
  table.streams_.erase(id);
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

Task<> StreamTable::send_blocks(Stream& stream, size_t size) {
  for (size_t offset = 0; offset < size; offset += kBlockSize) {
    const size_t block_size = std::min(kBlockSize, size - offset);
    ++stream.unacknowledged_block_count;
    statistics_.sent_payload_bytes += block_size;
    send_to_peer(stream, block_size, true, [block_size](Stream& receiver, Duration downlink_delay) {
      receiver.table.receive_block(receiver, block_size, downlink_delay);
    });
    while (offset + block_size < size && stream.unacknowledged_block_count >= kWindowBlockCount) {
      if (!co_await stream.changed.wait_for(kStallTimeout)) co_return;
    }
  }
}

StreamTable* StreamTable::find_table(Host& host, uint16_t port) {
  const auto entry = host.stream_tables_by_port.find(port);
  return entry == host.stream_tables_by_port.end() ? nullptr : entry->second;
}

void StreamTable::receive_block(Stream& receiver, size_t size, Duration downlink_delay) {
  statistics_.received_payload_bytes += size;
  receiver.received_size += size;
  receiver.receive_end_time = host_.loop.get_time() + downlink_delay;
  receiver.changed.notify_all();

  const auto acknowledge = [target = receiver.peer](Host& host, Duration) {
    if (Stream* stream = find_stream(host, target)) {
      --stream->unacknowledged_block_count;
      stream->changed.notify_all();
    }
  };
  host_.loop.schedule_timer(
      downlink_delay,
      [&network = network_, &host = host_, address = receiver.peer.endpoint.address, acknowledge] {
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
