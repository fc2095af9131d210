// Bank exports, their profiles and payout files, with the amounts and payment codes in them.

#include "bank_export_check.hpp"
#include "ledger/app/payout_file.hpp"
#include "ledger/bank_import/test_files.hpp"

namespace larkspur::fuzz {

using namespace ledger_app;

namespace {

std::string make_export() {
  return bank_import::insert_code(
      "Bank\r\nDay;Reference;Amount (EUR);Text;Type\r\n4.1.27;T-1;\"4,20\";for @;C\r\n");
}

bool run_bank_export(std::string_view input) {
  const auto file = bank_import::find_csv_table(input, {});
  if (!file) return false;
  const auto proposal = bank_import::propose_profile(*file, {}, bank_import::kEuro);
  if (!proposal) return false;
  std::ignore = bank_import::format_options(proposal->profile, file->table);
  const auto profiles =
      bank_import::parse_profiles(bank_import::format_profiles({proposal->profile}));
  check_invariant(profiles.has_value(), "a saved profile can be read");
  return check_bank_export(bank_import::read_csv(*profiles, input));
}

}  // namespace

std::vector<std::string> generate_seeds() {
  PayoutFile file;
  file.payout.set_reference("february");
  file.payout.set_number(1);
  file.payout.set_total_amount(500);
  file.items.emplace_back().set_amount(500);
  file.items.back().set_account(AccountId().to_text());
  std::vector<bank_import::CsvProfile> profiles;
  bank_import::confirm_profile(profiles, make_export()).value();
  return {file.to_csv({"EUR"}), "1.234,50 EUR", make_export(),
          bank_import::format_profiles(profiles)};
}

bool run_input(std::string_view input) {
  const Currency currency{"EUR"};
  bool is_accepted = run_bank_export(input);
  if (const auto amount = parse_amount(input, currency); amount && amount->value != 0) {
    check_invariant(parse_amount(format_amount(*amount, currency), currency) == amount,
                    "an amount survives a round trip");
    is_accepted = true;
  }
  if (const auto profiles = bank_import::parse_profiles(input)) {
    is_accepted |= check_bank_export(bank_import::read_csv(*profiles, make_export()));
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
