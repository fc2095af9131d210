// The values that users type: endpoints, sizes, durations, accounts and network parameters.

#include "common/core/endpoint.hpp"
#include "common/core/units.hpp"
#include "common/protocol/network_config.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

template <typename T>
bool parse_with_round_trip(std::string_view text) {
  const auto value = T::from_text(text);
  if (value) check_invariant(T::from_text(value->to_text()) == value, "text survives a round trip");
  return value.has_value();
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {"[2001:db8::1]:7400",  "192.0.2.1",    "1.5 GiB",   "90m",
          AccountId().to_text(), "group_size=5", "epoch_s=60"};
}

bool run_input(std::string_view input) {
  const Result<uint64_t> size = parse_size(input);
  if (size) check_invariant(!format_size(*size).empty(), "a size has a text form");
  const Result<Duration> duration = parse_duration(input);
  if (duration) check_invariant(*duration >= 0s, "a duration is not negative");
  NetworkParameters parameters;
  const bool is_parameter = parameters.apply_assignment(input) && parameters.validate();
  const bool is_endpoint = parse_with_round_trip<HostPort>(input);
  const bool is_address = parse_with_round_trip<IpAddress>(input);
  const bool is_account = parse_with_round_trip<AccountId>(input);
  return size || duration || is_parameter || is_endpoint || is_address || is_account;
}

}  // namespace larkspur::fuzz
