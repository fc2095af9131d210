// A roster, a team's record and a date; and the entries of a writer, separated by kSeparator.

#include <ranges>

#include "client/archive/link.hpp"
#include "client/catalog/team_replay.hpp"
#include "common/core/local_period.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

constexpr std::string_view kSeparator = "<record>";

wire::CatalogEntry make_entry(uint32_t number) {
  wire::CatalogEntry entry;
  entry.set_name("Film");
  entry.set_revision(1);
  entry.set_link(Link{{.length = 100 + number}}.to_text());
  return entry;
}

void check_writer_entries(std::string_view input) {
  const wire::CatalogEntry project = make_entry(1);
  TeamEntries entries{{{1, ""}, {{ChunkAddress()}, wire::TEAM_ROLE_OWNER, 1, project}}};
  ExtensionResults results;
  for (const auto part : std::views::split(input, kSeparator)) {
    auto entry = parse_message<wire::CatalogEntry>(std::string_view(part));
    if (!entry) continue;
    const int64_t sequence = std::ssize(entries) + 1;
    entry->set_revision(sequence);
    results[{entry->replaced_link(), entry->link()}] = {entry->replaced_link() != project.link()};
    entries[{sequence, ""}] = {
        {compute_chunk_address(std::to_string(sequence))}, wire::TEAM_ROLE_WRITER, 2, entry};
  }
  for (int64_t sequence = 2, end = std::ssize(entries) + 1; sequence < end; sequence += 2) {
    // An owner's discard of the record, which then is listed as detached.
    wire::CatalogEntry discard;
    discard.set_is_forgotten(true);
    discard.set_previous_catalog_key(CipherKey().to_bytes());
    discard.set_lost_record_address(entries[{sequence, ""}].addresses.begin()->to_bytes());
    entries[{end + sequence, ""}] = {{ChunkAddress()}, wire::TEAM_ROLE_OWNER, 1, discard};
  }
  const auto found = TeamReplay({}, entries, results).index.find_name("film");
  check_invariant(found && found->has_value() && (*found)->link() == project.link(),
                  "without an extension, a writer cannot change what a name leads to");
}

}  // namespace

std::vector<std::string> generate_seeds() {
  SeededRandom random(1);
  wire::Signed roster;
  roster.set_body(
      Team::create("Film", Secret().derive_account_id(), random)->get_roster().SerializeAsString());
  std::string entries = make_entry(2).SerializeAsString();
  for (const auto& [earlier_number, number] : {std::pair(1U, 3U), {2, 1}, {1, 1}, {4, 1}}) {
    wire::CatalogEntry entry = make_entry(number);
    entry.set_replaced_link(make_entry(earlier_number).link());
    entries.append(kSeparator).append(entry.SerializeAsString());
  }
  return {entries, roster.SerializeAsString(), "2027-01-31"};
}

bool run_input(std::string_view input) {
  check_writer_entries(input);
  if (const auto roster = parse_message<wire::Signed>(input))
    std::ignore = Team::from_roster(*roster, {});
  check_invariant(!verify_team_record({get_ed25519_scheme(), {}}, {}, input),
                  "only the ledger signs a record");
  std::ignore = LocalPeriod::from_text(input);
  return true;
}

}  // namespace larkspur::fuzz
