#pragma once

#include "ledger/bank_import/entry.hpp"

// The parsers behind parse_statement_file. Each takes UTF-8, and fails with kCorruptData.
namespace larkspur::bank_import {

struct StatementEntry : Entry {
  bool is_booked = true;

  // Adds free text to `content`, and the accounts that it names to `accounts`.
  void add_text(std::string_view text) {
    if (text.size() > kMaxRowSize) {
      defect = fmt::format("its text exceeds {} bytes", kMaxRowSize);
      return;
    }
    content += fmt::format("{}\n", text);
    find_accounts(text, accounts);
  }
};

struct Balances {
  std::optional<Decimal> opening{};
  std::optional<Decimal> closing{};
};

// One bank account's transfers in one period.
struct Statement {
  std::string format;
  std::string bank_account;
  std::vector<StatementEntry> entries{};
  std::map<std::string, Balances> balances{};  // By currency.
};

// Also reads camt.052 and camt.054, whose entries have the same structure.
Result<std::vector<Statement>> parse_camt(std::string_view text);
Result<std::vector<Statement>> parse_mt940(std::string_view text);
Result<std::vector<Statement>> parse_ofx(std::string_view text);

// Fails if `transfer_count` exceeds kMaxRowCount.
Result<> check_transfer_count(size_t transfer_count);

}  // namespace larkspur::bank_import
