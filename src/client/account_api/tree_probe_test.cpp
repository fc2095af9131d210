#include "client/account_api/offload_fixture.hpp"

namespace larkspur {
namespace {

using TreeProbeTest = OffloadTest;

Task<> add_address(std::map<std::string, ChunkAddress>& addresses, const TreeEntry& file,
                   const std::vector<Slice>& pieces) {
  addresses[file.path] = pieces.at(0).chunk.address;
  co_return;
}

TEST_F(TreeProbeTest, KeepsTheFilesOfALargeTreeOnlyIfItIsDamaged) {
  for (int index = 0; index < 3; ++index) write_clip(card / std::to_string(index), index, kMiB);
  const LinkPath location = *save_source({.paths = {card}, .should_verify = true}).location;
  std::map<std::string, ChunkAddress> addresses;
  const auto probe_card = [&] {
    const auto job = laptop.account->create_job();
    ChunkProber prober(*job);
    const TreeProbeOptions options{.on_file = std::bind_front(add_address, std::ref(addresses)),
                                   .max_file_count = 1};
    return world.run_task(probe_tree(*job, prober, location, options)).value();
  };
  EXPECT_EQ(probe_card().files.get_count(), 0);
  ASSERT_EQ(addresses.size(), 3);

  world.run_for(10s);
  for (const sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(addresses["1"]);
  const ProbedFiles damaged = probe_card().files.select_damaged_files();
  ASSERT_EQ(damaged.get_count(), 1);
  EXPECT_EQ(damaged.get_file(0).path, "1");
}

}  // namespace
}  // namespace larkspur
