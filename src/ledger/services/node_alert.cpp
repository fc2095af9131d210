#include "ledger/services/node_alert.hpp"

#include <fmt/format.h>

#include <charconv>

namespace larkspur::ledger {

Result<ReleaseNumber> parse_release_number(std::string_view text) {
  ReleaseNumber number{};
  const char* cursor = text.data();
  const char* const end = cursor + text.size();
  for (uint32_t& part : number) {
    cursor = std::from_chars(cursor, end, part).ptr;
    if (cursor != end) ++cursor;
  }
  if (format_release_number(number) == text) return number;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a release number such as 0.4.0",
                    text);
}

std::string format_release_number(const ReleaseNumber& number) {
  return fmt::to_string(fmt::join(number, "."));
}

ReleaseNumber get_own_release_number() { return parse_release_number(LARKSPUR_VERSION).value(); }

bool is_older_than(const wire::NodeSummary& node, const ReleaseNumber& number) {
  return parse_release_number(node.version()).value_or(number) < number;
}

bool is_failing_audits(const wire::NodeSummary& node) {
  return node.state() == "suspended" || node.recent_audits().starts_with("FFF");
}

bool is_absent_since(const wire::NodeSummary& node, int64_t unix_time_s) {
  return !node.is_revoked() && !node.has_departed() && node.failure_unix_time_s() != 0 &&
         node.failure_unix_time_s() <= unix_time_s;
}

std::string_view get_alert_name(AlertKind kind) {
  constexpr std::array kNames = {"absent", "failing_audits", "outdated"};
  return kNames.at(std::to_underlying(kind));
}

}  // namespace larkspur::ledger
