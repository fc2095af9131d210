#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/condition.hpp"
#include "common/core/semaphore.hpp"
#include "testing/world/network.hpp"

namespace larkspur::sim {

// TCP/IP, TLS and frame headers, and the acknowledgement.
inline constexpr size_t kHeaderSize = 120;
inline constexpr Duration kStallTimeout = 30s;

struct StreamAddress {
  Endpoint endpoint;
  uint64_t stream_id = 0;
};

// One end of a connection, as far as payloads are concerned.
struct Flow {
  explicit Flow(Host& host)
      : window(host.link.congestion_control), turn(host.loop, 1), acknowledged(host.loop) {}

  CongestionWindow window;
  Semaphore turn;  // Payloads are sent one after another.
  Condition acknowledged;
  size_t stream_count = 0;
  size_t unacknowledged_size = 0;
  TimePoint progress_time;  // When payload bytes last arrived or were acknowledged.
};

// One end of a request. Destroying it resets the other end, unless `is_closed`.
struct Stream {
  explicit Stream(StreamTable& owner);
  Stream(const Stream&) = delete;
  virtual ~Stream();

  virtual void handle_reset() = 0;
  virtual bool is_served() const { return false; }
  bool has_progressed_since(TimePoint time) const { return flow && flow->progress_time > time; }

  StreamTable& table;
  uint64_t id;
  StreamAddress peer;
  bool is_closed = false;
  std::shared_ptr<Flow> flow;  // Null unless the request or its response can have a payload.
  size_t unacknowledged_size = 0;
  size_t received_size = 0;
  TimePoint receive_end_time;  // When the blocks received so far will have crossed the downlink.
  Condition changed;
};

// The streams of one port, and the packets between their ends. A payload moves in blocks, with a
// window of unacknowledged blocks, so that transfers share both access links.
class StreamTable {
 public:
  using StreamMap = boost::unordered_flat_map<uint64_t, Stream*>;

  // `instance` makes the stream ids differ from those of the host's earlier processes.
  StreamTable(Network& network, Host& host, uint16_t port, uint32_t instance,
              TransportStatistics& statistics);
  StreamTable(const StreamTable&) = delete;
  ~StreamTable();

  // Returns null if the stream or its process has ended.
  static Stream* find_stream(Host& host, const StreamAddress& address);
  const StreamMap& get_streams() const { return streams_; }
  StreamAddress get_address(const Stream& stream) const {
    return {{host_.address, port_}, stream.id};
  }

  // Runs `action(stream, downlink_delay)` at the other end. If a caller is gone, its server is
  // reset.
  template <typename Action>
  void send_to_peer(const Stream& sender, size_t size, bool is_bulk, Action action) {
    statistics_.sent_bytes += size;
    auto deliver = [size, is_to_caller = sender.is_served(), source = get_address(sender),
                    target = sender.peer,
                    action = std::move(action)](Host& host, Duration downlink_delay) mutable {
      StreamTable* table = find_table(host, target.endpoint.port);
      if (table == nullptr) return;
      table->statistics_.received_bytes += size;
      if (Stream* stream = find_stream(host, target)) {
        stream->peer.stream_id = source.stream_id;
        action(*stream, downlink_delay);
      } else if (is_to_caller) {
        table->send_reset(source);
      }
    };
    network_.send_packet(host_, sender.peer.endpoint.address, size, is_bulk, 0, std::move(deliver));
  }
  // A fixed window puts more bytes into the uplink's queue than a real socket would take.
  size_t count_queued_payload_bytes() const;
  // Without `flow_index`, the stream gets a flow of its own.
  void attach_flow(Stream& stream, std::optional<uint8_t> flow_index);
  Task<> send_blocks(Stream& stream, size_t size);

 private:
  friend Stream;

  struct Block {
    size_t size;
    TimePoint send_time;
    CongestionWindow::Loss loss = CongestionWindow::Loss::kNone;
  };

  static StreamTable* find_table(Host& host, uint16_t port);
  void receive_block(Stream& receiver, Block block, Duration downlink_delay);
  // Marks `block` as lost if this host's link drops one of its segments.
  void draw_loss(Block& block, Duration queue_delay);
  void send_reset(const StreamAddress& target);

  Network& network_;
  Host& host_;
  uint16_t port_;
  TransportStatistics& statistics_;
  uint64_t last_stream_id_;
  StreamMap streams_;
  // By peer, flow index, and whether this side listens.
  std::map<std::tuple<Endpoint, uint8_t, bool>, std::shared_ptr<Flow>> flows_;
  TimePoint next_prune_time_;
  // When the uplink starts to transmit each recent block of a fixed window, and its size.
  std::deque<std::pair<TimePoint, size_t>> queued_blocks_;
};

}  // namespace larkspur::sim
