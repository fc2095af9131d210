#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/dht/record_index.hpp"
#include "common/dht/revocation_list.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur::dht {

// The records that a client has learned. Decoding 30,000 of them takes as long as three round
// trips, so an imported record stays encoded until its id range is used.
class RecordCache {
 public:
  // `revocations` outlives this object.
  RecordCache(NetworkContext context, const RevocationList& revocations, size_t capacity)
      : context_(context), revocations_(revocations), capacity_(std::max<size_t>(capacity, 1)) {}

  // The index has the ranges that were loaded, and a uniform sample of the others.
  const RecordIndex& get_index() const { return index_; }
  const RecordIndex& load_range(AddressRange id_range);
  // Returns null unless the node is cached.
  RecordPtr find_record(const NodeId& id);
  // A record that `is_current` came from its own node, and replaces one with any sequence.
  void store_record(RecordPtr record, bool is_current);
  void erase_record(const NodeId& id);

  // These are the methods of GroupFinder.
  std::string export_cache() const;
  Result<> import_cache(std::string_view exported);

 private:
  void insert_record(RecordPtr record, bool is_current);

  NetworkContext context_;
  const RevocationList& revocations_;
  size_t capacity_;
  RecordIndex index_;
  // Consecutive encoded records, by the id prefix of the sampled record that follows them.
  std::map<uint64_t, std::vector<std::string>> runs_;
  size_t encoded_count_ = 0;
};

}  // namespace larkspur::dht
