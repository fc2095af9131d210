#include "ledger/accounting/row_matching.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <queue>
#include <set>
#include <utility>

#include "common/core/hash.hpp"
#include "ledger/accounting/references.hpp"

namespace larkspur::accounting {
namespace {

using wire::RowOrigin;

// A treasurer may enter a transfer on the payer's word, before the bank ledger tables it.
constexpr int64_t kMaxBookingDelayDays = 14;
// The ledger counts days in UTC.
constexpr int64_t kMaxTimeZoneOffsetDays = 1;

uint64_t hash_reference(std::string_view reference) {
  return compute_sha256({compute_reference_key(reference)}).get_prefix();
}

bool is_dated(const RowOrigin& origin) { return !origin.unix_days().empty(); }

// Returns whether the dates are those of one booking, and no alternative readings of one cell.
bool has_certain_date(const RowOrigin& origin) {
  if (!is_dated(origin)) return false;
  const auto [first_day, last_day] = std::ranges::minmax(origin.unix_days());
  return int64_t{last_day} - first_day <= kMaxBookingDelayDays;
}

// A row without a date can be of any day.
bool are_dates_within(const RowOrigin& left, const RowOrigin& right, int64_t day_count) {
  return !is_dated(left) || !is_dated(right) ||
         std::ranges::find_first_of(left.unix_days(), right.unix_days(),
                                    [&](int64_t left_day, int64_t right_day) {
                                      return std::abs(left_day - right_day) <= day_count;
                                    }) != left.unix_days().end();
}

// For a transfer without a date of its own.
bool may_precede_entry(const RowOrigin& row, const KnownTransfer& transfer) {
  return !is_dated(row) ||
         std::ranges::min(row.unix_days()) <= transfer.entry_unix_day + kMaxBookingDelayDays;
}

// Returns the reference hash of the rows that certainly are `transfer`. Any other row of it was
// assigned by similarity, and may in truth be an equal transfer of a near date.
uint64_t hash_own_reference(const KnownTransfer& transfer) {
  std::string_view reference = transfer.reference;
  for (const std::string& row_hash : transfer.row_hashes) {
    const std::string suffix = make_reference_suffix(row_hash);
    if (reference.ends_with(suffix)) reference.remove_suffix(suffix.size());
  }
  return hash_reference(reference);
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

// For two rows of one source, with different references, where the file of `request` lacks
// `earlier`. If it should list that, the bank may have changed its id and its date.
bool may_be_same_row(const RowOrigin& row, const wire::DepositRequest& request,
                     const RowOrigin& earlier) {
  if (!is_dated(row) || !is_dated(earlier))
    return request.may_change_reference() || (is_dated(row) && earlier.may_repeat_reference());
  const bool is_in_period = std::ranges::any_of(earlier.unix_days(), [&](int32_t day) {
    return day >= request.first_listed_unix_day() && day <= request.last_listed_unix_day();
  });
  if (is_in_period) return are_dates_within(row, earlier, kMaxDateDifferenceDays);
  return (request.may_change_reference() || earlier.may_repeat_reference()) &&
         are_dates_within(row, earlier, 0);
}

// For a row with a reference of `transfer`. A standing order can have one reference for ever, so
// the dates must agree too.
bool confirms_reference(const RowOrigin& row, const KnownTransfer& transfer) {
  if (!is_dated(row) || (row.may_repeat_reference() && !transfer.row_hashes.empty())) return false;
  if (std::ranges::none_of(transfer.origins, is_dated)) {
    return std::ranges::all_of(row.unix_days(), [&](int64_t day) {
      return day <= transfer.entry_unix_day + kMaxTimeZoneOffsetDays;
    });
  }
  return std::ranges::any_of(transfer.origins, [&](const RowOrigin& earlier) {
    // 01/02 and 02/01 may mean the same two days, but one source means different ones.
    if (earlier.source() == row.source() && earlier.unix_days_size() == row.unix_days_size()) {
      return earlier.unix_days(0) == row.unix_days(0);
    }
    return has_certain_date(row) && has_certain_date(earlier) && are_dates_within(row, earlier, 0);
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
      own_reference_hashes_.push_back(hash_own_reference(transfers[index]));
      // A certain date comes first, for get_booking_day.
      const auto is_own = std::bind_front(&RowMatcher::is_own_origin, this, index);
      if (!std::ranges::partition(transfers[index].origins, is_own).empty()) {
        assigned_indexes_.insert(index);
      }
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
  bool is_own_origin(size_t transfer_index, const RowOrigin& origin) const {
    return origin.reference_hash() == own_reference_hashes_[transfer_index];
  }

  void claim_transfer(size_t row_index, size_t transfer_index) {
    matches_[row_index] = {wire::DEPOSIT_STATUS_RECORDED, {transfer_index}};
    is_claimed_[transfer_index] = true;
    if (is_own_origin(transfer_index, origins_[row_index])) return;
    transfers_[transfer_index].origins.push_back(origins_[row_index]);
    assigned_indexes_.insert(transfer_index);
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
    std::vector<size_t> similar_indexes = find_similar_transfers(row_index);
    const bool is_indirect = similar_indexes.empty();
    if (is_indirect) similar_indexes = find_augmenting_path(origins_[row_index]);
    const wire::DepositStatus decision = rows_[row_index].decided_status();
    if (decision == wire::DEPOSIT_STATUS_RECORDED && !similar_indexes.empty()) {
      claim_transfer(row_index, is_indirect ? similar_indexes.back() : similar_indexes.front());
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
      own_reference_hashes_.push_back(origins_[row_index].reference_hash());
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

  // Looks for a transfer that may be `row`, but is assigned to another row of its source, which may
  // in turn be another transfer, and so on up to a free one. Returns the first and the last of
  // these transfers, or nothing.
  std::vector<size_t> find_augmenting_path(const RowOrigin& row) const {
    if (assigned_indexes_.empty()) return {};
    std::vector<size_t> free_indexes;
    for (size_t index = 0; index < transfers_.size(); ++index) {
      if (is_free(index, row.source())) free_indexes.push_back(index);
    }
    if (free_indexes.empty()) return {};
    std::vector<size_t> unvisited(assigned_indexes_.begin(), assigned_indexes_.end());
    std::ranges::sort(unvisited, {}, [&](size_t index) {
      return std::pair(compute_date_distance(row, transfers_[index]), index);
    });
    // Each has a displaced row, and the first transfer of its path.
    std::queue<std::pair<const RowOrigin*, std::optional<size_t>>> paths;
    for (paths.emplace(&row, std::nullopt); !paths.empty(); paths.pop()) {
      const auto [origin, first_index] = paths.front();
      for (const size_t index : free_indexes) {
        if (may_be_transfer(*origin, index)) return {first_index.value_or(index), index};
      }
      for (const size_t index : std::exchange(unvisited, {})) {
        if (!may_be_transfer(*origin, index)) {
          unvisited.push_back(index);
          continue;
        }
        for (const RowOrigin& assigned : transfers_[index].origins) {
          if (assigned.source() == row.source() && !is_own_origin(index, assigned)) {
            paths.emplace(&assigned, first_index.value_or(index));
          }
        }
      }
    }
    return {};
  }

  // The date of an assigned row excludes no other date.
  bool may_be_transfer(const RowOrigin& row, size_t transfer_index) const {
    const KnownTransfer& transfer = transfers_[transfer_index];
    const auto has_own_date = [&](const RowOrigin& origin) {
      return is_dated(origin) && is_own_origin(transfer_index, origin);
    };
    return may_have_same_date(row, transfer) ||
           (std::ranges::none_of(transfer.origins, has_own_date) &&
            may_precede_entry(row, transfer));
  }

  bool is_claimable(size_t transfer_index) const {
    const KnownTransfer& transfer = transfers_[transfer_index];
    // A treasurer reverses a manual deposit so that its row can replace it.
    return !is_claimed_[transfer_index] && !(transfer.is_reversed && transfer.row_hashes.empty());
  }

  bool is_free(size_t transfer_index, uint64_t source) const {
    return is_claimable(transfer_index) &&
           std::ranges::count(transfers_[transfer_index].origins, source, &RowOrigin::source) == 0;
  }

  bool is_candidate(size_t row_index, size_t transfer_index) const {
    if (!is_claimable(transfer_index)) return false;
    const RowOrigin& row = origins_[row_index];
    if (is_free(transfer_index, row.source())) return may_be_transfer(row, transfer_index);
    return std::ranges::any_of(transfers_[transfer_index].origins, [&](const RowOrigin& earlier) {
      return earlier.source() == row.source() && may_be_same_row(row, rows_[row_index], earlier);
    });
  }

  std::span<const wire::DepositRequest> rows_;
  std::vector<KnownTransfer>& transfers_;
  int64_t unix_day_;
  std::vector<RowOrigin> origins_;              // By row.
  std::vector<RowMatch> matches_;               // By row.
  std::vector<bool> is_claimed_;                // By transfer.
  std::vector<uint64_t> own_reference_hashes_;  // By transfer.
  std::set<size_t> assigned_indexes_;  // Of the transfers with an origin that is not their own.
  std::map<std::string, size_t> by_row_hash_;
  std::multimap<uint64_t, size_t> by_reference_;
};

}  // namespace

std::optional<int64_t> KnownTransfer::get_booking_day() const {
  const auto found = std::ranges::find_if(origins, is_dated);
  return found == origins.end() ? std::nullopt : std::optional<int64_t>(found->unix_days(0));
}

std::string make_reference_suffix(const std::string& row_hash) {
  constexpr size_t kDigitCount = 12;
  return "-" + row_hash.substr(row_hash.find(':') + 1, kDigitCount);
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
  if (std::ranges::none_of(transfer.origins, is_dated)) return may_precede_entry(row, transfer);
  return std::ranges::any_of(transfer.origins, [&](const RowOrigin& earlier) {
    return is_dated(earlier) && are_dates_within(row, earlier, kMaxDateDifferenceDays);
  });
}

std::vector<RowMatch> match_rows(std::span<const wire::DepositRequest> rows,
                                 std::vector<KnownTransfer>& transfers, int64_t unix_day) {
  return RowMatcher(rows, transfers, unix_day).match_all_rows();
}

}  // namespace larkspur::accounting
