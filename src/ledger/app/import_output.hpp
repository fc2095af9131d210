#pragma once

#include "common/cli/command_output.hpp"
#include "ledger/bank_import/entry.hpp"
#include "ledger/bank_import/profile_proposal.hpp"

namespace larkspur::ledger_app {

// `outcomes` has one element per row. The output is a failure if a row is refused.
CommandOutput describe_import(const bank_import::BankExport& bank_export,
                              std::span<const wire::DepositOutcome> outcomes, bool is_dry_run,
                              const Currency& currency);

// Returns a failure with the command that would save `proposal` for the file at `path`.
CommandOutput describe_proposal(const bank_import::ProfileProposal& proposal,
                                const bank_import::CsvTable& table,
                                const std::filesystem::path& path, bool was_save_requested);

// Adds `profile` to the `preview` of its import, in which a refused row is no failure.
CommandOutput describe_profile(const bank_import::CsvProfile& profile,
                               const bank_import::CsvTable& table, bool is_saved,
                               CommandOutput preview);

}  // namespace larkspur::ledger_app
