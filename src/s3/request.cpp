#include "s3/request.hpp"

#include <charconv>
#include <ranges>

namespace larkspur::s3 {

Outcome<Request> Request::from_http(http::Request message) {
  const std::optional<std::string> path = http::decode_percent(message.path);
  if (!path || !path->starts_with('/') || path->starts_with("//"))
    return make_failure(kInvalidRequest, "the path '{}' is not /BUCKET/KEY", message.path);
  Request request{std::move(message), *path, path->substr(1, path->find('/', 1) - 1)};
  request.key = path->substr(std::min(request.bucket.size() + 2, path->size()));
  request.parameters = http::parse_parameters(request.query);
  return request;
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
