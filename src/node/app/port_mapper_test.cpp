#include "node/app/port_mapper.hpp"

#include <gmock/gmock.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::node_app {
namespace {

using testing::HasSubstr;

const NetworkParameters kPublicNetwork;
const NetworkParameters kTestNetwork{.failure_domain = FailureDomain::kNode};

class PortMapperTest : public testing::Test {
 protected:
  PortMapperTest() {
    mapper.emplace(loop, Endpoint{{}, 7400}, true,
                   PortMapperHooks{[this] { return is_unreachable; },
                                   [this](uint16_t port) { is_unreachable = port != open_port; },
                                   [this](const MappingRequest& request) {
                                     requested_ports.push_back(request.external_port);
                                     return response;
                                   }});
  }

  VirtualLoop loop;
  bool is_unreachable = true;
  bool is_released = false;
  uint16_t open_port = 7500;
  std::vector<uint16_t> requested_ports;
  Result<PortMapping> response =
      PortMapping{"UPnP", 7500, {}, 10min, [this] { is_released = true; }};
  std::optional<PortMapper> mapper;
};

TEST_F(PortMapperTest, SendsNothingWhileTheNodeIsReachable) {
  is_unreachable = false;
  loop.run_for(1h);
  EXPECT_THAT(requested_ports, testing::IsEmpty());
}

TEST_F(PortMapperTest, RenewsTheAssignedPortAtHalfItsLifetimeAndReleasesIt) {
  loop.run_for(11min);
  EXPECT_THAT(requested_ports, testing::ElementsAre(7400, 7500, 7500));
  EXPECT_FALSE(is_released);
  mapper.reset();
  EXPECT_TRUE(is_released);
}

TEST_F(PortMapperTest, MapsAgainWhenTheRouterLosesTheMapping) {
  loop.run_for(1min);
  is_unreachable = true;
  loop.run_for(2s);
  EXPECT_FALSE(is_unreachable);
}

TEST_F(PortMapperTest, RetriesUntilTheRouterAnswers) {
  const auto success = std::exchange(response, make_error(ErrorCode::kUnavailable, "failed"));
  loop.run_for(1h);
  EXPECT_LT(requested_ports.size(), 12);
  response = success;
  loop.run_for(11min);
  EXPECT_FALSE(is_unreachable);
}

TEST_F(PortMapperTest, AdvertisesTheListeningPortOnceALostMappingFailsItsCheck) {
  loop.run_for(1min);
  response = make_error(ErrorCode::kUnavailable, "failed");
  loop.run_for(1h);
  EXPECT_FALSE(is_unreachable);
  open_port = 7400;
  is_unreachable = true;
  loop.run_for(2s);
  EXPECT_FALSE(is_unreachable);
}

TEST_F(PortMapperTest, ReleasesAMappingThatOneOfAnotherPortReplaces) {
  loop.run_for(1min);
  response = PortMapping{"UPnP", 7501, {}, 10min, [] {}};
  loop.run_for(5min);
  EXPECT_TRUE(is_released);
}

TEST_F(PortMapperTest, ReportsCarrierGradeNat) {
  response->external_address = IpAddress::from_text("100.70.1.2");
  loop.run_for(1s);
  EXPECT_THAT(mapper->get_description(), HasSubstr("100.70.1.2 is private"));
}

TEST(PortMappingPolicyTest, AutoAppliesOnlyToPublicNodeThatCanBeBehindNat) {
  const auto is_enabled = [](const NodeConfig& config, const NetworkParameters& network,
                             std::string_view address) {
    return is_port_mapping_enabled(config, network, {*IpAddress::from_text(address), 7400});
  };
  EXPECT_TRUE(is_enabled({}, kPublicNetwork, "0.0.0.0"));
  EXPECT_TRUE(is_enabled({}, kPublicNetwork, "192.168.1.2"));
  EXPECT_FALSE(is_enabled({}, kPublicNetwork, "127.3.2.1"));
  EXPECT_FALSE(is_enabled({}, kPublicNetwork, "::1"));
  EXPECT_FALSE(is_enabled({}, kTestNetwork, "0.0.0.0"));
  EXPECT_FALSE(is_enabled({.advertise = HostPort{"node.example", 1}}, kPublicNetwork, "0.0.0.0"));
  EXPECT_FALSE(is_enabled({.port_mapping = PortMappingMode::kOff}, kPublicNetwork, "0.0.0.0"));
  EXPECT_TRUE(is_enabled({.port_mapping = PortMappingMode::kOn}, kTestNetwork, "0.0.0.0"));
}

}  // namespace
}  // namespace larkspur::node_app
