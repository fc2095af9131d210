#pragma once

#include "client/account_api/account.hpp"
#include "common/core/json.hpp"
#include "common/rpc/wallet_rpc.hpp"

// Transfers and statements of an account or a team.
namespace larkspur {

// `destination` is an account or a payment code. A repeated `reference` transfers nothing.
Task<Result<wire::TransferFundsResponse>> transfer_funds(Job& job, std::string destination,
                                                         Amount amount, std::string reference);

enum class StatementGrouping { kUpload, kProject, kMember };

struct StatementOptions {
  // Each may be empty. The period includes both dates. `grouping` is "project" or "member".
  static Result<StatementOptions> from_text(std::string_view since, std::string_view until,
                                            std::string_view grouping);

  int64_t since_unix_time_s = 0;
  std::optional<int64_t> until_unix_time_s{};  // Exclusive.
  StatementGrouping grouping = StatementGrouping::kUpload;
};

// The fields that do not apply, or that a grouping has merged, are empty.
struct StatementRow {
  int64_t unix_time_s = 0;  // Of its first journal entry in the period.
  std::string kind;
  Amount amount;  // Negative for a debit.
  uint64_t chunk_count = 0;
  std::string member;
  std::string other_account;
  std::string reference;
  std::string project{};
  std::string directory{};  // In the project.
  std::string name{};
};

struct AccountStatement {
  Amount get_total() const;
  Json to_json() const;
  std::string to_csv(const Currency& currency) const;

  std::vector<StatementRow> rows;  // The oldest first.
  // Absent for a team's member who is no owner, and so gets only their own rows.
  std::optional<Amount> closing_balance;
};

Task<Result<AccountStatement>> fetch_statement(Account& account, Job& job,
                                               StatementOptions options);

}  // namespace larkspur
