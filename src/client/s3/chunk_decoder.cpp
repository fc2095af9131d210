#include "client/s3/chunk_decoder.hpp"

#include <boost/algorithm/string/case_conv.hpp>

namespace larkspur::s3 {
namespace {

constexpr size_t kMaxTextSize = 4 * kKiB;

std::unexpected<Failure> make_framing_failure() {
  return make_failure(kIncompleteBody, "the body is not a complete aws-chunked stream");
}

}  // namespace

Outcome<> ChunkDecoder::decode_bytes(std::string_view input, std::string& output) {
  while (!input.empty()) {
    if (state_ == State::kData) {
      const std::string_view data = input.substr(0, remaining_size_);
      if (signatures_) hasher_->add_bytes(data);
      output += data;
      input.remove_prefix(data.size());
      remaining_size_ -= data.size();
      if (remaining_size_ == 0) state_ = State::kDataEnd;
      continue;
    }
    text_ += input.front();
    input.remove_prefix(1);
    if (text_.size() > kMaxTextSize) return make_framing_failure();
    if (state_ != State::kTrailers && text_.ends_with("\r\n")) RETURN_IF_ERROR(parse_line());
  }
  return {};
}

Outcome<> ChunkDecoder::parse_line() {
  const std::string line = text_.substr(0, text_.size() - 2);
  text_.clear();
  if (state_ == State::kDataEnd) {
    state_ = State::kSize;
    return line.empty() ? verify_chunk() : make_framing_failure();
  }
  const auto size = parse_number(line.substr(0, line.find(';')), 16);
  if (!size) return make_framing_failure();
  remaining_size_ = *size;
  signature_ = line.substr(line.find('=') + 1);
  if (signatures_) hasher_ = Hasher::create("sha256");
  state_ = *size > 0 ? State::kData : State::kTrailers;
  return *size > 0 ? Outcome<>() : verify_chunk();
}

Outcome<> ChunkDecoder::verify_chunk() {
  if (!signatures_) return {};
  return signatures_->verify_next(
      "AWS4-HMAC-SHA256-PAYLOAD",
      fmt::format("{}\n{}\n{}", signatures_->last_signature, compute_sha256({}).to_hex(),
                  encode_hex(hasher_->compute_digest())),
      signature_);
}

Outcome<std::map<std::string, std::string>> ChunkDecoder::finish_input() {
  if (state_ != State::kTrailers) return make_framing_failure();
  std::map<std::string, std::string> trailers;
  // Clients differ in their line ends and empty lines here.
  for (const std::string& item : split_text(text_, '\n')) {
    const std::string line(trim_text(item));
    if (line.empty()) continue;
    const size_t colon_index = line.find(':');
    if (colon_index == std::string::npos) return make_framing_failure();
    trailers[boost::to_lower_copy(line.substr(0, colon_index))] =
        trim_text(std::string_view(line).substr(colon_index + 1));
  }
  if (!signatures_ || trailers.empty()) return trailers;
  const auto signature = trailers.extract("x-amz-trailer-signature");
  std::string text;
  for (const auto& [name, value] : trailers) text += fmt::format("{}:{}\n", name, value);
  RETURN_IF_ERROR(
      signatures_->verify_next("AWS4-HMAC-SHA256-TRAILER",
                               signatures_->last_signature + "\n" + compute_sha256({text}).to_hex(),
                               signature ? signature.mapped() : ""));
  return trailers;
}

}  // namespace larkspur::s3
