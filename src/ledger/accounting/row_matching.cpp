#include "ledger/accounting/row_matching.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "core/hash.hpp"
#include "ledger/accounting/references.hpp"

namespace larkspur::accounting {
namespace {

using wire::RowOrigin;

// Formats differ in which date they give: of the order, the booking or the value. This is less than
// the period of a weekly standing order.
constexpr int64_t kMaxDateDifferenceDays = 6;
// A treasurer may enter a transfer on the payer's word, before the bank books it.
constexpr int64_t kMaxBookingDelayDays = 14;
// The ledger counts days in UTC.
constexpr int64_t kMaxTimeZoneOffsetDays = 1;

uint64_t hash_reference(std::string_view reference) {
  return compute_sha256({compute_reference_key(reference)}).get_prefix();
}

bool is_dated(const RowOrigin& origin) { return !origin.unix_days().empty(); }

// A row without a date can be of any day.
bool are_dates_within(const RowOrigin& left, const RowOrigin& right, int64_t day_count) {
  return !is_dated(left) || !is_dated(right) ||
         std::ranges::find_first_of(left.unix_days(), right.unix_days(),
                                    [&](int64_t left_day, int64_t right_day) {
                                      return std::abs(left_day - right_day) <= day_count;
                                    }) != left.unix_days().end();
}

// Orders transfers by how well they fit the row's date. Of those without a date, one that was
// entered before it comes last.
std::pair<bool, int64_t> compute_date_distance(const RowOrigin& row,
                                               const KnownTransfer& transfer) {
  if (!is_dated(row)) return {false, -transfer.entry_unix_day};
  const auto booking_day = transfer.get_booking_day();
  const int64_t difference = booking_day.value_or(transfer.entry_unix_day) - row.unix_days(0);
  return {!booking_day && difference < 0, std::abs(difference)};
}

// For two rows of one source, with different references.
bool may_be_same_row(const RowOrigin& row, bool may_change_reference, const RowOrigin& earlier) {
  return (may_change_reference || (is_dated(row) && earlier.may_repeat_reference())) &&
         are_dates_within(row, earlier, 0);
}

// For a row with a reference of `transfer`. A standing order can have one reference for ever, so
// the dates must agree too.
bool confirms_reference(const RowOrigin& row, const KnownTransfer& transfer) {
  if (transfer.row_hashes.empty()) return true;
  if (row.may_repeat_reference()) return false;
  if (std::ranges::none_of(transfer.origins, is_dated)) {
    return std::ranges::all_of(row.unix_days(), [&](int64_t day) {
      return day <= transfer.entry_unix_day + kMaxTimeZoneOffsetDays;
    });
  }
  return std::ranges::any_of(transfer.origins, [&](const RowOrigin& earlier) {
    // 01/02 and 02/01 may mean the same two days, but one source means different ones.
    if (earlier.source() == row.source() && earlier.unix_days_size() == row.unix_days_size()) {
      return is_dated(row) && earlier.unix_days(0) == row.unix_days(0);
    }
    return is_dated(earlier) && are_dates_within(row, earlier, 0);
  });
}

// Two rows of one file are two transfers, so a transfer that one row has claimed is no candidate
// for another, unless they share its reference.
class RowMatcher {
 public:
  RowMatcher(std::span<const wire::DepositRequest> rows, std::vector<KnownTransfer>& transfers,
             int64_t unix_day)
      : rows_(rows),
        transfers_(transfers),
        unix_day_(unix_day),
        matches_(rows.size()),
        is_claimed_(transfers.size()) {
    std::ranges::transform(rows, std::back_inserter(origins_), make_row_origin);
    for (size_t index = 0; index < transfers.size(); ++index) {
      for (const std::string& hash : transfers[index].row_hashes) by_row_hash_[hash] = index;
      by_reference_.emplace(hash_reference(transfers[index].reference), index);
      for (const RowOrigin& origin : transfers[index].origins) {
        by_reference_.emplace(origin.reference_hash(), index);
      }
    }
  }

  // Applies each kind of evidence to all rows before a weaker one, so their order does not matter.
  std::vector<RowMatch> match_all_rows() {
    for (const auto match_row :
         {&RowMatcher::match_by_hash, &RowMatcher::match_by_reference,
          &RowMatcher::match_decided_row_by_date, &RowMatcher::match_by_similarity}) {
      for (size_t index = 0; index < rows_.size(); ++index) {
        if (matches_[index].transfer_indexes.empty()) (this->*match_row)(index);
      }
    }
    return matches_;
  }

 private:
  void claim_transfer(size_t row_index, size_t transfer_index) {
    matches_[row_index] = {wire::DEPOSIT_STATUS_RECORDED, {transfer_index}};
    is_claimed_[transfer_index] = true;
  }

  void match_by_hash(size_t row_index) {
    const auto found = by_row_hash_.find(rows_[row_index].alternative_reference());
    if (found != by_row_hash_.end()) claim_transfer(row_index, found->second);
  }

  void match_by_reference(size_t row_index) {
    const RowOrigin& row = origins_[row_index];
    const auto [first, last] = by_reference_.equal_range(row.reference_hash());
    const auto found = std::find_if(first, last, [&](const auto& item) {
      return !is_claimed_[item.second] && confirms_reference(row, transfers_[item.second]);
    });
    if (found != last) claim_transfer(row_index, found->second);
  }

