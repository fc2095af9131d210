#pragma once

#include <map>
#include <vector>

#include "common/dht/revocation_list.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::dht {

// The reader's side of the directory of sources; see source_coverage.hpp.
class SourceFinder {
 public:
  // `revocations` outlives this object.
  SourceFinder(NetworkContext context, const RevocationList& revocations)
      : context_(context), revocations_(revocations) {}

  // Returns the union of what `directories` list for `address`. Once one has listed a source, it
  // waits only briefly for the others. Fails if none answers.
  Task<Result<std::vector<RecordPtr>>> list_sources(std::vector<RecordPtr> directories,
                                                    ChunkAddress address);

 private:
  struct Search;

  Task<> ask_directory(RecordPtr directory, Search& search);

  NetworkContext context_;
  const RevocationList& revocations_;
  // Each section's last result, which the next responses need not repeat.
  std::map<AddressRange, std::vector<RecordPtr>> known_records_;
};

}  // namespace larkspur::dht
