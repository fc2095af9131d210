#pragma once

#include "common/protocol/currency.hpp"
#include "ledger/bank_import/csv_profile.hpp"

namespace larkspur::bank_import {

// What a treasurer states about a bank's exports. A column is a name, or a number from 1. An empty
// member keeps the value of the saved profile, or else takes the one that the file shows.
struct ProfileOptions {
  std::string name{};
  std::string amount_column{};
  std::vector<std::string> reference_columns{};
  std::string date_column{};
  std::string date_order{};  // One of kDateOrderNames.
  std::string decimal_separator{};
  std::optional<BareNumber> amounts_in{};
  std::vector<std::string> settled_cells{};  // Each is "COLUMN=VALUE".
  bool is_all_settled = false;
  std::vector<std::string> outgoing_cells{};
  // These add to the saved profile.
  std::vector<std::string> ignored_columns{};
  std::vector<std::string> notes{};
  std::vector<std::string> settled_headings{};
};

// Sets the members of `profile` that `options` state. Fails with kInvalidArgument.
Result<> apply_options(const ProfileOptions& options, const CsvRow& header, CsvProfile& profile);

// Returns the options of `deposit` that state `profile`, quoted for a shell.
std::string format_options(const CsvProfile& profile, const CsvTable& table);

// Returns `text` as one word of a POSIX shell's command.
std::string quote_argument(std::string_view text);

}  // namespace larkspur::bank_import
