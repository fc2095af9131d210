#pragma once

#include "queue/queue_store.hpp"
#include "sdk/account.hpp"

// A verdict holds only while a name in the catalog leads to the card's files, and no
// verification has found them damaged.
namespace larkspur {

// Updates the review of each of `jobs` that has had a verdict, there and in `store`. Returns the
// first error that has left one unchecked.
Task<Result<>> review_verdicts(Account& account, QueueStore& store, std::span<QueuedJob> jobs);

// Reviews the jobs that `queue list` shows, until it is cancelled.
Task<> run_verdict_reviews(EventLoop& loop, Account& account, QueueStore& store);

// Returns the time of the account's latest verdict "damaged", or 0. A job that has just been
// verified supersedes those, which needs no comparison of two computers' clocks.
Task<Result<int64_t>> find_latest_damage_time(Job& job, const CatalogIndex& index);

}  // namespace larkspur
