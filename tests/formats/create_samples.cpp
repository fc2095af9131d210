// Prints the content of tests/fixtures/VERSION-samples.json.

#include <nlohmann/json.hpp>

#include "node/placement/section_fixture.hpp"
#include "stored_samples.hpp"

int main() {
  using namespace larkspur;
  placement::TestSection section(9);
  section.add_node({.active_mask = kAllBands});
  const nlohmann::json samples{
      {"slots", encode_hex(encode_snapshot(make_slot_sample(section.update_view())))},
      {"source_record", encode_hex(encode_source_record(make_source_sample()))},
      {"stripe", encode_hex(encode_saved_stripe(make_stripe_sample()))}};
  fmt::print("{}\n", samples.dump(2));
}
