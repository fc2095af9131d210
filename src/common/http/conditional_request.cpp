#include "common/http/conditional_request.hpp"

#include <fmt/core.h>

namespace larkspur::http {

unsigned evaluate_preconditions(const Request& request, const std::string& entity_tag,
                                std::optional<int64_t> modification_time_s) {
  std::function<bool(int64_t)> has_changed_since;
  if (modification_time_s)
    has_changed_since = [&](int64_t time_s) { return *modification_time_s > time_s; };
  return evaluate_preconditions(request, entity_tag, has_changed_since);
}

unsigned evaluate_preconditions(const Request& request, const std::string& entity_tag,
                                const std::function<bool(int64_t time_s)>& has_changed_since) {
  const auto is_modified_since = [&](const std::string& header) -> std::optional<bool> {
    const std::optional<int64_t> time_s = parse_http_date(header);
    if (!time_s || !has_changed_since) return std::nullopt;
    return has_changed_since(*time_s);
  };
  if (request.get_header("if-match").empty()
          ? is_modified_since(request.get_header("if-unmodified-since")).value_or(false)
          : !matches_entity_tag(request.get_header("if-match"), entity_tag,
                                TagComparison::kStrong)) {
    return 412;
  }
  const bool is_modified =
      request.get_header("if-none-match").empty()
          ? is_modified_since(request.get_header("if-modified-since")).value_or(true)
          : !matches_entity_tag(request.get_header("if-none-match"), entity_tag,
                                TagComparison::kWeak);
  return is_modified ? 200 : 304;
}

std::optional<ByteRange> select_range(const Request& request, uint64_t size,
                                      const std::string& entity_tag,
                                      const std::optional<std::string>& date) {
  const std::string validator = request.get_header("if-range");
  if (!validator.empty() && validator != entity_tag && validator != date) return std::nullopt;
  return parse_range(request.get_header("range"), size);
}

void set_partial_content(Response& response, ByteRange range, uint64_t size) {
  response.status = 206;
  response.content_length = range.length;
  response.headers.emplace_back(
      "Content-Range",
      fmt::format("bytes {}-{}/{}", range.offset, range.offset + range.length - 1, size));
}

}  // namespace larkspur::http
