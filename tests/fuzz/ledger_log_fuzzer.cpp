// No request breaks a replica's hash chain or lowers its term, and no vote has a forged entry.

#include "fuzz_target.hpp"
#include "ledger/log/recovery.hpp"
#include "ledger/log/replica_rules.hpp"
#include "testing/world/memory_log.hpp"

namespace larkspur::fuzz {
namespace {

using ledger_log::AppendBatch;
using ledger_log::EntryCodec;
using ledger_log::EntryKind;
using ledger_log::LogEntry;

// The first three entries are of term 1. The fourth replaces the third in term 2.
std::vector<LogEntry> make_entries() {
  const EntryCodec codec{KeySeed()};
  const ledger_log::Control control{.replicas = {{PublicKey(), {"node.example.org", 7400}}}};
  const LogEntry first = codec.seal_control({}, 1, 10, control);
  const LogEntry second = codec.seal_entry(first, EntryKind::kExpiring, 11, "payment");
  return {first, second, codec.seal_entry(second, EntryKind::kPermanent, 12, "deposit"),
          codec.seal_control(second, 2, 13, control)};
}

sim::MemoryLog make_log() {
  std::vector<LogEntry> entries = make_entries();
  entries.pop_back();
  sim::MemoryLog log;
  check_invariant(append_batch(log, {1, make_prefix(LogEntry()), entries}, 0).value().is_accepted(),
                  "an empty replica accepts a log");
  return log;
}

bool run_append(std::string_view input) {
  const auto batch = parse_message<wire::AppendLogRequest>(input);
  const auto parsed = AppendBatch::from_request(batch.value_or(wire::AppendLogRequest()));
  if (!parsed) return false;
  sim::MemoryLog log = make_log();
  const wire::AppendLogResponse response = append_batch(log, *parsed, 0).value();
  check_invariant(log.get_term() == parsed->term, "the promised term is the highest one");
  LogEntry previous;
  for (const auto& [index, entry] : log.get_entries())
    check_invariant(entry.can_follow(std::exchange(previous, entry)), "the log is one chain");
  return response.is_accepted();
}

bool run_vote(std::string_view input) {
  const auto response = parse_message<wire::PromiseLogTermResponse>(input);
  if (!response) return false;
  const auto vote = ledger_log::Vote::from_response(EntryCodec(KeySeed()), {}, *response);
  if (!vote || vote->log.last.index == 0) return false;
  check_invariant(std::ranges::count(make_entries(), vote->log.last) == 1,
                  "a vote has only entries of the ledger");
  return true;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  const std::vector<LogEntry> entries = make_entries();
  wire::AppendLogRequest request;
  request.set_term(2);
  *request.mutable_prefix() = make_prefix(entries[0]);
  request.add_entries(entries[1].to_bytes());
  request.add_entries(entries[3].to_bytes());
  sim::MemoryLog log = make_log();
  return {request.SerializeAsString(), promise_term(log, 2).value().SerializeAsString()};
}

bool run_input(std::string_view input) { return run_append(input) || run_vote(input); }

}  // namespace larkspur::fuzz
