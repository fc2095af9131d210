// Opens a store whose only segment file is the input, without its index. Recovery may drop chunks,
// but must not fail or return wrong bytes.

#include "common/core/file.hpp"
#include "fuzz_target.hpp"
#include "node/storage/record_format.hpp"
#include "node/storage/segment_store.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::fuzz {
namespace {

using namespace storage;

constexpr SegmentId kSegmentId{1};
// Separates the blocks of the input, each of which is padded with zeros to a multiple of
// kBlockSize.
constexpr std::string_view kSeparator = "<block>";

std::string encode_seed_record(uint64_t offset, std::string_view payload) {
  const StoredChunk chunk{Payload::copy_from(payload), "proof"};
  const RecordLocation location{compute_chunk_address(payload), kSegmentId, offset,
                                static_cast<uint32_t>(chunk.proof.size()),
                                static_cast<uint32_t>(payload.size())};
  std::string bytes(location.get_record_size(), '\0');
  encode_record(location, chunk, bytes);
  return bytes.substr(0, location.get_proof_end() + payload.size()).append(kSeparator);
}

std::string expand_blocks(std::string_view input) {
  std::string segment;
  for (size_t end = 0; (end = input.find(kSeparator)) != std::string_view::npos;) {
    segment.append(input.substr(0, end));
    segment.resize((segment.size() / kBlockSize + 1) * kBlockSize);
    input.remove_prefix(end + kSeparator.size());
  }
  return segment.append(input);
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {encode_seed_record(0, "first") + encode_seed_record(kBlockSize, "second") +
          encode_seed_record(2 * kBlockSize, "first")};
}

bool run_input(std::string_view input) {
  // On a disk, the syncs would limit the rate to a few inputs per second.
  const TemporaryDirectory directory("/dev/shm");
  const auto path =
      directory.get_path() / fmt::format("{:016x}.segment", std::to_underlying(kSegmentId));
  write_file(path, expand_blocks(input), Overwrite::kNo).value();

  VirtualLoop loop;
  const auto store =
      SegmentStore::open(loop, {.directory = directory.get_path(), .capacity_bytes = kGiB});
  // The fuzzer does find the checksum of a record with another version, which must be refused.
  if (!store && store.error().code == ErrorCode::kUnsupportedVersion) return false;
  check_invariant(store.has_value(), store ? "" : store.error().message);
  const auto entries = loop.run_task((*store)->list_chunks({}, std::nullopt, 1000)).value();
  for (const ChunkEntry& entry : entries) {
    const auto chunk = loop.run_task((*store)->get_chunk(entry.address));
    check_invariant(chunk ? compute_chunk_address(chunk->payload.get_bytes()) == entry.address
                          : chunk.error().code == ErrorCode::kCorruptData,
                    "a read returns the chunk's bytes or kCorruptData");
  }
  return !entries.empty();
}

}  // namespace larkspur::fuzz
