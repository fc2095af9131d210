#pragma once

#include "client/archive/link.hpp"
#include "client/catalog/catalog.hpp"
#include "client/verify/damaged_chunks.hpp"

namespace larkspur {

class Account;

// Where the result of a verification without a source is stored.
struct VerdictTarget {
  Job* job = nullptr;  // Of the account of `catalog`.
  Catalog* catalog = nullptr;
  std::optional<int64_t> revision;  // See synchronize_for_verification.
  std::unique_ptr<Job> owned_job{};
};

// A link works under any account, so this selects the account of the home that lists `link`: its
// own, or a team's. By default it is `account`, to which `job` belongs.
Task<VerdictTarget> find_verdict_target(Account& account, Job& job, Link link);

// Follows a verification that has stored the damaged `chunks` for the account of `catalog`. If that
// does not list `link`, such as a shared one, each account of the home gets and publishes them.
Task<> distribute_unlisted_damage(Account& account, Job& job, const Catalog* catalog, Link link,
                                  AddressPrefixes chunks);

}  // namespace larkspur
