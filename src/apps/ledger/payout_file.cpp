#include "apps/ledger/payout_file.hpp"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "apps/cli/options.hpp"
#include "ledger/accounting/text.hpp"
#include "protocol/types.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr std::string_view kHeader = "account,amount,reference,payout_number,payout_total";

// No field can contain a separator, a quote or a space.
std::vector<std::string> split_fields(std::string line) {
  std::erase_if(line, boost::is_any_of("\" \t"));
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(",;"));
  return fields;
}

Result<> add_row(PayoutFile& file, const std::vector<std::string>& fields) {
  if (fields.size() != split_fields(std::string(kHeader)).size()) {
    return make_error(ErrorCode::kCorruptData, "it has {} fields", fields.size());
  }
  ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(fields[0]));
  ASSIGN_OR_RETURN(const int64_t amount, parse_decimal(fields[1]));
  RETURN_IF_ERROR(accounting::validate_payout_reference(fields[2]));
  ASSIGN_OR_RETURN(const int64_t number, parse_decimal(fields[3]));
  ASSIGN_OR_RETURN(const int64_t total_amount, parse_decimal(fields[4]));
  wire::Payout payout;
  payout.set_reference(fields[2]);
  payout.set_number(number);
  payout.set_total_amount(total_amount);
  if (!file.items.empty() && payout.SerializeAsString() != file.payout.SerializeAsString()) {
    return make_error(ErrorCode::kCorruptData, "it belongs to another payout than the first row");
  }
  file.payout = payout;
  wire::PayoutItem& item = file.items.emplace_back();
  item.set_account(account.to_text());
  item.set_amount(amount);
  return {};
}

}  // namespace

Result<PayoutFile> PayoutFile::from_csv(std::string_view text) {
  std::vector<std::string> lines;
  boost::split(lines, std::string(trim_text(text)), boost::is_any_of("\r\n"),
               boost::token_compress_on);
  if (split_fields(lines.front()) != split_fields(std::string(kHeader))) {
    return make_error(ErrorCode::kCorruptData, "the first line is not {} in UTF-8", kHeader);
  }
  PayoutFile file;
  __int128 sum = 0;
  for (size_t index = 1; index < lines.size(); ++index) {
    const std::vector<std::string> fields = split_fields(lines[index]);
    if (std::ranges::all_of(fields, &std::string::empty)) continue;
    if (const auto result = add_row(file, fields); !result) {
      return make_error(ErrorCode::kCorruptData, "row {}: {}", index, result.error().message);
    }
    sum += file.items.back().amount();
  }
  if (sum == file.payout.total_amount()) return file;
  return make_error(ErrorCode::kCorruptData, "the amounts add up to {}, but payout_total is {}",
                    sum, file.payout.total_amount());
}

std::string PayoutFile::to_csv() const {
  std::string text = fmt::format("{}\n", kHeader);
  for (const wire::PayoutItem& item : items) {
    text += fmt::format("{},{},{},{},{}\n", item.account(), item.amount(), payout.reference(),
                        payout.number(), payout.total_amount());
  }
  return text;
}

}  // namespace larkspur::ledger_app
