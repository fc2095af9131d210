// The body of a store's segment-list. The target adds the checksum.

#include <fstream>

#include "common/core/hash.hpp"
#include "fuzz_target.hpp"
#include "node/storage/segment_list.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  return {encode_big_endian(uint16_t{1}) + encode_big_endian(uint64_t{7}) +
              encode_big_endian(uint64_t{kGiB}),
          encode_big_endian(uint16_t{2}) + encode_big_endian(uint64_t{7}) +
              encode_big_endian(uint64_t{kGiB}) + encode_big_endian(uint64_t{kMiB})};
}

bool run_input(std::string_view input) {
  static const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "segment-list", std::ios::binary)
      << compute_sha256({input}).get_view() << input;
  const storage::SegmentList list(storage::PinnedDirectory::open(directory.get_path()).value());
  const size_t segment_count = list.get_extents().size();
  check_invariant(
      segment_count == 0 || input.size() == 2 + (input[1] == 1 ? 16 : 24) * segment_count,
      "a list is read whole or not at all");
  return segment_count > 0;
}

}  // namespace larkspur::fuzz
