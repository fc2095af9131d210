#pragma once

#include <initializer_list>

#include "common/transport/frame.hpp"

namespace larkspur::fuzz {

inline std::string encode_frames(std::initializer_list<transport::Frame> frames) {
  std::string bytes;
  for (const transport::Frame& frame : frames) {
    append_frame(frame, bytes);
    if (const auto* data = std::get_if<transport::DataFrame>(&frame)) bytes.append(data->bytes);
  }
  return bytes;
}

// What the dialling side sends for its offer, and for one cancelled and one complete call.
inline std::string encode_request_frames() {
  using namespace transport;
  return encode_frames({OfferFrame(),
                        RequestFrame{1, 0, Priority::kBackground, 0, kMaxPayloadSize, 0},
                        RequestFrame{0, 0, Priority::kClient, 4, 7, 2}, DataFrame{0, "body"},
                        ResetFrame{1}, DataFrame{0, "payload"}, CreditFrame{0, 5}});
}

// What the listening side sends for one complete, one failed and one refused call.
inline std::string encode_response_frames() {
  using namespace transport;
  return encode_frames({CreditFrame{0, kMaxPayloadSize}, ResponseFrame{0, std::nullopt, 0, 4, 7},
                        ResponseFrame{1, ErrorCode::kBusy, 500, 4, 0}, DataFrame{0, "bodypayload"},
                        DataFrame{1, "full"}, ResetFrame{2, ResetReason::kRequestLimit}});
}

}  // namespace larkspur::fuzz
