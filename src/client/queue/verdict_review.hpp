#pragma once

#include "client/account_api/account.hpp"
#include "client/queue/queue_store.hpp"

// A verdict holds only while a name in the catalog leads to the card's files, and they
// need no chunk that is known to be damaged.
namespace larkspur {

// Updates the review of each of `jobs` that has had a verdict, there and in `store`. Returns the
// first error that has left one unchecked.
Task<Result<>> review_verdicts(Account& account, QueueStore& store, std::span<QueuedJob> jobs);

// With kLedger, the home's copy of the catalog is used only if the ledger does not answer.
enum class CatalogSource { kHome, kLedger };

// Withdraws in `jobs` each verdict whose review precedes a removal of its files or any damage, or
// that cannot be checked for those. It needs the nodes only after such an event, and
// withdraws what it has not read from them within one timeout. Only a refusal by the ledger changes
// `store`, for each job of that account: the home's catalog shows the other causes again.
Task<> withdraw_outdated_verdicts(Account& account, QueueStore& store, CatalogSource source,
                                  std::span<QueuedJob> jobs);
void withdraw_unchecked_verdict(QueuedJob& job, const Error& reason);

// Withdraws the verdict of `job` unless it still holds, and reviews it only if that is needed.
Task<> confirm_verdict(Account& account, QueueStore& store, QueuedJob& job);

// Reviews the jobs that `queue list` shows, until it is cancelled.
Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store);

}  // namespace larkspur
