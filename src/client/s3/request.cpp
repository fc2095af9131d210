#include "client/s3/request.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <ranges>

namespace larkspur::s3 {
namespace {

constexpr auto kSignatureParameters = std::to_array<std::string_view>(
    {"x-amz-algorithm", "x-amz-content-sha256", "x-amz-credential", "x-amz-date", "x-amz-expires",
     "x-amz-signature", "x-amz-signedheaders"});
// The SDK for JavaScript presigns this CRC32 of no bytes, whatever the URL's user will send.
constexpr std::string_view kEmptyBodyChecksum = "AAAAAA==";

bool is_valid_header(std::string_view name, std::string_view value) {
  const auto is_token_character = [](unsigned char byte) {
    return std::isalnum(byte) != 0 ||
           std::string_view("!#$%&'*+-.^_`|~").contains(static_cast<char>(byte));
  };
  const auto is_control = [](unsigned char byte) {
    return byte != '\t' && std::iscntrl(byte) != 0;
  };
  return std::ranges::all_of(name, is_token_character) && std::ranges::none_of(value, is_control);
}

}  // namespace

Outcome<Request> Request::from_http(http::Request message) {
  const std::optional<std::string> path = http::decode_percent(message.path);
  if (!path || !path->starts_with('/') || path->starts_with("//"))
    return make_failure(kInvalidRequest, "the path '{}' is not /BUCKET/KEY", message.path);
  Request request{std::move(message), *path, path->substr(1, path->find('/', 1) - 1)};
  request.key = path->substr(std::min(request.bucket.size() + 2, path->size()));
  request.parameters = http::parse_parameters(request.query);
  return request;
}

Outcome<> Request::move_signed_parameters() {
  if (!parameters.contains("X-Amz-Signature")) return {};
  for (auto parameter = parameters.begin(); parameter != parameters.end();) {
    const std::string name = boost::to_lower_copy(parameter->first);
    if (!name.starts_with("x-amz-") || std::ranges::count(kSignatureParameters, name) > 0) {
      ++parameter;
      continue;
    }
    const std::string& value = parameter->second;
    if (!is_valid_header(name, value))
      return make_failure(kInvalidArgument, "the parameter '{}' is not valid as a header", name);
    if ((name != "x-amz-checksum-crc32" || value != kEmptyBodyChecksum) &&
        headers.emplace(name, value).first->second != value)
      return make_failure(kInvalidArgument, "the parameter '{}' differs from its header", name);
    parameter = parameters.erase(parameter);
  }
  return {};
}

std::string Request::get_parameter(std::string_view name) const {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? "" : parameter->second;
}

Outcome<uint64_t> Request::get_number(std::string_view name, uint64_t default_value) const {
  const std::string text = get_parameter(name);
  if (text.empty()) return default_value;
  if (const auto number = parse_number(text)) return *number;
  return make_failure(kInvalidArgument, "{} is '{}', expected an unsigned integer", name, text);
}

std::optional<uint64_t> parse_number(std::string_view text, int base) {
  uint64_t value = 0;
  const char* const end = std::to_address(text.end());
  const auto result = std::from_chars(std::to_address(text.begin()), end, value, base);
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  for (const auto part : std::views::split(text, separator))
    parts.emplace_back(part.begin(), part.end());
  return parts;
}

}  // namespace larkspur::s3
