#pragma once

#include "cache/catalog_follower.hpp"
#include "cache/pinner.hpp"

namespace larkspur::cache {

// Chooses which version of a project to show. The home's catalog may know a version whose
// directories no node supplies now, which must not hide the pinned files of an earlier one.
class VersionSelector {
 public:
  // `reader` bypasses the cache, which may have the root of a version but not its directories.
  VersionSelector(ArchiveReader& reader, const CatalogFollower& follower, Pinner& pinner)
      : reader_(reader), follower_(follower), pinner_(pinner) {}

  // Returns `current_link`, or the pinned version until that is readable. Only the first call for a
  // link waits, and for seconds at most. The project's pins advance to it in the background.
  Task<Link> select_version(Link current_link);

 private:
  Task<> update_selection(Link current_link, std::optional<Link>& selection);

  ArchiveReader& reader_;
  const CatalogFollower& follower_;
  Pinner& pinner_;
  std::map<std::string, std::optional<Link>> selections_;  // By the text of the current link.
  Condition selected_{reader_.get_loop()};
  Semaphore advance_mutex_{reader_.get_loop(), 1};
  TaskScope tasks_{reader_.get_loop()};
};

}  // namespace larkspur::cache
