#include "ledger/bank_import/import.hpp"

namespace larkspur::bank_import {
namespace {

// Each deposit costs several statements under the write lock, for which payments wait.
constexpr size_t kBatchSize = 100;
constexpr size_t kMaxBatchSize = 500;

struct BatchEntry {
  size_t row_index = 0;
  const wire::DepositRequest* request = nullptr;
  bool is_group_split = false;  // An earlier batch has rows of its account and amount.
};
using Batch = std::vector<BatchEntry>;

std::vector<BatchEntry> list_requests(std::span<const BankRow> rows) {
  std::vector<BatchEntry> entries;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].deposit) entries.emplace_back(index, &*rows[index].deposit);
    for (const wire::DepositRequest& request : rows[index].refused_returns)
      entries.emplace_back(index, &request);
  }
  return entries;
}

// The ledger compares the rows of one account and amount with each other, so they share a batch.
// Where more than kMaxBatchSize are split, it can hold more of them back, but never credit more.
std::vector<Batch> split_into_batches(std::span<const BankRow> rows) {
  std::map<std::pair<std::string, int64_t>, size_t> group_indexes;
  std::vector<Batch> groups;
  for (BatchEntry& entry : list_requests(rows)) {
    NamedAccounts accounts;
    find_accounts(entry.request->account(), accounts);
    const auto [group, is_new] = group_indexes.try_emplace(
        {accounts.empty() ? "" : accounts.begin()->first, entry.request->amount()});
    const bool is_full = !is_new && groups[group->second].size() == kMaxBatchSize;
    entry.is_group_split = is_full || (!is_new && groups[group->second].back().is_group_split);
    if (is_new || is_full) {
      group->second = groups.size();
      groups.emplace_back();
    }
    groups[group->second].push_back(entry);
  }
  std::vector<Batch> batches;
  for (const Batch& group : groups) {
    if (batches.empty() || batches.back().size() + group.size() > kBatchSize) {
      batches.emplace_back();
    }
    std::ranges::copy(group, std::back_inserter(batches.back()));
  }
  return batches;
}

Result<std::vector<wire::DepositOutcome>> send_rows(std::span<const BankRow> rows,
                                                    const ImportOptions& options,
                                                    const LedgerCall& call_ledger) {
  std::vector<wire::DepositOutcome> outcomes(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!rows[index].deposit) {
      outcomes[index].set_error_message(rows[index].deposit.error().message);
    }
  }
  for (const Batch& batch : split_into_batches(rows)) {
    wire::ImportDepositsRequest request;
    request.set_is_dry_run(options.is_dry_run);
    for (const auto& [index, row_request, is_group_split] : batch) {
      wire::DepositRequest& deposit = *request.add_deposits() = *row_request;
      deposit.set_is_repeated(options.is_repeated);
      if (deposit.is_refused()) continue;
      if (options.recorded_rows.numbers.contains(rows[index].number)) {
        // The ledger cannot see which deposits the rows of the earlier batch have matched.
        if (!is_group_split) deposit.set_decided_status(wire::DEPOSIT_STATUS_RECORDED);
      } else if (options.new_rows.numbers.contains(rows[index].number)) {
        deposit.set_decided_status(wire::DEPOSIT_STATUS_NEW);
      }
    }
    ASSIGN_OR_RETURN(const auto response, call_ledger(request));
    for (int index = 0; index < std::ssize(batch); ++index) {
      const size_t row_index = batch[index].row_index;
      if (rows[row_index].deposit) outcomes[row_index] = response.outcomes().at(index);
    }
  }
  return outcomes;
}

Result<> validate_decisions(std::span<const BankRow> rows, const ImportOptions& options) {
  if (options.new_rows.has_all && options.recorded_rows.has_all) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only one of --new-rows and --recorded-rows can be 'all'");
  }
  std::set<size_t> undecided_numbers;
  for (const BankRow& row : rows) undecided_numbers.insert(row.number);
  for (const RowSelection* selection : {&options.new_rows, &options.recorded_rows}) {
    for (const size_t number : selection->numbers) {
      if (undecided_numbers.erase(number) == 1) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "row {} is no incoming transfer of this file, or is in both --new-rows "
                        "and --recorded-rows",
                        number);
    }
  }
  return {};
}

std::vector<BankRow> hold_future_rows(std::span<const BankRow> rows, Date today) {
  std::vector<BankRow> result(rows.begin(), rows.end());
  for (BankRow& row : result) {
    if (!row.deposit || row.booking_date <= today) continue;
    if (!row.deposit->return_reason().empty())
      row.refused_returns = {mark_refused(*row.deposit, /*may_be_pending=*/true)};
    row.deposit =
        make_error(ErrorCode::kCorruptData,
                   "it is dated after today, {}, so it is pending; import a later file or, if its "
                   "date can be read in another order, save the profile with --date-order",
                   format_date(today));
  }
  return result;
}

}  // namespace

Result<std::vector<wire::DepositOutcome>> import_rows(std::span<const BankRow> file_rows,
                                                      const ImportOptions& options,
                                                      const LedgerCall& call_ledger) {
  const std::vector<BankRow> rows = hold_future_rows(file_rows, options.today);
  RETURN_IF_ERROR(validate_decisions(rows, options));
  ASSIGN_OR_RETURN(const auto probe, call_ledger({}));
  if (!probe.holds_returns()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the running ledger is of an earlier release, and could credit a transfer "
                      "twice, or a returned one; restart it with this release");
  }
  ImportOptions resolved = options;
  if (options.new_rows.has_all || options.recorded_rows.has_all) {
    resolved.is_dry_run = true;
    ASSIGN_OR_RETURN(const auto preview, send_rows(rows, resolved, call_ledger));
    resolved.is_dry_run = options.is_dry_run;
    RowSelection& selection = options.new_rows.has_all ? resolved.new_rows : resolved.recorded_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!preview[index].similar_reference().empty()) selection.numbers.insert(rows[index].number);
    }
  }
  return send_rows(rows, resolved, call_ledger);
}

}  // namespace larkspur::bank_import