  void match_decided_row_by_date(size_t row_index) {
    if (rows_[row_index].decided_status() != wire::DEPOSIT_STATUS_RECORDED) return;
    const auto has_same_date = [&](const RowOrigin& earlier) {
      return is_dated(earlier) && are_dates_within(origins_[row_index], earlier, 0);
    };
    for (size_t index = 0; index < transfers_.size(); ++index) {
      if (is_candidate(row_index, index) &&
          std::ranges::any_of(transfers_[index].origins, has_same_date)) {
        claim_transfer(row_index, index);
        return;
      }
    }
  }

  void match_by_similarity(size_t row_index) {
    const std::vector<size_t> similar_indexes = find_similar_transfers(row_index);
    const wire::DepositStatus decision = rows_[row_index].decided_status();
    if (decision == wire::DEPOSIT_STATUS_RECORDED && !similar_indexes.empty()) {
      claim_transfer(row_index, similar_indexes[0]);
    } else if (decision == wire::DEPOSIT_STATUS_RECORDED ||
               (!similar_indexes.empty() && decision != wire::DEPOSIT_STATUS_NEW)) {
      matches_[row_index] = {wire::DEPOSIT_STATUS_REFUSED, similar_indexes};
    } else {
      matches_[row_index] = {wire::DEPOSIT_STATUS_NEW, {transfers_.size()}};
      by_reference_.emplace(origins_[row_index].reference_hash(), transfers_.size());
      transfers_.push_back({.reference = rows_[row_index].reference(),
                            .entry_unix_day = unix_day_,
                            .row_hashes = {rows_[row_index].alternative_reference()},
                            .origins = {origins_[row_index]}});
      is_claimed_.push_back(true);
    }
  }

  std::vector<size_t> find_similar_transfers(size_t row_index) const {
    const RowOrigin& row = origins_[row_index];
    std::set<size_t> indexes;
    const auto [first, last] = by_reference_.equal_range(row.reference_hash());
    std::for_each(first, last, [&](const auto& item) { indexes.insert(item.second); });
    for (size_t index = 0; index < transfers_.size(); ++index) {
      if (is_candidate(row_index, index)) indexes.insert(index);
    }
    std::vector<size_t> ordered(indexes.begin(), indexes.end());
    std::ranges::sort(ordered, {}, [&](size_t index) {
      return std::tuple(is_claimed_[index], compute_date_distance(row, transfers_[index]), index);
    });
    return ordered;
  }

  bool is_candidate(size_t row_index, size_t transfer_index) const {
    const KnownTransfer& transfer = transfers_[transfer_index];
    // A treasurer reverses a manual deposit so that its row can replace it.
    if (is_claimed_[transfer_index] || (transfer.is_reversed && transfer.row_hashes.empty())) {
      return false;
    }
    const RowOrigin& row = origins_[row_index];
    bool has_same_source = false;
    for (const RowOrigin& earlier : transfer.origins) {
      if (earlier.source() != row.source()) continue;
      if (may_be_same_row(row, rows_[row_index].may_change_reference(), earlier)) return true;
      has_same_source = true;
    }
    return !has_same_source && may_have_same_date(row, transfer);
  }

  std::span<const wire::DepositRequest> rows_;
  std::vector<KnownTransfer>& transfers_;
  int64_t unix_day_;
  std::vector<RowOrigin> origins_;  // By row.
  std::vector<RowMatch> matches_;   // By row.
  std::vector<bool> is_claimed_;    // By transfer.
  std::map<std::string, size_t> by_row_hash_;
  std::multimap<uint64_t, size_t> by_reference_;
};

}  // namespace

std::optional<int64_t> KnownTransfer::get_booking_day() const {
  const auto found = std::ranges::find_if(origins, is_dated);
  return found == origins.end() ? std::nullopt : std::optional<int64_t>(found->unix_days(0));
}

RowOrigin make_row_origin(const wire::DepositRequest& row) {
  RowOrigin origin;
  origin.set_source(row.source());
  origin.set_reference_hash(hash_reference(row.reference()));
  origin.set_may_repeat_reference(row.may_repeat_reference());
  *origin.mutable_unix_days() = row.unix_days();
  return origin;
}

bool may_have_same_date(const RowOrigin& row, const KnownTransfer& transfer) {
  if (!is_dated(row)) return true;
  if (std::ranges::none_of(transfer.origins, is_dated)) {
    return std::ranges::min(row.unix_days()) <= transfer.entry_unix_day + kMaxBookingDelayDays;
  }
  return std::ranges::any_of(transfer.origins, [&](const RowOrigin& earlier) {
    return is_dated(earlier) && are_dates_within(row, earlier, kMaxDateDifferenceDays);
  });
}

std::vector<RowMatch> match_rows(std::span<const wire::DepositRequest> rows,
                                 std::vector<KnownTransfer>& transfers, int64_t unix_day) {
  return RowMatcher(rows, transfers, unix_day).match_all_rows();
}

}  // namespace larkspur::accounting
