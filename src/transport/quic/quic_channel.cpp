#include "quic_channel.hpp"

#include <openssl/rand.h>

#include "quic_keys.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kMaxUnsentSize = 128 * kKiB;
// The credit of the frames bounds the memory, so QUIC's own flow control need not.
constexpr uint64_t kFlowControlWindowSize = 16 * kMiB;
constexpr size_t kMinBurstPacketCount = 3;
constexpr size_t kMaxBurstPacketCount = 44;

ngtcp2_cid make_connection_id(uint64_t channel_id) {
  ngtcp2_cid id{.datalen = kConnectionIdSize};
  RAND_bytes(std::data(id.data), kConnectionIdSize);
  std::ranges::copy(encode_big_endian(channel_id), std::data(id.data));
  return id;
}

QuicChannel& get_channel(void* user_data) { return *static_cast<QuicChannel*>(user_data); }

}  // namespace

QuicChannel::QuicChannel(QuicSocket& socket, Options options)
    : socket_(socket),
      options_(std::move(options)),
      id_(compute_hmac(options_.secret.get_view(), "id").get_prefix() ^
          (options_.role == TlsRole::kListener ? 1 : 0)),
      peer_address_(to_socket_address(options_.peer_endpoint)),
      timer_(socket.get_loop()) {
  if (options_.role == TlsRole::kListener) return;
  create_connection(nullptr);
  schedule_send();
}

ngtcp2_callbacks QuicChannel::make_callbacks() {
  ngtcp2_callbacks callbacks{};
  set_crypto_callbacks(callbacks);
  callbacks.client_initial = [](ngtcp2_conn* connection, void* self) {
    return start_quic_handshake(connection, get_channel(self).options_.secret);
  };
  callbacks.recv_client_initial = [](ngtcp2_conn* connection, const ngtcp2_cid*, void* self) {
    return start_quic_handshake(connection, get_channel(self).options_.secret);
  };
  callbacks.recv_crypto_data = [](ngtcp2_conn* connection, ngtcp2_encryption_level level,
                                  uint64_t offset, const uint8_t* data, size_t size, void* self) {
    if (offset != 0) return NGTCP2_ERR_CALLBACK_FAILURE;
    return continue_quic_handshake(connection, get_channel(self).options_.secret, level,
                                   {data, size});
  };
  callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, uint8_t* token, size_t,
                                       void* self) {
    *id = make_connection_id(get_channel(self).id_);
    return RAND_bytes(token, NGTCP2_STATELESS_RESET_TOKENLEN) == 1 ? 0
                                                                   : NGTCP2_ERR_CALLBACK_FAILURE;
  };
  callbacks.recv_stream_data = [](ngtcp2_conn* connection, uint32_t, int64_t stream_id, uint64_t,
                                  const uint8_t* data, size_t size, void* self, void*) {
    std::string& bytes = get_channel(self).received_bytes_;
    if (bytes.size() > kFlowControlWindowSize) return NGTCP2_ERR_CALLBACK_FAILURE;
    bytes.append(reinterpret_cast<const char*>(data), size);
    ngtcp2_conn_extend_max_offset(connection, size);
    return ngtcp2_conn_extend_max_stream_offset(connection, stream_id, size);
  };
  callbacks.acked_stream_data_offset = [](ngtcp2_conn*, int64_t, uint64_t, uint64_t size,
                                          void* self, void*) {
    get_channel(self).release_acknowledged_bytes(size);
    return 0;
  };
  return callbacks;
}

void QuicChannel::create_connection(const ngtcp2_version_cid* first_header) {
  static const ngtcp2_callbacks kCallbacks = make_callbacks();
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.cc_algo = NGTCP2_CC_ALGO_BBR;
  settings.initial_ts = get_timestamp();
  settings.max_tx_udp_payload_size = kDatagramSize;
  settings.no_tx_udp_payload_size_shaping = 1;
  settings.no_pmtud = 1;
  settings.handshake_timeout = 10 * NGTCP2_SECONDS;
  // The TCP connection has validated the address. Any token lifts the amplification limit.
  settings.token = get_unsigned_data("t");
  settings.tokenlen = 1;
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_uni = 1;
  parameters.initial_max_stream_data_uni = kFlowControlWindowSize;
  parameters.initial_max_data = kFlowControlWindowSize;

  const ngtcp2_cid own_id = make_connection_id(id_);
  ngtcp2_cid peer_id = make_connection_id(id_ ^ 1);
  const ngtcp2_path path = get_path();
  ngtcp2_conn* connection = nullptr;
  if (first_header == nullptr) {
    error_code_ = ngtcp2_conn_client_new(&connection, &peer_id, &own_id, &path, NGTCP2_PROTO_VER_V1,
                                         &kCallbacks, &settings, &parameters, nullptr, this);
  } else {
    ngtcp2_cid_init(&peer_id, first_header->scid, first_header->scidlen);
    ngtcp2_cid_init(&parameters.original_dcid, first_header->dcid, first_header->dcidlen);
    parameters.original_dcid_present = 1;
    error_code_ = ngtcp2_conn_server_new(&connection, &peer_id, &own_id, &path, NGTCP2_PROTO_VER_V1,
                                         &kCallbacks, &settings, &parameters, nullptr, this);
  }
  if (error_code_ == 0) connection_.reset(connection);
}

ngtcp2_path QuicChannel::get_path() {
  return {.local{reinterpret_cast<sockaddr*>(&local_address_), sizeof(local_address_)},
          .remote{reinterpret_cast<sockaddr*>(&peer_address_), sizeof(peer_address_)}};
}

