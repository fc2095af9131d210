#include "common/dht/records.hpp"

#include <algorithm>

namespace larkspur::dht {
namespace {

constexpr uint32_t kSnapshotVersion = 2;

class UncheckedSignatures final : public SignatureScheme {
 public:
  explicit UncheckedSignatures(const SignatureScheme& inner) : inner_(inner) {}
  KeyPair derive_key_pair(const KeySeed& seed) const override {
    return inner_.derive_key_pair(seed);
  }
  std::string sign_message(const KeyPair& key_pair, std::string_view message) const override {
    return inner_.sign_message(key_pair, message);
  }
  bool verify_signature(const PublicKey&, std::string_view, std::string_view) const override {
    return true;
  }

 private:
  const SignatureScheme& inner_;
};

Digest compute_record_checksum(const NetworkConfig& network,
                               const wire::RoutingSnapshot& snapshot) {
  Digest checksum = compute_sha256({network.id.get_view(), network.ledger_key.get_view()});
  for (const std::string& encoded : snapshot.records())
    checksum = compute_sha256({checksum.get_view(), encoded});
  return checksum;
}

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

wire::RoutingSnapshot make_snapshot(const NetworkContext& context,
                                    std::span<const RecordPtr> records) {
  std::vector<std::string_view> encoded_records(records.size());
  std::ranges::transform(records, encoded_records.begin(), &NodeRecord::encoded);
  return make_snapshot(context, encoded_records);
}

wire::RoutingSnapshot make_snapshot(const NetworkContext& context,
                                    std::span<const std::string_view> encoded_records) {
  wire::RoutingSnapshot snapshot;
  snapshot.set_version(kSnapshotVersion);
  for (const std::string_view encoded : encoded_records) snapshot.add_records(std::string(encoded));
  snapshot.set_record_checksum(compute_record_checksum(context.network, snapshot).to_bytes());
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

bool has_valid_checksum(const NetworkContext& context, const wire::RoutingSnapshot& snapshot) {
  return snapshot.record_checksum() ==
         compute_record_checksum(context.network, snapshot).get_view();
}

std::vector<RecordPtr> decode_trusted_records(const NetworkContext& context,
                                              std::span<const std::string> encoded_records) {
  const UncheckedSignatures signatures(context.signatures);
  RecordVerifier decoder({signatures, context.network}, context.get_parameters(), 1);
  std::vector<RecordPtr> records;
  for (const std::string& encoded : encoded_records) {
    if (auto record = decoder.verify_record(encoded)) records.push_back(*std::move(record));
  }
  return records;
}

std::vector<RecordPtr> decode_snapshot_records(const NetworkContext& context,
                                               const wire::RoutingSnapshot& snapshot) {
  const auto& records = snapshot.records();
  return has_valid_checksum(context, snapshot)
             ? decode_trusted_records(context, std::vector(records.begin(), records.end()))
             : verify_records(context, records, records.size());
}

std::vector<HostPort> shuffle_bootstrap_hosts(const NetworkContext& context) {
  std::vector<HostPort> hosts = context.network.bootstrap_endpoints;
  std::ranges::shuffle(hosts, context.random);
  return hosts;
}

}  // namespace larkspur::dht
