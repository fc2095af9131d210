#pragma once

#include "client/archive/source.hpp"

namespace larkspur {

// Tells a card from others that are mounted on the same path. It is the same after a remount.
struct SourceIdentity {
  std::string volume_id;  // Empty if the system does not tell it.
  // In hex. It covers all paths, the files' sizes and times, and samples of their content.
  std::string fingerprint;

  bool operator==(const SourceIdentity&) const = default;
  // An empty member of `expected` matches any. No release before 0.5.0 has read a volume id on
  // Linux.
  bool matches(const SourceIdentity& expected) const {
    return (expected.volume_id.empty() || volume_id == expected.volume_id) &&
           (expected.fingerprint.empty() || fingerprint == expected.fingerprint);
  }
};

// Returns kSourceChanged if the tree at the path of `source` differs from that scan.
Task<Result<SourceIdentity>> identify_source(EventLoop& loop, const SourceSnapshot& source);
// Returns kSourceChanged unless the card at the path of `source` is unchanged and has `identity`.
// A recorded source passes, because each of its reads is checked against the card's checksums.
Task<Result<>> check_source_identity(EventLoop& loop, const SourceSnapshot& source,
                                     SourceIdentity identity);

}  // namespace larkspur
