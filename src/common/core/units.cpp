#include "common/core/units.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <ctime>
#include <optional>

#include "common/core/bytes.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

// Below this rate a chunk does not arrive within its transfer timeout.
constexpr uint64_t kMinRateLimit = 64 * kKiB;

struct Quantity {
  double value;
  std::string_view unit;
};

// Removes a number and the letters behind it from the start of `text`.
std::optional<Quantity> take_quantity(std::string_view& text) {
  double value = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  if (error != std::errc() || !std::isfinite(value) || value < 0) return std::nullopt;
  text = trim_text({end, text.end()});
  const std::string_view unit = text.substr(0, text.find_first_of(" 0123456789"));
  text = trim_text(text.substr(unit.size()));
  return Quantity{value, unit};
}

// Returns the power of `base` that the prefix of the lower-case `unit` stands for, if one of
// `symbols` follows that prefix.
std::optional<double> get_prefix_factor(std::string_view unit, double base,
                                        std::initializer_list<std::string_view> symbols) {
  const size_t index = unit.empty() ? unit.npos : std::string_view("kmgtp").find(unit.front());
  if (index != unit.npos) unit.remove_prefix(1);
  if (std::ranges::find(symbols, unit) == symbols.end()) return std::nullopt;
  return index == unit.npos ? 1 : std::pow(base, index + 1);
}

std::optional<double> get_size_factor(std::string_view unit) {
  return get_prefix_factor(fold_case(unit), 1024, {"", "i", "b", "ib"});
}

// "Mb", "Mbit" and "Mbps" are decimal megabits, as providers state a link's rate. "mb" could be
// either unit, and is refused.
std::optional<double> get_rate_factor(std::string_view unit) {
  const bool is_bps = unit.ends_with("bps");
  if (unit.ends_with("/s") || unit.ends_with("ps")) unit.remove_suffix(2);
  const std::string lower_case_unit = fold_case(unit);
  if (!unit.ends_with('b') && !lower_case_unit.ends_with("bit")) return get_size_factor(unit);
  if (unit.ends_with('b') && unit == lower_case_unit && !is_bps) return std::nullopt;
  const auto bit_count = get_prefix_factor(lower_case_unit, 1000, {"b", "bit"});
  return bit_count ? std::optional(*bit_count / 8) : std::nullopt;
}

std::optional<double> get_duration_factor(std::string_view unit) {
  struct Unit {
    std::array<std::string_view, 5> names;
    double seconds;
  };
  constexpr std::array kUnits = {Unit{{"s", "sec", "secs", "second", "seconds"}, 1},
                                 Unit{{"m", "min", "mins", "minute", "minutes"}, 60},
                                 Unit{{"h", "hr", "hrs", "hour", "hours"}, 3600},
                                 Unit{{"d", "day", "days"}, 86400}};
  if (unit.empty()) return 1;
  for (const auto& [names, seconds] : kUnits) {
    if (std::ranges::find(names, fold_case(unit)) != names.end()) return seconds;
  }
  return std::nullopt;
}

std::optional<uint64_t> parse_byte_count(std::string_view text,
                                         std::optional<double> (*get_factor)(std::string_view)) {
  const std::string cleaned = clean_pasted_text(text);
  std::string_view remainder = cleaned;
  const auto quantity = take_quantity(remainder);
  const auto factor = quantity && remainder.empty() ? get_factor(quantity->unit) : std::nullopt;
  if (!factor || quantity->value * *factor >= 0x1p63) return std::nullopt;
  return static_cast<uint64_t>(quantity->value * *factor);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto size = parse_byte_count(text, get_size_factor)) return *size;
  return make_error(
      ErrorCode::kInvalidArgument,
      "size '{}' is not a number with an optional suffix K, M, G, T or P, below 8 EiB", text);
}

Result<std::optional<uint64_t>> parse_rate_limit(std::string_view text) {
  if (fold_case(clean_pasted_text(text)) == "off") return std::nullopt;
  const auto rate = parse_byte_count(text, get_rate_factor);
  if (!rate) {
    return make_error(ErrorCode::kInvalidArgument,
                      "rate '{}' is neither bytes per second, such as 2M or 2MB/s, nor bits per "
                      "second, such as 20Mbit",
                      text);
  }
  if (*rate >= kMinRateLimit) return rate;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} bytes per second is below the minimum of {}K; use off for no limit", *rate,
                    kMinRateLimit / kKiB);
}

Result<Duration> parse_duration(std::string_view text) {
  constexpr double kMaxSeconds = 100.0 * 365 * 86400;
  const std::string cleaned = clean_pasted_text(text);
  std::string_view remainder = cleaned;
  double seconds = 0;
  for (bool is_first = true; is_first || !remainder.empty(); is_first = false) {
    const auto quantity = take_quantity(remainder);
    // The 30 of "1h30" is not seconds, so only a sole number may lack its unit.
    const bool has_unit = quantity && (!quantity->unit.empty() || (is_first && remainder.empty()));
    const auto factor = has_unit ? get_duration_factor(quantity->unit) : std::nullopt;
    if (factor) seconds += quantity->value * *factor;
    if (!factor || seconds > kMaxSeconds) {
      return make_error(ErrorCode::kInvalidArgument,
                        "duration '{}' is not like 90s, 30min, 1h30m or 2d, up to 100 years", text);
    }
  }
  return from_seconds(seconds);
}

std::string format_count(uint64_t count, std::string_view singular_noun) {
  return fmt::format("{} {}{}", count, singular_noun, count == 1 ? "" : "s");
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

std::string format_utc_time(int64_t unix_time_s) {
  constexpr int64_t kMaxUnixTime = 32'503'679'999;
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z",
                     fmt::gmtime(std::clamp<int64_t>(unix_time_s, 0, kMaxUnixTime)));
}

}  // namespace larkspur
