#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "common/rpc/transport.hpp"

// The frames that multiplex requests on one connection. docs/reference/transport.md gives their
// layout.
namespace larkspur::transport {

// One request and its response. The caller chooses the id.
using StreamId = uint32_t;
// Is set in the ids of the streams that the listening side opens.
inline constexpr StreamId kListenerStreamBit = StreamId{1} << 31;

// A request payload of at most this size is sent without waiting for credit.
inline constexpr size_t kMaxInlinePayloadSize = 16 * kKiB;

struct RequestFrame {
  StreamId stream_id = 0;
  MethodId method = 0;
  Priority priority = Priority::kControl;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  // The response payload bytes that may be sent without a CreditFrame.
  uint32_t response_credit = 0;

  size_t get_inline_size() const {
    return payload_size <= kMaxInlinePayloadSize ? payload_size : 0;
  }
  bool operator==(const RequestFrame&) const = default;
};

struct ResponseFrame {
  StreamId stream_id = 0;
  // With an error, the body is its message.
  std::optional<ErrorCode> error_code;
  uint32_t retry_delay_ms = 0;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  bool operator==(const ResponseFrame&) const = default;
};

// The next bytes of a message: its body, then its payload.
struct DataFrame {
  StreamId stream_id = 0;
  std::string_view bytes;
  bool operator==(const DataFrame&) const = default;
};

// Lets the peer send `byte_count` more payload bytes.
struct CreditFrame {
  StreamId stream_id = 0;
  uint32_t byte_count = 0;
  bool operator==(const CreditFrame&) const = default;
};

enum class ResetReason : uint8_t { kCancelled, kNoHandler, kConnectionLimit, kRequestLimit };

// Ends a stream. From the serving side it means kBusy.
struct ResetFrame {
  StreamId stream_id = 0;
  ResetReason reason = ResetReason::kCancelled;
  bool operator==(const ResetFrame&) const = default;
};

// From the dialling side: it serves requests over this connection too.
struct OfferFrame {
  StreamId stream_id = 0;  // Unused.
  bool operator==(const OfferFrame&) const = default;
};

// The index of an alternative is its type on the wire.
using Frame =
    std::variant<RequestFrame, ResponseFrame, DataFrame, CreditFrame, ResetFrame, OfferFrame>;

StreamId get_stream_id(const Frame& frame);

// Appends the encoding of `frame`, except for the bytes of a DataFrame, which the caller sends
// next.
void append_frame(const Frame& frame, std::string& output);

// Splits a byte stream into frames, without I/O and in constant memory.
class FrameParser {
 public:
  // Removes bytes from the front of `input` and returns the next frame, or nothing once `input` is
  // empty. A DataFrame views `input`, and is returned in parts if it arrives in parts. The parser
  // must not be used after an error.
  Result<std::optional<Frame>> parse_frame(std::string_view& input);
  // Returns how many bytes of the current DataFrame have not been parsed yet.
  size_t get_remaining_data_size() const { return remaining_data_size_; }

 private:
  // Returns whether `buffer_` has reached `size` bytes.
  bool fill_buffer(std::string_view& input, size_t size);

  std::string buffer_;
  StreamId data_stream_id_ = 0;
  size_t remaining_data_size_ = 0;
};

}  // namespace larkspur::transport
