#pragma once

#include "client/home/home.hpp"
#include "common/core/time.hpp"
#include "common/rpc/ledger_rpc.hpp"

// How an Account and its home come to exist.
namespace larkspur {

// Whether an Account uses the secret and the state of the home, or only a network file.
enum class Access { kReader, kAccount };

struct AccountOptions {
  std::filesystem::path home{};          // See Home::locate.
  std::filesystem::path network_file{};  // If not empty, it is used in place of the home's.
  // No single attempt takes longer. It should be the shortest JobOptions::retry_duration.
  std::optional<Duration> retry_duration{};
  std::string team{};  // If not empty, the Account is that of this team; see find_team.
};

// Creates the home, or recovers it. An empty `recovery_key_file` keeps or generates the secret.
// Returns the secrets of that file, for Account::complete_setup. Blocks.
Result<std::optional<RecoveryKit>> initialize_home(const AccountOptions& options,
                                                   const std::filesystem::path& recovery_key_file);

// Fails if `options` name a team.
Result<> check_own_account(const AccountOptions& options);

// Returns kAccount if the home has a secret and `upload` is no link, so that it may be a name.
Access choose_access(const AccountOptions& options, std::string_view upload);

struct SetupOutcome {
  std::optional<wire::OpenAccountResponse> state;  // Absent unless the ledger has answered.
  std::optional<size_t> upload_count;              // Absent if uploads may be missing.
  Result<> result;
};

}  // namespace larkspur
