#pragma once

#include <string>

#include "client/app/command_context.hpp"

// The commands that show what an account and its home hold.
namespace larkspur::client_app {

// The part of `init` after initialize_home.
Task<Result<>> run_open_account(CommandContext& context, std::optional<RecoveryKit> recovered);

Result<CommandOutput> export_key(const AccountOptions& options);
Task<Result<>> run_balance(CommandContext& context);
Task<Result<>> run_history(CommandContext& context);
Task<Result<>> run_receipts(CommandContext& context, std::string link);

}  // namespace larkspur::client_app
