// The home's record of a copied card.

#include "client/source_upload/source_record.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  OmissionList omissions;
  omissions.push_back({.path = "proxy"});
  const SourceRecord record{
      .root = "/media/A001",
      .entries = {{.metadata = {.name = "A001", .type = EntryType::kDirectory}},
                  {.depth = 1, .metadata = {.name = "clip.mov"}, .size = 5}},
      .checksums = {{}, {1}},
      .chain_files = {{1, "chain"}},
      .findings = {.omissions = omissions},
      .copy_paths = {"/media/SSD/A001"}};
  return {encode_source_record(record)};
}

bool run_input(std::string_view input) {
  const Result<SourceRecord> record = decode_source_record(input);
  if (!record) return false;
  for (const SourceEntry& entry : record->entries) {
    check_invariant(get_copy_path("/copy", entry).lexically_normal().string().starts_with("/copy"),
                    "an entry is below its root");
  }
  const std::string bytes = encode_source_record(*record);
  check_invariant(encode_source_record(decode_source_record(bytes).value()) == bytes,
                  "a record survives a round trip");
  return true;
}

}  // namespace larkspur::fuzz
