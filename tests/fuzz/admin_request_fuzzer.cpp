// Sends the input to a ledger with the administrator's key, whose requests include those of the
// other roles. The accounts still balance.

#include "common/rpc/access_rpc.hpp"
#include "fuzz_target.hpp"
#include "ledger/services/ledger_fixture.hpp"
#include "tapped_cluster.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kInputsPerLedger = 50;
constexpr uint8_t kLastAdminMethod = Rpc<wire::ListAuditLogRequest>::kMethod;

template <typename Request>
std::string encode_request(const Request& request) {
  return MessageInput{Rpc<Request>::kMethod, 0, {request.SerializeAsString(), {}}}.to_bytes();
}

class Harness final : ledger::LedgerTest {
 public:
  Harness() { check_invariant(call(payer, make_batch(3)).has_value(), "the payer can pay"); }

  bool send_request(std::string_view bytes) {
    const std::optional<MessageInput> input = MessageInput::from_bytes(bytes);
    if (!input || !is_admin_method(input->method)) return false;
    sim::Process process(world, caller_host, administrator, std::nullopt);
    const Result<CallResult> response = world.run_task(process.transport.call(
        {sim::get_endpoint(ledger_host), {}}, input->method, input->message, {.timeout = 10min}));
    const Result<> check = sim::check_accounts(*database);
    check_invariant(check.has_value(), check ? "" : check.error().message);
    return response.has_value();
  }

  std::vector<std::string> construct_money_requests() {
    const std::string account = AccountId{payer}.to_text();
    wire::DepositRequest deposit;
    deposit.set_account(account);
    deposit.set_amount(100);
    deposit.set_reference("first");
    wire::ImportDepositsRequest import;
    wire::DepositRequest& row = *import.add_deposits() = deposit;
    row.set_reference("second");
    row.set_alternative_reference("third");
    row.set_source(1);
    row.add_unix_days(20'000);
    wire::ReverseDepositRequest reversal;
    reversal.set_reference("first");
    wire::TransferRequest transfer;
    transfer.set_source_account(account);
    transfer.set_destination_account(AccountId{nodes[0].key_pair.public_key}.to_text());
    transfer.set_amount(1);
    transfer.set_reference("transfer");
    wire::LabelAccountRequest label;
    label.set_account(account);
    label.set_label("label");
    wire::CheckBooksRequest check;
    check.set_is_paged(true);
    check.mutable_cursor()->set_last_journal_id(2);
    check.mutable_cursor()->set_checked_journal_id(1);
    check.mutable_cursor()->set_last_open_journal_id(1);
    return {encode_request(deposit),  encode_request(import), encode_request(reversal),
            encode_request(transfer), encode_request(label),  encode_request(check)};
  }

  std::vector<std::string> construct_access_requests() {
    wire::AddAdminKeyRequest addition;
    addition.set_name("maria");
    addition.set_role(wire::ADMIN_ROLE_MONITOR);
    addition.set_public_key(world.generate_key_pair().public_key.to_bytes());
    wire::RemoveAdminKeyRequest removal;
    removal.set_name("maria");
    wire::ListAuditLogRequest audit_log;
    audit_log.set_after_sequence(1);
    audit_log.set_min_unix_time_s(1);
    audit_log.set_name("maria");
    wire::PublishNetworkRequest publication;
    publication.add_assignments("price_ceiling=2000");
    return {encode_request(addition), encode_request(removal), encode_request(audit_log),
            encode_request(publication)};
  }

 private:
  void TestBody() override {}
};

}  // namespace

// Returns constructed requests, and each empty one that succeeds.
std::vector<std::string> generate_seeds() {
  Harness harness;
  std::vector<std::string> seeds = harness.construct_money_requests();
  std::ranges::copy(harness.construct_access_requests(), std::back_inserter(seeds));
  for (const std::string& seed : seeds) harness.send_request(seed);
  for (uint8_t method = kFirstAdminMethod; method <= kLastAdminMethod; ++method) {
    std::string empty = MessageInput{.method = method}.to_bytes();
    if (harness.send_request(empty)) seeds.push_back(std::move(empty));
  }
  return seeds;
}

bool run_input(std::string_view input) {
  // Never destroyed, because it would outlive the static objects that it uses.
  static auto* const kHarness = new std::optional<Harness>();
  static size_t input_count = 0;
  if (input_count++ % kInputsPerLedger == 0) kHarness->emplace();
  return (*kHarness)->send_request(input);
}

}  // namespace larkspur::fuzz
