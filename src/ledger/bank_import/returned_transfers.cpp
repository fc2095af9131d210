#include "ledger/bank_import/returned_transfers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

namespace larkspur::bank_import {
namespace {

using Keys = std::vector<std::string>;

// Fees and rates of exchange change the amount of a return by less than this factor.
constexpr Decimal kMaxAmountFactor = 2;
// Only a rate of exchange can raise it, by less than this part.
constexpr Decimal kMaxGainDivisor = 10;
constexpr Decimal kMaxAmount = std::numeric_limits<Decimal>::max();

// What a return may share with its transfer.
struct EntryKeys {
  explicit EntryKeys(const Entry& entry) {
    // Banks reuse their ids, so that of an unmarked debit identifies nothing.
    if (is_usable_id(entry.id) && (entry.amount > 0 || entry.is_reversal))
      ids.push_back("id " + entry.id);
    if (is_usable_id(entry.end_to_end_id)) ids.push_back("end-to-end " + entry.end_to_end_id);
    for (const auto& [digits, text] : entry.accounts) {
      accounts.push_back("account " + digits);
      texts.push_back("text " + text);
      for (const std::string& id : ids) account_ids.push_back(accounts.back() + " " + id);
    }
  }

  Keys ids;
  Keys account_ids;  // Each payer chooses its end-to-end ids, so two accounts can share one.
  Keys accounts;
  Keys texts;  // A payout names an account, and a deposit usually its payment code.
};

// The transfers in one direction that have no return yet.
class OpenTransfers {
 public:
  void add_transfer(Entry& entry, const EntryKeys& keys) {
    const Decimal amount = std::max(entry.amount, -entry.amount);
    for (const Keys& list : {keys.ids, keys.account_ids, keys.accounts, keys.texts, Keys{""}}) {
      for (const std::string& key : list) entries_.emplace(Key(key, amount), &entry);
    }
  }

  // Removes the latest transfer with one of `keys` and of `amounts`. Returns it, or nothing.
  std::vector<Entry*> take_latest(const Keys& keys, const std::vector<Decimal>& amounts) {
    for (const std::string& key : keys) {
      for (const Decimal amount : amounts) {
        const Key bound(key, amount);
        for (auto end = entries_.upper_bound(bound);
             end != entries_.begin() && std::prev(end)->first == bound;) {
          Entry* const entry = entries_.extract(std::prev(end)).mapped();
          if (taken_entries_.insert(entry).second) return {entry};
        }
      }
    }
    return {};
  }

  // Removes and returns all transfers with one of `keys`, and an amount in the closed range.
  std::vector<Entry*> take_all(const Keys& keys, Decimal min_amount, Decimal max_amount) {
    std::vector<Entry*> taken;
    for (const std::string& key : keys) {
      const auto first = entries_.lower_bound({key, min_amount});
      const auto last = entries_.upper_bound({key, max_amount});
      for (auto item = first; item != last; ++item) {
        if (taken_entries_.insert(item->second).second) taken.push_back(item->second);
      }
      entries_.erase(first, last);
    }
    return taken;
  }

  // Returns a transfer as take_all would, but keeps it.
  std::vector<Entry*> find_first(const Keys& keys, Decimal min_amount, Decimal max_amount) {
    for (const std::string& key : keys) {
      const auto last = entries_.upper_bound({key, max_amount});
      for (auto item = entries_.lower_bound({key, min_amount}); item != last;
           item = entries_.erase(item)) {
        if (!taken_entries_.contains(item->second)) return {item->second};
      }
    }
    return {};
  }

 private:
  using Key = std::pair<std::string, Decimal>;

  std::multimap<Key, Entry*> entries_;
  std::set<const Entry*> taken_entries_;
};

class ReturnMatcher {
 public:
  void add_credit(Entry& credit) {
    const EntryKeys keys(credit);
    std::vector<Entry*> debits =
        debits_.take_latest(keys.accounts.empty() ? keys.ids : keys.account_ids, {credit.amount});
    // An id alone may be another payer's, so its debit can still bounce.
    if (debits.empty()) debits = debits_.find_first(keys.ids, credit.amount, credit.amount);
    if (debits.empty())
      debits =
          debits_.take_latest(credit.is_reversal ? keys.accounts : keys.texts, {credit.amount});
    // These may be deposits, so the debit can still bounce.
    if (debits.empty()) debits = debits_.find_first(keys.accounts, credit.amount, credit.amount);
    if (debits.empty()) {
      debits = debits_.find_first(keys.texts, credit.amount - credit.amount / kMaxGainDivisor,
                                  credit.amount * kMaxAmountFactor);
    }
    if (credit.is_reversal) {
      credit.returns_debit = !credit.is_return_of_credit;
      credit.return_reason = "it is marked as a return";
      return;
    }
    if (debits.empty()) {
      credits_.add_transfer(credit, keys);
      ++credit_counts_[credit.amount];
      return;
    }
    credit.returns_debit = true;
    credit.return_reason =
        fmt::format("it may return the outgoing transfer in row {}", debits[0]->number);
  }

