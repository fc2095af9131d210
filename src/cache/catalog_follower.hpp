#pragma once

#include "catalog/catalog.hpp"

namespace larkspur::cache {

// Keeps a Catalog at most seconds behind the ledger, from its first use on. While the ledger does
// not answer, the catalog is the home's copy.
class CatalogFollower {
 public:
  static constexpr Duration kPollInterval = 8s;

  CatalogFollower(Session& session, Catalog& catalog);

  bool is_synchronized() const {
    return status_ && *status_ && (*status_)->is_synchronized && (*status_)->completeness;
  }
  // Resolves "NAME[/PATH]". Only an unknown name waits for the ledger, after the first call.
  Task<Result<LinkPath>> resolve_name(std::string text);
  // Returns the link of the listed upload that has replaced `link`, or else `link`.
  Link find_current_link(const Link& link) const;

 private:
  Task<> poll_ledger();
  Task<> wait_for_poll();

  // It has no retry_duration, so that each poll is one short attempt.
  Job job_;
  Catalog& catalog_;
  std::string last_warning_;
  std::optional<Result<CatalogStatus>> status_;
  bool is_poll_requested_ = false;
  Condition poll_requested_;
  Condition poll_ended_;
  TaskScope tasks_;
};

}  // namespace larkspur::cache
