#pragma once

#include "queue/queue_store.hpp"
#include "sdk/account.hpp"

// A verdict holds only while a name in the catalog leads to the card's files, and they
// need no chunk that is known to be damaged.
namespace larkspur {

// Updates the review of each of `jobs` that has had a verdict, there and in `store`. Returns the
// first error that has left one unchecked.
Task<Result<>> review_verdicts(Account& account, QueueStore& store, std::span<QueuedJob> jobs);

// Withdraws in `jobs` each verdict whose review precedes damage that the home knows. It needs no
// daemon and no network, and blocks.
void withdraw_outdated_verdicts(const Home& home, std::span<QueuedJob> jobs);

// Reviews the jobs that `queue list` shows, until it is cancelled.
Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store);

}  // namespace larkspur
