// The input is a manifest block. The cipher is a keystream, so a mutation of the ciphertext is the
// same mutation of the plaintext. No accepted entry can name a path outside its directory.

#include "client/archive/manifest.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

struct SeedBlocks {
  EncryptedBlock index;
  EncryptedBlock entries;
  EncryptedBlock stripe;
};

const SeedBlocks& get_seed_blocks() {
  static const SeedBlocks kBlocks = [] {
    Slice slice{.chunk = {compute_chunk_address("chunk"), 1}, .offset = 3, .length = 10};
    slice.mirror = {compute_chunk_address("mirror"), 2};
    slice.stripe = std::make_shared<const Slice>(slice);
    const Stripe stripe{.members = {{slice.chunk, 13}, {*slice.mirror, 13}}, .data_count = 1};
    const std::vector<Span> pieces(2, {slice, {.size = 10}, ""});
    const std::vector<Entry> entries = {
        {.metadata{.name = "clip.mov", .mode = 0644, .modification_time = FileTime{1, 2}},
         .spans = pieces},
        {.metadata{.name = "frames", .type = EntryType::kDirectory},
         .height = 1,
         .spans = {{slice, {.size = 10, .entry_count = 2}, "0001.dng"}}},
        {.metadata{.name = "latest", .type = EntryType::kSymbolicLink, .link_target = "clip.mov"}}};
    return SeedBlocks{encrypt_index_block({}, pieces), encrypt_entry_block({}, entries),
                      encrypt_stripe_block({}, stripe)};
  }();
  return kBlocks;
}

void check_entry(const Entry& entry) {
  const std::string& name = entry.metadata.name;
  check_invariant(!name.empty() && name != "." && name != ".." &&
                      name.find_first_of(std::string_view("/\0", 2)) == std::string::npos,
                  "an entry's name is one path component");
  check_invariant(entry.metadata.mode <= 0777, "an entry has only permission bits");
  check_invariant(entry.get_totals().entry_count <= kMaxEntryCount, "a tree has a bounded size");
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {get_seed_blocks().index.bytes, get_seed_blocks().entries.bytes,
          get_seed_blocks().stripe.bytes};
}

bool run_input(std::string_view input) {
  Slice block{.length = static_cast<uint32_t>(input.size()), .key = get_seed_blocks().index.key};
  const bool is_directory_index =
      decrypt_index_block(block, input, EntryType::kDirectory).has_value();
  const bool is_file_index = decrypt_index_block(block, input, EntryType::kFile).has_value();

  block.key = get_seed_blocks().entries.key;
  const Result<std::vector<Entry>> entries = decrypt_entry_block(block, input);
  if (entries) std::ranges::for_each(*entries, check_entry);

  block.key = get_seed_blocks().stripe.key;
  const bool is_stripe = decrypt_stripe_block(block, input).has_value();
  return is_directory_index || is_file_index || entries || is_stripe;
}

}  // namespace larkspur::fuzz
