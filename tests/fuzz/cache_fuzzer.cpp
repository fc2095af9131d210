// The records of a cache and of its pins, with a valid checksum.

#include <fstream>

#include "client/cache/checksummed_bytes.hpp"
#include "client/cache/home_records.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  return {std::string(cache::kShardCount * sizeof(cache::Usage), '\1'), std::string(64, '\2')};
}

bool run_input(std::string_view input) {
  const TemporaryDirectory home;
  for (const char* name : {"cache.settings", "pins/a.pin", "larkspur-chunks-1/usage",
                           "larkspur-chunks-1/CACHEDIR.TAG", "larkspur-chunks-1/pins/a.list"}) {
    const std::filesystem::path path = home.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << cache::prepend_checksum(input);
  }
  const cache::HomeRecords records(home.get_path());
  std::ignore = records.read_settings({});
  std::ignore = records.list_pins();
  const auto disk = cache::DiskCache::open({home.get_path(), kMiB}).value();
  const Payload chunk = Payload::copy_from("chunk");
  const ChunkAddress address = compute_chunk_address(chunk.get_bytes());
  check_invariant(disk->write_chunk(address, chunk) && disk->read_chunk(address),
                  "no record keeps an empty cache from taking a chunk");
  return disk->remove_pin_lists("b").has_value();
}

}  // namespace larkspur::fuzz
