#pragma once

#include <ngtcp2/ngtcp2.h>

#include "quic_socket.hpp"

namespace larkspur::transport {

// One QUIC connection with BBR, and one unidirectional stream in each direction.
class QuicChannel final : public PayloadChannel {
 public:
  QuicChannel(QuicSocket& socket, Options options);
  ~QuicChannel() override { socket_.remove_channel(get_id()); }

  bool is_open() const override { return stream_id_.has_value(); }
  Result<> check_state() const override;
  size_t get_send_capacity() const override;
  void send_bytes(std::string bytes) override;
  std::string& get_received_bytes() override { return received_bytes_; }

  uint64_t get_id() const { return id_; }
  void receive_datagram(const sockaddr_in& peer, std::string_view datagram,
                        const ngtcp2_version_cid& header);

 private:
  static ngtcp2_callbacks make_callbacks();

  // `first_header` is that of the dialler's first packet, or null for the dialler.
  void create_connection(const ngtcp2_version_cid* first_header);
  ngtcp2_path get_path();
  ngtcp2_tstamp get_timestamp() const;
  void schedule_send();
  void send_burst();
  // Returns the size of the packet, 0 if none may be sent now, or an error code of ngtcp2.
  ngtcp2_ssize write_packet(uint8_t* output, ngtcp2_tstamp timestamp);
  void release_acknowledged_bytes(size_t byte_count);
  void record_failure(int error_code);

  QuicSocket& socket_;
  Options options_;
  uint64_t id_;  // The peer's differs in the lowest bit.
  sockaddr_in local_address_{.sin_family = AF_INET};
  sockaddr_in peer_address_;
  std::optional<int64_t> stream_id_;
  int error_code_ = 0;

  // ngtcp2 reads these again for a retransmission, so they stay until they are acknowledged.
  std::deque<std::string> send_buffers_;
  size_t acknowledged_offset_ = 0;  // In the first buffer.
  size_t unsent_buffer_index_ = 0;
  size_t unsent_offset_ = 0;  // In that buffer.
  size_t unsent_size_ = 0;
  std::string received_bytes_;

  std::unique_ptr<ngtcp2_conn, decltype(&ngtcp2_conn_del)> connection_{nullptr, ngtcp2_conn_del};
  bool is_send_scheduled_ = false;
  Timer timer_;
};

}  // namespace larkspur::transport
