#pragma once

#include "client/source_upload/source_record.hpp"
#include "client/source_upload/stored_stripes.hpp"
#include "common/core/random.hpp"
#include "node/placement/slot_snapshot.hpp"

// Values of the formats that no archived network shows: a program writes or reads them only for a
// large store or upload, or for a card at its original path. A change here needs new samples.
namespace larkspur {

inline placement::SlotSnapshot make_slot_sample(placement::ViewPtr view) {
  placement::SlotSnapshot snapshot{std::move(view)};
  placement::SlotRanking ranking(*snapshot.view);
  for (uint32_t index = 0; index < 20; ++index) {
    const ChunkEntry entry{compute_chunk_address(std::to_string(index)), 1000 + index};
    snapshot.slots[snapshot.view->get_slot(entry.address.get_prefix())].add_chunks(
        {&entry, 1}, *snapshot.view, ranking);
  }
  return snapshot;
}

inline SourceRecord make_source_sample() {
  OmissionList omissions;
  omissions.push_back({.path = "proxy"});
  return {.root = "/media/A001",
          .identity = {"volume", "0123"},
          .read_unix_time_s = 1'799'000'000,
          .entries = {{.metadata = {.name = "A001", .type = EntryType::kDirectory, .mode = 0755}},
                      {.depth = 1,
                       .metadata = {.name = "clip.mov", .modification_time = FileTime{7}},
                       .size = kMiB + 5,
                       .fingerprint = 11},
                      {.depth = 1, .metadata = {.name = "chain.xml"}, .size = 5}},
          .checksums = {{}, {1, 2}, {3}},
          .chain_files = {{2, "chain"}},
          .excluded = {"*.tmp"},
          .findings = {.omissions = omissions},
          .mhl_result = make_error(ErrorCode::kNotChecked, "no hash"),
          .copy_paths = {"/media/SSD/A001"}};
}

inline SavedStripe make_stripe_sample() {
  const auto make_key = [](char byte) { return *CipherKey::from_bytes(std::string(32, byte)); };
  return {.plan_ids = {3},
          .data = {{{.address = compute_chunk_address("data")}, {make_key('d')}}},
          .parity = {{.address = compute_chunk_address("parity")}},
          .key = make_key('s')};
}

}  // namespace larkspur
