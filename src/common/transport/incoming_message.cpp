#include "common/transport/incoming_message.hpp"

#include <algorithm>

namespace larkspur::transport {

IncomingMessage::IncomingMessage(StreamId stream_id, Priority priority, size_t body_size,
                                 size_t payload_size, size_t credit)
    : stream_id_(stream_id),
      priority_(priority),
      missing_body_size_(body_size),
      payload_size_(payload_size),
      credit_(std::min(credit, payload_size)) {
  body_.reserve(body_size);
}

Result<size_t> IncomingMessage::append_bytes(std::string_view bytes) {
  if (bytes.size() > get_outstanding_size()) {
    return make_error(ErrorCode::kProtocolError, "stream {} received {} bytes, but {} are allowed",
                      stream_id_, bytes.size(), get_outstanding_size());
  }
  const std::string_view body_bytes = bytes.substr(0, missing_body_size_);
  body_.append(body_bytes);
  missing_body_size_ -= body_bytes.size();
  bytes.remove_prefix(body_bytes.size());

  if (!bytes.empty() && !is_payload_discarded_) {
    if (!payload_) payload_.emplace(payload_size_);
    bytes.copy(&payload_->get_span()[received_payload_size_], bytes.size());
  }
  received_payload_size_ += bytes.size();
  return bytes.size();
}

Payload IncomingMessage::take_payload() {
  return payload_ ? std::move(*payload_).to_payload() : Payload();
}

void IncomingMessage::discard_payload() {
  unlink();
  payload_.reset();
  is_payload_discarded_ = true;
}

}  // namespace larkspur::transport
