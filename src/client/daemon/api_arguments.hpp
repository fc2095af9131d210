#pragma once

#include <charconv>

#include "common/core/result.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::user_daemon {

// The body of an API request, as application/x-www-form-urlencoded. Unlike JSON, that can carry
// the name of any file.
class ApiArguments {
 public:
  explicit ApiArguments(std::string_view body) : parameters_(http::parse_parameters(body)) {}

  // Returns "" for an absent argument.
  std::string get_text(std::string_view name) const { return find_text(name).value_or(""); }
  Result<std::string> require_text(std::string_view name) const {
    if (std::string text = get_text(name); !text.empty()) return text;
    return make_error(ErrorCode::kInvalidArgument, "the argument '{}' is empty", name);
  }
  Result<int64_t> require_integer(std::string_view name) const {
    const std::string text = get_text(name);
    int64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc() && end == text.data() + text.size()) return value;
    return make_error(ErrorCode::kInvalidArgument, "the argument '{}' is not an integer", name);
  }
  // Returns the values of NAME0, NAME1 and so on.
  std::vector<std::string> get_list(std::string_view name) const {
    std::vector<std::string> values;
    while (auto value = find_text(fmt::format("{}{}", name, values.size())))
      values.push_back(*std::move(value));
    return values;
  }

 private:
  std::optional<std::string> find_text(std::string_view name) const {
    const auto [first, end] = parameters_.equal_range(name);
    return first == end ? std::nullopt : std::optional(first->second);
  }

  http::Parameters parameters_;
};

}  // namespace larkspur::user_daemon
