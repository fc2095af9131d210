#pragma once

#include <span>
#include <vector>

#include "common/core/random.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/routing_rpc.hpp"

// Operations on node records that several parts of routing share.
namespace larkspur::dht {

inline std::vector<RecordPtr> copy_records(std::span<const RecordPtr> records) {
  return {records.begin(), records.end()};
}

inline int decode_depth(uint32_t field) {
  return static_cast<int>(std::min<uint32_t>(field, kMaxSectionDepth));
}

// Identifies one version of one node's record.
inline uint64_t compute_fingerprint(const NodeRecord& record) {
  return record.id.get_prefix() + record.sequence;
}

// Returns the record, or an error unless it is valid and belongs to `key`.
Result<RecordPtr> verify_record_of(const NetworkContext& context, std::string_view encoded,
                                   const PublicKey& key);

// Returns the valid ones among the first `limit` of `encoded_records`.
std::vector<RecordPtr> verify_records(
    const NetworkContext& context,
    const google::protobuf::RepeatedPtrField<std::string>& encoded_records, size_t limit);

// Both return a snapshot of the current version.
wire::RoutingSnapshot make_snapshot(const NetworkContext& context,
                                    std::span<const RecordPtr> records);
wire::RoutingSnapshot make_snapshot(const NetworkContext& context,
                                    std::span<const std::string_view> encoded_records);
// Fails with kCorruptData or kUnsupportedVersion.
Result<wire::RoutingSnapshot> parse_snapshot(std::string_view bytes);
// The records were verified before they were stored, and whoever can forge the file can replace the
// network file too, so a matching checksum stands in for their signatures.
bool has_valid_checksum(const NetworkContext& context, const wire::RoutingSnapshot& snapshot);
// Returns the well-formed ones of records that such a checksum covers.
std::vector<RecordPtr> decode_trusted_records(const NetworkContext& context,
                                              std::span<const std::string> encoded_records);
// Returns the valid records.
std::vector<RecordPtr> decode_snapshot_records(const NetworkContext& context,
                                               const wire::RoutingSnapshot& snapshot);

// Returns the network file's bootstrap hosts in random order, which spreads the load over them.
std::vector<HostPort> shuffle_bootstrap_hosts(const NetworkContext& context);

}  // namespace larkspur::dht
