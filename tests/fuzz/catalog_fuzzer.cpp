// The plaintexts of catalog records, separated by kSeparator. The holder of a replaced key can
// write any.

#include <ranges>

#include "client/catalog/catalog_index.hpp"
#include "common/protocol/signing.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

constexpr std::string_view kSeparator = "<record>";

std::string describe_uploads(const CatalogIndex& index) {
  using enum UploadState;
  std::string text;
  for (const UploadState state : {kListed, kForgotten, kReplaced}) {
    for (const wire::CatalogEntry& entry : index.list_uploads(state)) {
      text += entry.link() + index.find_link(entry.link()).value_or(entry).link();
      std::ignore = index.find_name(entry.name());
    }
    text += kSeparator;
  }
  return text;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  std::string seed;
  for (const uint64_t revision : {1, 2, 3}) {
    wire::CatalogEntry entry;
    entry.set_revision(revision);
    entry.set_name("card");
    entry.set_unix_time_s(1);
    entry.set_link(std::to_string(revision));
    if (revision == 2) entry.set_replaced_link("1");
    if (revision == 3) entry.set_amendment_revision(revision);
    seed += entry.SerializeAsString().append(kSeparator);
  }
  return {seed};
}

bool run_input(std::string_view input) {
  const Secret secret{};
  CatalogIndex incremental(secret);
  std::map<ChunkAddress, std::string> records;
  for (const auto part : std::views::split(input, kSeparator)) {
    const auto entry = parse_message<wire::CatalogEntry>(std::string_view(part));
    const std::string record = entry ? encrypt_catalog_entry(secret.derive_catalog_key(), *entry)
                                     : std::string(part.begin(), part.end());
    records[compute_chunk_address(record)] = record;
    if (!incremental.add_records({{compute_chunk_address(record), record}})) return false;
  }
  CatalogIndex whole(secret);
  check_invariant(
      whole.add_records(records) && describe_uploads(whole) == describe_uploads(incremental),
      "the uploads do not depend on the order of the records");
  return !whole.list_uploads().empty();
}

}  // namespace larkspur::fuzz
