// The known answers of tools/create_format_vectors.py. It runs in the root of the repository.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "client/archive/erasure_code.hpp"
#include "common/core/file.hpp"
#include "common/protocol/placement.hpp"
#include "common/protocol/sanctions.hpp"

namespace larkspur {
namespace {

nlohmann::json read_vectors(const std::string& name, const std::string& release = "0.2.0") {
  const std::string path = "tests/fixtures/" + release + "-vectors.json";
  return nlohmann::json::parse(read_file(path, kMiB).value()).at(name);
}

template <typename Id>
Id decode_id(const nlohmann::json& text) {
  return Id::from_hex(text.get<std::string>()).value();
}

Endpoint make_endpoint(const std::string& address, uint16_t port) {
  return {IpAddress::from_text(address).value(), port};
}

TEST(FormatVectors, Parity) {
  ParityAccumulator parity;
  for (size_t index = 0; index < kStripeDataCount; ++index) {
    std::string chunk;
    for (size_t offset = 0; offset <= index % 100; ++offset)
      chunk += static_cast<char>(index * offset + index + offset);
    parity.add_chunks(index, std::array{Payload::copy_from(chunk)});
  }
  std::vector<std::string> rows(kStripeParityCount);
  for (size_t row = 0; row < rows.size(); ++row) rows[row] = encode_hex(parity.get_parity(row));
  EXPECT_EQ(rows, read_vectors("parity").at("rows").get<std::vector<std::string>>());
}

void check_rankings(const nlohmann::json& networks) {
  ASSERT_FALSE(networks.empty());
  for (const nlohmann::json& network : networks) {
    std::vector<RecordPtr> records;
    for (const nlohmann::json& node : network.at("nodes")) {
      NodeRecord record{.id = decode_id<NodeId>(node.at("id")),
                        .slot_count = network.at("slot_count")};
      record.endpoint = make_endpoint(node.at("address"), 7400);
      const std::string high_mask = decode_hex(node.value("high_active_mask", "")).value();
      record.set_bands({.active_mask = BandMask::decode(node.at("active_mask"), high_mask).value(),
                        .parent_mask = node.at("parent_mask").get<uint64_t>(),
                        .section_depth = network.at("section_depth")});
      records.push_back(std::make_shared<NodeRecord>(record));
    }
    for (const nlohmann::json& ranking : network.at("rankings")) {
      std::vector<RecordPtr> expected;
      for (const size_t index : ranking.at("node_indexes")) expected.push_back(records.at(index));
      EXPECT_EQ(rank_nodes(records, ranking.at("target"), expected.size(), FailureDomain::kSubnet),
                expected)
          << ranking;
    }
  }
}

TEST(FormatVectors, Ranking) { check_rankings(read_vectors("ranking")); }

TEST(FormatVectors, RankingWith256Bands) { check_rankings(read_vectors("ranking", "0.4.0")); }

TEST(FormatVectors, RelayedRecordAndSuspension) {
  const nlohmann::json vectors = read_vectors("statements");
  const auto read_bytes = [&](const char* name) {
    return decode_hex(vectors.at(name).get<std::string>()).value();
  };
  NetworkConfig network;
  network.id = decode_id<NetworkId>(vectors.at("network_id"));
  network.ledger_key = decode_id<PublicKey>(vectors.at("ledger_key"));
  const StatementCodec codec(get_ed25519_scheme(), network);

  const RecordPtr record =
      RecordVerifier(codec, network.parameters, 1).verify_record(read_bytes("record")).value();
  const RelayAddress relay{make_endpoint("2001:db8::1", 7401),
                           PublicKey::from_bytes(std::string(32, 'r')).value()};
  const NodeAnnouncement expected{.endpoint = make_endpoint("192.0.2.1", 7400),
                                  .state = NodeState::kActive,
                                  .active_mask = 0x0f,
                                  .syncing_mask = 0xf0,
                                  .sequence = 7,
                                  .parent_mask = 0xff00,
                                  .section_depth = 1,
                                  .route = {.relays = {relay}, .has_address_pool = true}};
  EXPECT_EQ(static_cast<const NodeAnnouncement&>(*record), expected);
  EXPECT_EQ(record->id, decode_id<NodeId>(vectors.at("node_id")));

  const auto envelope = parse_message<wire::Signed>(read_bytes("suspension")).value();
  SanctionList sanctions;
  EXPECT_TRUE(sanctions.apply(codec.verify_from_ledger<wire::Revocation>(envelope).value()));
  EXPECT_THAT(sanctions.list_suspended(0), testing::ElementsAre(record->id));
}

}  // namespace
}  // namespace larkspur
