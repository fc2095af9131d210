#pragma once

#include <optional>
#include <string>

#include "common/transport/frame.hpp"
#include "common/transport/intrusive_list.hpp"

namespace larkspur::transport {

// Assembles one request or response from its DataFrames, and enforces its sizes and credit.
class IncomingMessage : public ListHook {
 public:
  // The peer may send `credit` payload bytes without a CreditFrame.
  IncomingMessage(StreamId stream_id, Priority priority, size_t body_size, size_t payload_size,
                  size_t credit);

  StreamId get_stream_id() const { return stream_id_; }
  Priority get_priority() const { return priority_; }
  bool has_body() const { return missing_body_size_ == 0; }
  bool is_complete() const { return has_body() && received_payload_size_ == payload_size_; }
  // Returns the bytes that the peer is allowed to send and has not sent.
  size_t get_outstanding_size() const {
    return missing_body_size_ + credit_ - received_payload_size_;
  }
  size_t get_uncredited_size() const { return payload_size_ - credit_; }

  // `byte_count` is at most get_uncredited_size().
  void add_credit(size_t byte_count) { credit_ += byte_count; }
  // Returns how many of `bytes` belong to the payload.
  Result<size_t> append_bytes(std::string_view bytes);

  std::string take_body() { return std::move(body_); }
  // Requires is_complete().
  Payload take_payload();
  // Frees the payload, and ignores its bytes from now on.
  void discard_payload();

 private:
  StreamId stream_id_;
  Priority priority_;
  std::string body_;
  size_t missing_body_size_;
  // Allocated when the first payload byte arrives.
  std::optional<PayloadBuffer> payload_;
  size_t payload_size_;
  size_t credit_;
  size_t received_payload_size_ = 0;
  bool is_payload_discarded_ = false;
};

}  // namespace larkspur::transport
