#include "common/protocol/payment_code.hpp"

#include <cctype>

#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kAlphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
constexpr size_t kHeaderSize = 4;
constexpr int kBitCount = 5 * (kPaymentCodeSize - kHeaderSize);

std::string encode_key_prefix(uint64_t prefix) {
  std::string digits;
  for (int shift = kBitCount - 5; shift >= 0; shift -= 5) digits += kAlphabet[prefix >> shift & 31];
  // ISO 7064 MOD 97-10, in which a letter stands for the two digits 10 to 35.
  int remainder = 0;
  for (const char digit : digits + "RF00") {
    remainder =
        (digit <= '9' ? remainder * 10 + digit - '0' : remainder * 100 + digit - 'A' + 10) % 97;
  }
  return fmt::format("RF{:02}{}", 98 - remainder, digits);
}

std::string normalize_code(std::string_view text) {
  std::string code = clean_pasted_token(text);
  std::erase(code, '-');
  for (char& digit : code) {
    digit = static_cast<char>(std::toupper(static_cast<unsigned char>(digit)));
    if (digit == 'O') digit = '0';
    if (digit == 'I' || digit == 'L') digit = '1';
  }
  return code;
}

}  // namespace

std::string format_payment_code(const AccountId& account) {
  return encode_key_prefix(account.key.get_prefix() >> (64 - kBitCount));
}

bool has_payment_code_prefix(std::string_view text) {
  return normalize_code(text).starts_with("RF");
}

Result<std::string> parse_payment_code(std::string_view text) {
  const std::string code = normalize_code(text);
  uint64_t prefix = 0;
  for (size_t index = kHeaderSize; index < code.size(); ++index) {
    prefix = prefix << 5 | kAlphabet.find(code[index]) % kAlphabet.size();
  }
  if (code == encode_key_prefix(prefix)) return fmt::format("{:0{}x}", prefix, kBitCount / 4);
  return make_error(ErrorCode::kInvalidArgument,
                    "payment code '{}' has a wrong length or checksum; check it for a typing error",
                    text);
}

}  // namespace larkspur
