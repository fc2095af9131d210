// The version and the contact that a node names to the ledger.

#include "common/protocol/node_contact.hpp"
#include "fuzz_target.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() { return {"0.4.0", "Zoë <zoe@example.org>"}; }

bool run_input(std::string_view input) {
  const bool is_release = ledger::parse_release_number(input).has_value();
  check_invariant(!is_release || input.find_first_not_of("0123456789.") == input.npos,
                  "a release is safe as the label of a metric");
  const bool is_contact = parse_node_contact(input).has_value();
  check_invariant(!is_contact || (!input.contains('\0') && !input.contains('\n')),
                  "a contact is one line, and fits in an environment variable");
  return is_release || is_contact;
}

}  // namespace larkspur::fuzz
