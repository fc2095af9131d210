#include "core/units.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <ctime>
#include <optional>

#include "core/bytes.hpp"

namespace larkspur {
namespace {

// Below this rate a chunk does not arrive within its transfer timeout.
constexpr uint64_t kMinRateLimit = 64 * kKiB;

struct Quantity {
  double value;
  std::string upper_case_suffix;
};

std::optional<Quantity> parse_quantity(std::string_view text) {
  text = trim_text(text);
  double value = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  if (error != std::errc() || !std::isfinite(value) || value < 0) return std::nullopt;
  std::string suffix(trim_text({end, text.end()}));
  std::ranges::transform(suffix, suffix.begin(), [](unsigned char c) { return std::toupper(c); });
  return Quantity{value, suffix};
}

std::optional<double> get_size_factor(std::string_view suffix) {
  if (suffix.empty() || suffix == "B") return 1;
  const size_t index = std::string_view("KMGTP").find(suffix.front());
  suffix.remove_prefix(1);
  const bool is_valid = suffix.empty() || suffix == "I" || suffix == "B" || suffix == "IB";
  if (index == std::string_view::npos || !is_valid) return std::nullopt;
  return std::pow(1024, index + 1);
}

std::optional<double> get_duration_factor(std::string_view suffix) {
  if (suffix.empty() || suffix == "S") return 1;
  if (suffix == "M") return 60;
  if (suffix == "H") return 3600;
  if (suffix == "D") return 86400;
  return std::nullopt;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const auto quantity = parse_quantity(text);
  const auto factor = quantity ? get_size_factor(quantity->upper_case_suffix) : std::nullopt;
  if (!factor || quantity->value * *factor >= 0x1p63) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "size '{}' is not a number with an optional suffix K, M, G, T or P, below 8 EiB", text);
  }
  return static_cast<uint64_t>(quantity->value * *factor);
}

Result<std::optional<uint64_t>> parse_rate_limit(std::string_view text) {
  if (trim_text(text) == "off") return std::nullopt;
  ASSIGN_OR_RETURN(const uint64_t rate, parse_size(text));
  if (rate >= kMinRateLimit) return rate;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} bytes per second is below the minimum of {}K; use off for no limit", rate,
                    kMinRateLimit / kKiB);
}

Result<Duration> parse_duration(std::string_view text) {
  constexpr double kMaxSeconds = 100.0 * 365 * 86400;
  const auto quantity = parse_quantity(text);
  const auto factor = quantity ? get_duration_factor(quantity->upper_case_suffix) : std::nullopt;
  if (!factor || quantity->value * *factor > kMaxSeconds) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "duration '{}' is not a number with an optional suffix s, m, h or d, up to 100 years",
        text);
  }
  return from_seconds(quantity->value * *factor);
}

std::string format_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  const auto exponent = (std::bit_width(byte_count) - 1) / 10;
  return fmt::format("{:.1f} {}", static_cast<double>(byte_count) / std::pow(1024, exponent),
                     kUnits.at(exponent - 1));
}

std::string format_duration(Duration duration) {
  const int64_t seconds = std::chrono::round<std::chrono::seconds>(duration).count();
  if (seconds >= 3600) return fmt::format("{}h{:02}m", seconds / 3600, seconds / 60 % 60);
  if (seconds >= 60) return fmt::format("{}m{:02}s", seconds / 60, seconds % 60);
  return fmt::format("{}s", seconds);
}

std::string format_local_time(int64_t unix_time_s) {
  const std::time_t time = unix_time_s;
  std::tm fields{};
  std::array<char, 32> text{};
  if (localtime_r(&time, &fields) == nullptr) return std::to_string(unix_time_s);
  return {text.data(), std::strftime(text.data(), text.size(), "%F %R", &fields)};
}

}  // namespace larkspur