ngtcp2_tstamp QuicChannel::get_timestamp() const {
  return socket_.get_loop().get_time().time_since_epoch() / 1ns;
}

Result<> QuicChannel::check_state() const {
  if (error_code_ == 0 || !is_open()) return {};
  return make_error(ErrorCode::kConnectionFailed, "QUIC failed ({})", ngtcp2_strerror(error_code_));
}

size_t QuicChannel::get_send_capacity() const {
  return unsent_size_ > kMaxUnsentSize / 2 ? 0 : kMaxUnsentSize - unsent_size_;
}

void QuicChannel::send_bytes(std::string bytes) {
  if (unsent_size_ == 0) schedule_send();
  unsent_size_ += bytes.size();
  send_buffers_.push_back(std::move(bytes));
}

void QuicChannel::receive_datagram(const sockaddr_in& peer, std::string_view datagram,
                                   const ngtcp2_version_cid& header) {
  if (peer.sin_addr.s_addr != peer_address_.sin_addr.s_addr) return;
  if (!connection_ && header.scidlen == kConnectionIdSize) {
    peer_address_ = peer;
    create_connection(&header);
  }
  if (!connection_ || error_code_ != 0) return;
  const ngtcp2_path path = get_path();
  const int status =
      ngtcp2_conn_read_pkt(connection_.get(), &path, nullptr, get_unsigned_data(datagram),
                           datagram.size(), get_timestamp());
  if (status != 0) return record_failure(status);
  if (int64_t stream_id = 0;
      !stream_id_ && ngtcp2_conn_open_uni_stream(connection_.get(), &stream_id, nullptr) == 0) {
    stream_id_ = stream_id;
  }
  schedule_send();
}

void QuicChannel::schedule_send() {
  if (!std::exchange(is_send_scheduled_, true)) timer_.schedule(0s, [this] { send_burst(); });
}

void QuicChannel::send_burst() {
  is_send_scheduled_ = false;
  if (error_code_ != 0) return;
  ngtcp2_conn* connection = connection_.get();
  const ngtcp2_tstamp timestamp = get_timestamp();
  if (const int status = ngtcp2_conn_handle_expiry(connection, timestamp); status != 0)
    return record_failure(status);

  // BBR's window is two round trips, so a burst has the bytes of two ticks.
  ngtcp2_conn_info info;
  ngtcp2_conn_get_conn_info(connection, &info);
  const size_t packet_count = std::clamp<size_t>(
      info.cwnd * (kQuicTickInterval / 1ns) / (info.smoothed_rtt + 1) / kDatagramSize,
      kMinBurstPacketCount, kMaxBurstPacketCount);
  thread_local std::array<uint8_t, kMaxBurstPacketCount * kDatagramSize> buffer;
  size_t size = 0;
  const auto flush = [&] {
    if (size > 0) socket_.send_datagrams(peer_address_, {buffer.data(), std::exchange(size, 0)});
  };
  for (size_t index = 0; index < packet_count; ++index) {
    const ngtcp2_ssize packet_size = write_packet(&buffer[size], timestamp);
    if (packet_size < 0) return record_failure(static_cast<int>(packet_size));
    if (packet_size == 0) break;
    size += packet_size;
    if (std::cmp_less(packet_size, kDatagramSize)) flush();
  }
  flush();
  ngtcp2_conn_update_pkt_tx_time(connection, timestamp);
  if (const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(connection); expiry != UINT64_MAX) {
    const std::chrono::nanoseconds delay(expiry - std::min(expiry, timestamp));
    timer_.schedule(std::chrono::ceil<Duration>(delay) + 1us, [this] { send_burst(); });
  }
  options_.on_changed();
}

ngtcp2_ssize QuicChannel::write_packet(uint8_t* output, ngtcp2_tstamp timestamp) {
  std::array<ngtcp2_vec, 2> vectors{};
  const size_t vector_count = std::min(vectors.size(), send_buffers_.size() - unsent_buffer_index_);
  for (size_t index = 0; index < vector_count; ++index) {
    std::string& bytes = send_buffers_[unsent_buffer_index_ + index];
    const size_t offset = index == 0 ? unsent_offset_ : 0;
    vectors[index] = {reinterpret_cast<uint8_t*>(&bytes[offset]), bytes.size() - offset};
  }
  ngtcp2_ssize taken_size = 0;
  const ngtcp2_ssize packet_size = ngtcp2_conn_writev_stream(
      connection_.get(), nullptr, nullptr, output, kDatagramSize, &taken_size,
      NGTCP2_WRITE_STREAM_FLAG_NONE, vector_count > 0 ? *stream_id_ : -1, vectors.data(),
      vector_count, timestamp);
  if (taken_size <= 0) return packet_size;
  unsent_size_ -= taken_size;
  unsent_offset_ += taken_size;
  while (unsent_offset_ > 0 && unsent_offset_ >= send_buffers_[unsent_buffer_index_].size())
    unsent_offset_ -= send_buffers_[unsent_buffer_index_++].size();
  return packet_size;
}

void QuicChannel::release_acknowledged_bytes(size_t byte_count) {
  acknowledged_offset_ += byte_count;
  while (acknowledged_offset_ > 0 && acknowledged_offset_ >= send_buffers_.front().size()) {
    acknowledged_offset_ -= send_buffers_.front().size();
    send_buffers_.pop_front();
    --unsent_buffer_index_;
  }
}

void QuicChannel::record_failure(int error_code) {
  error_code_ = error_code;
  options_.on_changed();
}

}  // namespace larkspur::transport
