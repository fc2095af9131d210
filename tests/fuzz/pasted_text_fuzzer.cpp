// What users paste: links, recovery kits, payment codes, proxy URLs and rates.

#include "client/home/pasted_text.hpp"
#include "client/home/secret.hpp"
#include "client/network_session/proxy_option.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"
#include "common/protocol/payment_code.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  return {"<" + Link().to_text() + "/Sc\u00e8ne.mov>",
          "http://localhost:8080/" + Link().to_text() + "/a%20b",
          "> " + Secret().to_recovery_key() + "\r\n",
          format_payment_code({}),
          "socks5h://user:p%40ss@[::1]:1080",
          "20Mbit"};
}

bool run_input(std::string_view input) {
  check_invariant(!clean_pasted_token(input).contains(' '), "a token has no space");
  const std::string normalized = normalize_unicode(input);
  check_invariant(normalize_unicode(normalized) == normalized, "normalization is idempotent");
  const auto location = parse_pasted_link(input);
  check_invariant(!location || Link::from_text(location->link.to_text()) == location->link,
                  "a link survives a round trip");
  const auto secret = Secret::from_text(input);
  check_invariant(!secret || Secret::from_text(secret->to_recovery_key()) == secret,
                  "a recovery key survives a round trip");
  const bool is_code = parse_payment_code(input).has_value();
  const bool is_proxy = parse_proxy_url(input).has_value();
  const bool is_rate = parse_rate_limit(input).has_value();
  return location || secret || is_code || is_proxy || is_rate;
}

}  // namespace larkspur::fuzz
