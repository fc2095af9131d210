#include "client/archive/word_codec.hpp"

#include <sodium.h>

#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr size_t kChecksumSize = 4;
constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

size_t get_base64_length(size_t byte_count) {
  return sodium_base64_encoded_len(byte_count, kAlphabet) - 1;
}

}  // namespace

std::string WordCodec::encode(std::string_view bytes) const {
  const std::string header = fmt::format(
      "{}{}", prefix, std::ranges::find(byte_counts, bytes.size()) - byte_counts.begin() + 1);
  const std::string body =
      std::string(bytes) + compute_sha256({header, bytes}).to_bytes().substr(0, kChecksumSize);
  std::string text(get_base64_length(body.size()), '\0');
  sodium_bin2base64(text.data(), text.size() + 1, get_unsigned_data(body), body.size(), kAlphabet);
  return header + text;
}

Result<std::string> WordCodec::decode(std::string_view text) const {
  const std::string word = clean_pasted_token(text);
  const int version = word.starts_with(prefix) ? word[prefix.size()] - '0' : 0;
  if (version < 1 || version > 9) {
    return make_error(error_code, "the {} does not start with '{}' and a digit", description,
                      prefix);
  }
  const auto newest_version = std::ranges::find(byte_counts, 0U) - byte_counts.begin();
  if (version > newest_version) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the {} has version {}, but this program reads version {}", description,
                      version, newest_version);
  }
  const size_t byte_count = byte_counts.at(version - 1);
  std::string body(byte_count + kChecksumSize, '\0');
  const size_t header_length = prefix.size() + 1;
  const size_t expected_length = header_length + get_base64_length(body.size());
  if (word.size() != expected_length) {
    return make_error(error_code, "the {} has {} characters, expected {}", description, word.size(),
                      expected_length);
  }
  const bool is_base64 =
      sodium_base642bin(reinterpret_cast<unsigned char*>(body.data()), body.size(),
                        &word[header_length], word.size() - header_length, nullptr, nullptr,
                        nullptr, kAlphabet) == 0;
  body.resize(byte_count);
  if (is_base64 && encode(body) == word) return body;
  return make_error(error_code, "the {} fails its checksum: at least one character is wrong",
                    description);
}

}  // namespace larkspur
