#pragma once

#include "client/cache/catalog_follower.hpp"
#include "client/cache/pinner.hpp"

namespace larkspur::cache {

// Chooses which version of a project to show, and keeps the pins at the current one. Without a
// network, the home's catalog may know a version whose directories are not cached, which must not
// hide the pinned files of an earlier one.
class VersionSelector {
 public:
  // `network` bypasses the cache, which may have the root of a version but not its directories.
  VersionSelector(EventLoop& loop, ChunkSource& network, const CatalogFollower& follower,
                  std::shared_ptr<Pinner> pinner)
      : loop_(loop), network_(network), follower_(follower), pinner_(std::move(pinner)) {}

  // Returns `current_link`, unless neither the ledger nor its root can be reached: then the
  // version in which all its pins play. It waits for seconds at most. It calls start_advancing.
  Task<Link> select_version(Link current_link);
  // From now on, the pins follow the catalog in the background.
  void start_advancing();

 private:
  struct RootProbe {
    bool is_running = false;
    std::optional<TimePoint> end_time;
    bool is_readable = false;
  };

  Task<std::optional<Link>> find_pinned_version(Link current_link);
  Task<bool> is_root_readable(Link link);
  Task<> probe_root(Link link, RootProbe& probe);
  Task<> advance_pins();

  EventLoop& loop_;
  ChunkSource& network_;
  const CatalogFollower& follower_;
  std::shared_ptr<Pinner> pinner_;
  std::map<std::string, RootProbe> probes_;  // By the text of the link.
  Condition probe_ended_{loop_};
  TaskScope tasks_{loop_};
};

}  // namespace larkspur::cache
