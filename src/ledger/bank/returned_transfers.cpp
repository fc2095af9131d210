#include "ledger/bank/returned_transfers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace larkspur::bank {
namespace {

// Fees and rates of exchange change the amount of a return by less than this factor.
constexpr Decimal kMaxAmountFactor = 2;

// Returns what a return may share with its transfer, the most specific first.
std::vector<std::string> list_keys(const Entry& entry) {
  std::vector<std::string> keys;
  if (is_usable_id(entry.id)) keys.push_back("id " + entry.id);
  if (is_usable_id(entry.end_to_end_id)) keys.push_back("end-to-end " + entry.end_to_end_id);
  for (const auto& [digits, account] : entry.accounts) keys.push_back("account " + digits);
  return keys;
}

// The transfers in one direction that have no return yet.
class OpenTransfers {
 public:
  void add_transfer(Entry& entry, const std::vector<std::string>& keys) {
    for (const std::string& key : keys)
      entries_.emplace(std::pair(key, entry.amount < 0 ? -entry.amount : entry.amount), &entry);
  }

  // Removes the latest transfer with `key` and `amount`. Returns null if there is none.
  Entry* take_latest(const std::string& key, Decimal amount) {
    const Key bound(key, amount);
    for (auto end = entries_.upper_bound(bound);
         end != entries_.begin() && std::prev(end)->first == bound;) {
      Entry* const entry = entries_.extract(std::prev(end)).mapped();
      if (taken_entries_.insert(entry).second) return entry;
    }
    return nullptr;
  }

  // Removes all transfers with `key` and at most `max_amount`.
  std::vector<Entry*> take_all(const std::string& key, Decimal max_amount) {
    const auto first = entries_.lower_bound({key, 0});
    const auto last = entries_.upper_bound({key, max_amount});
    std::vector<Entry*> taken;
    for (auto item = first; item != last; ++item) {
      if (taken_entries_.insert(item->second).second) taken.push_back(item->second);
    }
    entries_.erase(first, last);
    return taken;
  }

 private:
  using Key = std::pair<std::string, Decimal>;

  std::multimap<Key, Entry*> entries_;
  std::set<const Entry*> taken_entries_;
};

class ReturnMatcher {
 public:
  void add_credit(Entry& credit) {
    if (!credit.defect.empty()) return;
    std::vector<std::string> keys = list_keys(credit);
    for (const std::string& key : keys) {
      const Entry* const debit = debits_.take_latest(key, credit.amount);
      if (debit == nullptr) continue;
      if (credit.is_reversal) return;
      credit.defect = fmt::format(
          "it may return the outgoing transfer in row {}; if it is a deposit, enter it by hand",
          debit->number);
      return;
    }
    if (credit.is_reversal) return;
    keys.emplace_back();
    credits_.add_transfer(credit, keys);
    ++credit_counts_[credit.amount];
  }

  void add_debit(Entry& debit) {
    std::vector<std::string> account_keys;
    for (const auto& [digits, account] : debit.accounts)
      account_keys.push_back("account " + digits);
    // A payout also names an account, but no payment code. Banks reuse ids.
    if (debit.is_reversal || has_payment_code(debit.accounts)) {
      if (hold_credits(debit, debit.is_reversal ? list_keys(debit) : account_keys)) return;
    }
    if (!debit.is_reversal) debits_.add_transfer(debit, account_keys);
  }

 private:
  // Returns whether `debit` has the exact amount of a credit.
  bool hold_credits(const Entry& debit, std::vector<std::string> keys) {
    const Decimal amount = debit.original_amount.value_or(-debit.amount);
    // Without an account, the amount suffices where only one transfer has it.
    if (debit.accounts.empty() && credit_counts_[amount] == 1) keys.emplace_back();
    // A sum of several accounts' returns has no exact match.
    if (debit.accounts.size() <= 1) {
      for (const Decimal candidate : {amount, -debit.amount}) {
        for (const std::string& key : keys) {
          Entry* const credit = credits_.take_latest(key, candidate);
          if (credit == nullptr) continue;
          credit->defect = fmt::format("the bank takes it back in row {}", debit.number);
          return true;
        }
      }
    }
    std::erase(keys, "");
    // An unmarked debit below a credit is a refund of a part.
    const Decimal max_amount = -debit.amount * (debit.is_reversal ? kMaxAmountFactor : 1);
    for (const std::string& key : keys) {
      for (Entry* const credit : credits_.take_all(key, max_amount)) {
        credit->defect =
            fmt::format("the bank may take it back in row {}, with a fee; if not, enter it by hand",
                        debit.number);
      }
    }
    return false;
  }

  OpenTransfers credits_;
  OpenTransfers debits_;
  std::map<Decimal, size_t> credit_counts_;  // By amount.
};

}  // namespace

void hold_returned_transfers(std::vector<Entry>& entries) {
  std::vector<Entry*> ordered(entries.size());
  std::ranges::transform(entries, ordered.begin(), [](Entry& entry) { return &entry; });
  // Files list a day in either order, so its credits come before the debits that may return them.
  std::ranges::sort(ordered, {}, [](const Entry* entry) {
    return std::tuple(entry->dates.empty() ? Date() : entry->dates[0],
                      entry->amount < 0 || entry->is_reversal, entry->number);
  });
  ReturnMatcher matcher;
  for (Entry* const entry : ordered) {
    if (entry->amount > 0) matcher.add_credit(*entry);
    if (entry->amount < 0) matcher.add_debit(*entry);
  }
}

}  // namespace larkspur::bank
