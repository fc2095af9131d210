#pragma once

#include "archive/link.hpp"
#include "catalog/catalog.hpp"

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

}  // namespace larkspur
