#include "ledger/bank_import/text.hpp"

#include <boost/locale/encoding_utf.hpp>
#include <cctype>

#include "common/core/unicode.hpp"
#include "common/core/utf8.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur::bank_import {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string decode_utf16(std::string_view bytes) {
  const size_t high_offset = bytes.starts_with('\xFF') ? 1 : 0;
  std::u16string units;
  for (size_t index = 0; index + 1 < bytes.size(); index += 2) {
    units += static_cast<char16_t>(static_cast<uint8_t>(bytes[index + high_offset]) << 8 |
                                   static_cast<uint8_t>(bytes[index + 1 - high_offset]));
  }
  return boost::locale::conv::utf_to_utf<char>(units);
}

}  // namespace

Result<std::string> extract_text(std::string_view bytes) {
  if (bytes.size() > kMaxFileSize) {
    return make_error(ErrorCode::kCorruptData, "it exceeds {} bytes", kMaxFileSize);
  }
  if (bytes.starts_with("PK\3\4")) {
    return make_error(ErrorCode::kCorruptData,
                      "it is a ZIP archive or a spreadsheet; unpack it, or save it as CSV");
  }
  const bool is_utf16 = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  std::string text = is_utf16 ? decode_utf16(bytes) : std::string(bytes);
  if (text.contains('\0') || text.starts_with("%PDF")) {
    return make_error(ErrorCode::kCorruptData,
                      "it is a PDF, a spreadsheet or other binary data, or UTF-16 without a byte "
                      "order mark; export it as text in UTF-8");
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

void find_accounts(std::string_view text, NamedAccounts& accounts) {
  static const size_t kAccountSize = AccountId().to_text().size();
  if (text.size() < kPaymentCodeSize) return;
  std::string token = fold_case(clean_pasted_token(text));
  std::erase(token, '-');
  for (size_t index = 0; index < token.size(); ++index) {
    const std::string_view rest = std::string_view(token).substr(index, kAccountSize);
    if (rest.starts_with("rf")) {
      const std::string_view code = rest.substr(0, kPaymentCodeSize);
      if (const auto prefix = parse_payment_code(code)) accounts.emplace(*prefix, code);
    } else if (rest.size() == kAccountSize &&
               rest.find_first_not_of("0123456789abcdef") == std::string_view::npos) {
      if (const auto id = AccountId::from_text(rest)) {
        accounts[*parse_payment_code(format_payment_code(*id))] = id->to_text();
      }
    }
  }
}

bool has_payment_code(const NamedAccounts& accounts) {
  return std::ranges::any_of(
      accounts, [](const auto& item) { return item.second.size() == kPaymentCodeSize; });
}

bool has_digits(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos;
}

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const unsigned char byte : fold_case(clean_pasted_text(text))) {
    if (byte >= 0x80 || std::isalnum(byte) != 0) {
      words.back() += static_cast<char>(byte);
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
  }
  std::erase(words, "");
  return words;
}

std::string convert_to_upper_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char byte) { return std::toupper(byte); });
  return text;
}

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kMaxSize = 200;
  return fmt::format("'{}{}'", escape_text(text.substr(0, kMaxSize)),
                     text.size() > kMaxSize ? "..." : "");
}

}  // namespace larkspur::bank_import