  void add_debit(Entry& debit) {
    const EntryKeys keys(debit);
    std::vector<Entry*> credits = take_credits(debit, keys);
    // A payout's bounce of the same day precedes it here, whatever else has the payout's amount.
    if (!debit.is_reversal && !has_payment_code(debit.accounts)) {
      const Decimal amount = -debit.amount;
      std::ranges::copy(credits_.take_all(keys.texts, amount / kMaxAmountFactor,
                                          amount + amount / kMaxGainDivisor),
                        std::back_inserter(credits));
    }
    for (Entry* const credit : credits)
      credit->return_reason = fmt::format("the bank may take it back in row {}", debit.number);
    if (debit.is_reversal) {
      debit.is_return_of_credit = true;
      debit.return_reason = "it is marked as a return";
    }
    // Only an exact match with a payment code shows that the debit is no payout or refund, which
    // could bounce.
    const bool is_return =
        debit.is_reversal || (has_payment_code(debit.accounts) && credits.size() == 1 &&
                              credits[0]->amount == -debit.amount);
    if (!is_return) debits_.add_transfer(debit, keys);
  }

 private:
  // Returns the credits that `debit` may take back, by the strongest evidence that matches any.
  std::vector<Entry*> take_credits(const Entry& debit, const EntryKeys& keys) {
    if (debit.has_unknown_amount) return credits_.take_all(keys.accounts, 0, kMaxAmount);
    const Decimal amount = -debit.amount;
    // The sum of several accounts' returns has no exact match.
    if (debit.accounts.size() > 1) return credits_.take_all(keys.accounts, 0, amount);
    std::vector<Decimal> amounts = debit.other_amounts;
    amounts.push_back(amount);
    const Decimal min_amount = amount / kMaxAmountFactor;
    const Decimal max_amount = amount * kMaxAmountFactor;
    std::vector<Entry*> credits = credits_.take_latest(keys.account_ids, amounts);
    if (credits.empty()) credits = credits_.take_all(keys.account_ids, min_amount, max_amount);
    if (!credits.empty()) return credits;
    // An id alone does not tell several payers apart, and excludes no credit of the named account.
    credits = credits_.take_all(keys.ids, min_amount, max_amount);
    for (const Decimal candidate : amounts) {
      std::ranges::copy(credits_.take_all(keys.ids, candidate, candidate),
                        std::back_inserter(credits));
    }
    if (credits.empty() || !debit.accounts.empty()) {
      std::ranges::copy(take_credits_without_id(debit, keys, std::move(amounts)),
                        std::back_inserter(credits));
    }
    return credits;
  }

  std::vector<Entry*> take_credits_without_id(const Entry& debit, const EntryKeys& keys,
                                              std::vector<Decimal> amounts) {
    const Decimal amount = -debit.amount;
    std::vector<Entry*> credits = credits_.take_latest(keys.accounts, amounts);
    if (!credits.empty()) return credits;
    // An unmarked debit below a credit is a refund of a part.
    if (!debit.is_reversal)
      return has_payment_code(debit.accounts) ? credits_.take_all(keys.accounts, 0, amount)
                                              : credits;
    if (!debit.accounts.empty())
      return credits_.take_all(keys.accounts, 0, amount * kMaxAmountFactor);
    // Without an account, the amount suffices where only one transfer has it.
    std::erase_if(amounts, [&](Decimal candidate) { return credit_counts_[candidate] != 1; });
    return credits_.take_latest({""}, amounts);
  }

  OpenTransfers credits_;
  OpenTransfers debits_;
  std::map<Decimal, size_t> credit_counts_;  // By amount.
};

void match_returns(std::vector<Entry>& entries, bool includes_defective_credits) {
  std::vector<Entry*> ordered(entries.size());
  std::ranges::transform(entries, ordered.begin(), [](Entry& entry) { return &entry; });
  // Files list a day in either order, so its credits come before the debits that may return them.
  std::ranges::sort(ordered, {}, [](const Entry* entry) {
    const bool may_be_pending = !entry->booking_date && !entry->defect.empty();
    return std::tuple(may_be_pending, entry->booking_date, entry->amount < 0 || entry->is_reversal,
                      entry->number);
  });
  ReturnMatcher matcher;
  for (Entry* const entry : ordered) {
    if (entry->amount > 0 && (includes_defective_credits || entry->defect.empty()))
      matcher.add_credit(*entry);
    if (entry->amount < 0) matcher.add_debit(*entry);
  }
}

}  // namespace

void hold_returned_transfers(std::vector<Entry>& entries) {
  // A pending row may be listed again as booked, so it must take no debit from a booked one.
  std::vector<Entry> all_matched = entries;
  match_returns(all_matched, /*includes_defective_credits=*/true);
  match_returns(entries, /*includes_defective_credits=*/false);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index].defect.empty()) entries[index] = std::move(all_matched[index]);
  }
}

}  // namespace larkspur::bank_import
