#include "dht/records.hpp"

#include <algorithm>

namespace larkspur::dht {
namespace {

constexpr uint32_t kSnapshotVersion = 1;

}  // namespace

Result<RecordPtr> verify_record_of(const NetworkContext& context, std::string_view encoded,
                                   const PublicKey& key) {
  ASSIGN_OR_RETURN(RecordPtr record, context.records.verify_record(encoded));
  if (record->key == key) return record;
  return make_error(ErrorCode::kPermissionDenied, "the record of node {} is not that of key {}",
                    record->id.to_hex(), key.to_hex());
}

std::vector<RecordPtr> verify_records(
    const NetworkContext& context,
    const google::protobuf::RepeatedPtrField<std::string>& encoded_records, size_t limit) {
  std::vector<RecordPtr> records;
  for (const std::string& encoded : encoded_records) {
    if (limit-- == 0) break;
    if (auto record = context.records.verify_record(encoded)) records.push_back(*std::move(record));
  }
  return records;
}

wire::RoutingSnapshot make_snapshot(std::span<const RecordPtr> records) {
  wire::RoutingSnapshot snapshot;
  snapshot.set_version(kSnapshotVersion);
  for (const RecordPtr& record : records) snapshot.add_records(record->encoded);
  return snapshot;
}

Result<wire::RoutingSnapshot> parse_snapshot(std::string_view bytes) {
  auto snapshot = parse_message<wire::RoutingSnapshot>(bytes);
  if (!snapshot || snapshot->version() == 0) {
    return make_error(ErrorCode::kCorruptData, "the stored node records are damaged");
  }
  if (snapshot->version() > kSnapshotVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the stored node records have format version {}, but this program reads "
                      "version {}",
                      snapshot->version(), kSnapshotVersion);
  }
  return snapshot;
}

std::vector<HostPort> shuffle_bootstrap_hosts(const NetworkContext& context) {
  std::vector<HostPort> hosts = context.network.bootstrap_endpoints;
  std::ranges::shuffle(hosts, context.random);
  return hosts;
}

}  // namespace larkspur::dht
