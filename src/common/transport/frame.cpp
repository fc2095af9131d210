#include "common/transport/frame.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace larkspur::transport {
namespace {

enum FrameType : uint8_t { kRequest, kResponse, kData, kCredit, kReset, kOffer };

// The type and the stream id.
constexpr size_t kHeaderSize = 5;
// The size of the fields after the header, by type.
constexpr std::array<size_t, std::variant_size_v<Frame>> kFieldSizes = {15, 14, 4, 4, 1, 0};

template <std::unsigned_integral... Fields>
void append_integers(std::string& output, Fields... fields) {
  (output.append(encode_big_endian(fields)), ...);
}

void append_fields(const RequestFrame& frame, std::string& output) {
  append_integers(output, frame.method, std::to_underlying(frame.priority), frame.body_size,
                  frame.payload_size, frame.response_credit);
}

void append_fields(const ResponseFrame& frame, std::string& output) {
  const uint16_t status = frame.error_code ? std::to_underlying(*frame.error_code) + 1 : 0;
  append_integers(output, status, frame.retry_delay_ms, frame.body_size, frame.payload_size);
}

void append_fields(const DataFrame& frame, std::string& output) {
  append_integers(output, static_cast<uint32_t>(frame.bytes.size()));
}

void append_fields(const CreditFrame& frame, std::string& output) {
  append_integers(output, frame.byte_count);
}

void append_fields(const ResetFrame& frame, std::string& output) {
  append_integers(output, std::to_underlying(frame.reason));
}

void append_fields(const OfferFrame& /*frame*/, std::string& /*output*/) {}

template <std::unsigned_integral T>
T take_integer(std::string_view& bytes) {
  const auto value = decode_big_endian<T>(bytes.data());
  bytes.remove_prefix(sizeof(T));
  return value;
}

template <std::unsigned_integral T>
Result<T> take_bounded(std::string_view& bytes, std::string_view name, size_t max_value) {
  const T value = take_integer<T>(bytes);
  if (value <= max_value) return value;
  return make_error(ErrorCode::kProtocolError, "frame field {} is {}, above the limit of {}", name,
                    value, max_value);
}

template <typename Enum>
Result<Enum> take_enum(std::string_view& bytes, std::string_view name, Enum last_value) {
  ASSIGN_OR_RETURN(const auto value,
                   take_bounded<uint8_t>(bytes, name, std::to_underlying(last_value)));
  return Enum{value};
}

template <typename HeadFrame>
Result<> take_sizes(std::string_view& bytes, HeadFrame& frame) {
  ASSIGN_OR_RETURN(frame.body_size, take_bounded<uint32_t>(bytes, "body_size", kMaxBodySize));
  ASSIGN_OR_RETURN(frame.payload_size,
                   take_bounded<uint32_t>(bytes, "payload_size", kMaxPayloadSize));
  return {};
}

Result<Frame> decode_request(StreamId stream_id, std::string_view bytes) {
  RequestFrame frame{.stream_id = stream_id, .method = take_integer<MethodId>(bytes)};
  ASSIGN_OR_RETURN(frame.priority, take_enum(bytes, "priority", Priority::kBackground));
  RETURN_IF_ERROR(take_sizes(bytes, frame));
  frame.response_credit = take_integer<uint32_t>(bytes);
  return frame;
}

Result<Frame> decode_response(StreamId stream_id, std::string_view bytes) {
  ResponseFrame frame{.stream_id = stream_id};
  const auto status = take_integer<uint16_t>(bytes);
  if (status != 0) frame.error_code = decode_error_code(status - 1);
  frame.retry_delay_ms = take_integer<uint32_t>(bytes);
  RETURN_IF_ERROR(take_sizes(bytes, frame));
  return frame;
}

Result<Frame> decode_fixed_frame(uint8_t type, StreamId stream_id, std::string_view bytes) {
  if (type == kRequest) return decode_request(stream_id, bytes);
  if (type == kResponse) return decode_response(stream_id, bytes);
  if (type == kOffer) return OfferFrame{stream_id};
  if (type == kCredit) return CreditFrame{stream_id, take_integer<uint32_t>(bytes)};
  ASSIGN_OR_RETURN(const auto reason, take_enum(bytes, "reason", ResetReason::kRequestLimit));
  return ResetFrame{stream_id, reason};
}

}  // namespace

StreamId get_stream_id(const Frame& frame) {
  return std::visit([](const auto& alternative) { return alternative.stream_id; }, frame);
}

void append_frame(const Frame& frame, std::string& output) {
  append_integers(output, static_cast<uint8_t>(frame.index()), get_stream_id(frame));
  std::visit([&](const auto& alternative) { append_fields(alternative, output); }, frame);
}

Result<std::optional<Frame>> FrameParser::parse_frame(std::string_view& input) {
  while (remaining_data_size_ == 0) {
    if (!fill_buffer(input, 1)) return std::nullopt;
    std::string_view bytes = buffer_;
    ASSIGN_OR_RETURN(const auto type, take_bounded<uint8_t>(bytes, "type", kOffer));
    if (!fill_buffer(input, kHeaderSize + kFieldSizes.at(type))) return std::nullopt;

    const std::string encoded = std::exchange(buffer_, {});
    bytes = std::string_view(encoded).substr(1);
    const auto stream_id = take_integer<StreamId>(bytes);
    if (type != kData) return decode_fixed_frame(type, stream_id, bytes);
    data_stream_id_ = stream_id;
    ASSIGN_OR_RETURN(remaining_data_size_, take_bounded<uint32_t>(bytes, "size", kMaxPayloadSize));
  }
  if (input.empty()) return std::nullopt;
  const std::string_view bytes = input.substr(0, remaining_data_size_);
  input.remove_prefix(bytes.size());
  remaining_data_size_ -= bytes.size();
  return DataFrame{data_stream_id_, bytes};
}

bool FrameParser::fill_buffer(std::string_view& input, size_t size) {
  const std::string_view bytes = input.substr(0, size - std::min(size, buffer_.size()));
  buffer_.append(bytes);
  input.remove_prefix(bytes.size());
  return buffer_.size() >= size;
}

}  // namespace larkspur::transport
