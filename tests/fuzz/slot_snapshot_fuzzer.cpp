// Restores a SlotIndex from the input. Whatever that claims, the index of an empty store ends
// empty.

#include "fuzz_target.hpp"
#include "node/placement/section_fixture.hpp"
#include "node/placement/slot_index.hpp"
#include "testing/world/world.hpp"

namespace larkspur::fuzz {

using namespace placement;

std::vector<std::string> generate_seeds() {
  TestSection section(9);
  SlotSnapshot snapshot{section.update_view()};
  SlotRanking ranking(*snapshot.view);
  for (int count = 0; count < 3; ++count) {
    const ChunkEntry entry{section.random.generate_id<ChunkAddress>(), kMiB};
    snapshot.slots[snapshot.view->get_slot(entry.address.get_prefix())].add_chunks(
        {&entry, 1}, *snapshot.view, ranking);
  }
  return {encode_snapshot(snapshot)};
}

bool run_input(std::string_view input) {
  TestSection section(8);
  auto snapshot = decode_snapshot(input, section.parameters);
  if (!snapshot) return false;
  const std::string encoded = encode_snapshot(*snapshot);
  check_invariant(encode_snapshot(decode_snapshot(encoded, section.parameters).value()) == encoded,
                  "a snapshot survives a round trip");
  sim::World world({});
  sim::Host& host = world.add_host();
  sim::SimulatedStore store(host.loop, host.random, host.disk);
  SlotIndex index(store);
  index.restore_snapshot(*std::move(snapshot));
  std::set<uint64_t> gaining_peers;
  world.run_task(index.update_slots(section.update_view(), gaining_peers)).value();
  check_invariant(index.get_fingerprints().empty(), "an empty store has no list");
  return true;
}

}  // namespace larkspur::fuzz
