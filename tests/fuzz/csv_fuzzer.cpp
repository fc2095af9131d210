// Bank exports and payout files, with the amounts and payment codes in them.

#include "apps/ledger/bank_export.hpp"
#include "apps/ledger/payout_file.hpp"
#include "fuzz_target.hpp"
#include "protocol/payment_code.hpp"

namespace larkspur::fuzz {

using namespace ledger_app;

std::vector<std::string> generate_seeds() {
  PayoutFile file;
  file.payout.set_reference("february");
  file.payout.set_number(1);
  file.payout.set_total_amount(500);
  file.items.emplace_back().set_amount(500);
  file.items.back().set_account(AccountId().to_text());
  return {file.to_csv({"EUR"}), "1.234,50 EUR",
          fmt::format("Reference;Amount (EUR);Text\r\nT-1;\"4,20\";for {}\r\n",
                      format_payment_code({}))};
}

bool run_input(std::string_view input) {
  const Currency currency{"EUR"};
  bool is_accepted = false;
  if (const auto amount = parse_amount(input, currency); amount && amount->value != 0) {
    check_invariant(parse_amount(format_amount(*amount, currency), currency) == amount,
                    "an amount survives a round trip");
    is_accepted = true;
  }
  for (const BankRow& row : parse_bank_export(input, {}, currency).value_or(BankExport()).rows) {
    check_invariant(!row.deposit || row.deposit->amount() > 0, "a deposit is positive");
    is_accepted |= row.deposit.has_value();
  }
  if (const auto file = PayoutFile::from_csv(input)) {
    int64_t total = 0;
    for (const wire::PayoutItem& item : file->items) total += item.amount();
    check_invariant(total == file->payout.total_amount(), "the items of a payout sum to its total");
    std::ignore = file->verify_reference("payout.csv");
    is_accepted = true;
  }
  return is_accepted;
}

}  // namespace larkspur::fuzz
