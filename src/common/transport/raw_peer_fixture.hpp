#pragma once

#include <unistd.h>

#include <vector>

#include "common/transport/frame.hpp"
#include "common/transport/socket.hpp"
#include "common/transport/tls_stream.hpp"

namespace larkspur::transport {

// One end of a connection that sends exactly what a test tells it to, and moves only when polled.
class RawPeer {
 public:
  // Takes ownership of `descriptor`.
  RawPeer(int descriptor, TlsRole role, const KeyPair& key_pair,
          std::span<const std::string_view> protocol_names = kProtocolNames)
      : descriptor_(descriptor),
        context_(key_pair, {}, {}, protocol_names),
        stream_(context_, *buffers_, descriptor, role) {}
  ~RawPeer() { close(descriptor_); }

  void send_bytes(std::string_view bytes) {
    stream_.encrypt(bytes);
    record_failure(stream_.send());
  }

  void send_frame(const Frame& frame) {
    std::string bytes;
    append_frame(frame, bytes);
    if (const auto* data = std::get_if<DataFrame>(&frame)) bytes.append(data->bytes);
    send_bytes(bytes);
  }

  // Sends and receives what the socket allows. Returns whether the handshake has finished.
  bool poll_socket() {
    if (!failure) record_failure(exchange_bytes());
    return is_established_;
  }

  int get_descriptor() const { return descriptor_; }
  std::optional<PortCheckKey> get_port_check_key() const { return stream_.get_port_check_key(); }
  uint32_t get_connection_id() const { return stream_.get_connection_id(); }
  bool has_unsent_bytes() const { return stream_.has_unsent_bytes(); }

  // Without the DataFrames, whose bytes are appended to `received_data`.
  std::vector<Frame> received_frames;
  std::string received_data;
  std::optional<Error> failure;

 private:
  template <typename T>
  void record_failure(const Result<T>& result) {
    if (!result && !failure) failure = result.error();
  }

  Result<> exchange_bytes() {
    RETURN_IF_ERROR(stream_.receive());
    if (!is_established_) {
      const auto peer_key = stream_.continue_handshake();
      RETURN_IF_ERROR(stream_.send());
      RETURN_IF_ERROR(peer_key);
      is_established_ = peer_key->has_value();
    }
    while (is_established_) {
      ASSIGN_OR_RETURN(const std::string_view plaintext, stream_.decrypt());
      if (plaintext.empty()) break;
      RETURN_IF_ERROR(record_frames(plaintext));
    }
    RETURN_IF_ERROR(stream_.send());
    return {};
  }

  Result<> record_frames(std::string_view plaintext) {
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, parser_.parse_frame(plaintext));
      if (!frame) return {};
      if (const auto* data = std::get_if<DataFrame>(&*frame)) {
        received_data.append(data->bytes);
      } else {
        received_frames.push_back(*frame);
      }
    }
  }

  int descriptor_;
  std::unique_ptr<TlsBuffers> buffers_ = std::make_unique<TlsBuffers>();
  TlsContext context_;
  TlsStream stream_;
  FrameParser parser_;
  bool is_established_ = false;
};

}  // namespace larkspur::transport
