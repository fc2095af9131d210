#pragma once

#include "client/cache/home_records.hpp"
#include "client/catalog/catalog.hpp"

namespace larkspur::cache {

// Decides for all servers whether their catalog may answer. It follows the ledger from its first
// use on, and gives the last known state only while the ledger cannot be reached.
class CatalogFollower {
 public:
  static constexpr Duration kPollInterval = 8s;

  // No commit may lock `catalog`. `min_poll_interval` bounds the load on the ledger that requests
  // can cause. Each poll calls Session::renew_secrets.
  CatalogFollower(Session& session, Catalog& catalog, Duration min_poll_interval);

  // Returns once the catalog has all records that the ledger had `max_age` before the call, or the
  // ledger cannot be reached. Fails if they cannot be read, or are still being read after
  // `timeout`.
  Task<Result<>> wait_for_records(Duration max_age, Duration timeout);
  CatalogSnapshot get_snapshot() const { return catalog_.get_snapshot(); }
  bool is_ledger_unreachable() const { return is_ledger_unreachable_; }
  // Returns whether the last poll has read the ledger's whole catalog.
  bool is_synchronized() const;
  // Fails unless is_synchronized. The last known state does not show that an upload is absent.
  Result<> check_synchronized() const;

  // Resolves "NAME[/PATH]", after wait_for_records.
  Task<Result<LinkPath>> resolve_name(std::string text);
  // Returns the link of the listed upload that has replaced `link`, or else `link`.
  Link find_current_link(const Link& link) const;
  // The same for the project of `pin`. Returns nullopt if that is forgotten, and the pin's offline
  // link leads to another upload.
  std::optional<Link> find_pinned_project(const PinRecord& pin) const;

 private:
  struct Poll {
    TimePoint start_time;
    Result<> result{};
    bool has_reached_ledger = false;
  };

  void log_once(spdlog::level::level_enum level, const std::string& text);
  Task<Poll> run_poll();
  Task<> poll_ledger();

  std::string last_warning_;
  Catalog& catalog_;
  Job job_;  // It has no retry_duration, so that each poll is one short attempt.
  EventLoop& loop_;
  Duration min_poll_interval_;
  std::optional<Poll> last_poll_;
  bool is_ledger_unreachable_ = false;  // According to the running poll, or else to the last one.
  TimePoint requested_start_time_;      // A waiter needs a poll that starts no earlier.
  Condition poll_requested_;
  Condition poll_ended_;
  TaskScope tasks_;
};

}  // namespace larkspur::cache
