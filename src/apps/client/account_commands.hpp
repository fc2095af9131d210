#pragma once

#include <string>

#include "session/session.hpp"

// The commands that show what an account and its home hold.
namespace larkspur::client_app {

// The local part of `init`. An empty `recovery_key_file` keeps or generates the secret. Returns the
// secrets of that file.
Result<std::optional<RecoveryKit>> initialize_home(const SessionOptions& options,
                                                   const std::filesystem::path& recovery_key_file);
// The rest of `init`. Only a recovery waits for a ledger that is catching up.
Task<Result<>> run_open_account(Session& session, std::optional<RecoveryKit> recovered);

Result<CommandOutput> export_key(const SessionOptions& options);
Task<Result<>> run_balance(Session& session);
Task<Result<>> run_history(Session& session);
Task<Result<>> run_receipts(Session& session, std::string link);

}  // namespace larkspur::client_app
