// The frames of a byte stream do not depend on how it is split.

#include "frame_seeds.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

using namespace transport;

// Appends each frame to `trace`, and each data byte as a frame of its own.
Result<> parse_stream(std::string_view stream, size_t part_size, std::string& trace) {
  FrameParser parser;
  for (size_t offset = 0; offset < stream.size(); offset += part_size) {
    std::string_view part = stream.substr(offset, part_size);
    while (!part.empty()) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, parser.parse_frame(part));
      if (!frame) continue;
      const auto* data = std::get_if<DataFrame>(&*frame);
      if (data == nullptr) append_frame(*frame, trace);
      for (const char& byte : data != nullptr ? data->bytes : "") {
        trace += encode_frames({DataFrame{data->stream_id, {&byte, 1}}});
      }
    }
  }
  return {};
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {encode_request_frames(), encode_response_frames()};
}

bool run_input(std::string_view input) {
  std::string expected_trace;
  const Result<> expected = parse_stream(input, input.size(), expected_trace);
  for (const size_t part_size : {1, 7}) {
    std::string trace;
    const Result<> result = parse_stream(input, part_size, trace);
    check_invariant(result == expected && trace == expected_trace, "the split does not matter");
  }
  std::string second_trace;
  check_invariant(parse_stream(expected_trace, expected_trace.size(), second_trace) &&
                      second_trace == expected_trace,
                  "parsed frames survive a round trip");
  return expected.has_value();
}

}  // namespace larkspur::fuzz
