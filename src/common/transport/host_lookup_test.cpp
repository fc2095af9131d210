#include "common/transport/host_lookup.hpp"

#include <gtest/gtest.h>

#include <latch>

#include "common/core/async.hpp"
#include "common/transport/asio_loop.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::transport {
namespace {

class HostResolverTest : public testing::Test {
 protected:
  // Returns the number of the lookup whose answer the resolver gives after `delay`, or 0.
  int resolve_after(Duration delay) {
    loop.run_for(delay);
    const auto endpoints = loop.run_task(resolver.resolve_host({"ledger.test", 1}));
    return endpoints ? endpoints->front().address.bytes.back() : 0;
  }

  VirtualLoop loop;
  bool is_server_down = false;
  uint32_t lookup_count = 0;
  HostResolver resolver{loop, nullptr, [this](const HostPort&) -> Result<std::vector<Endpoint>> {
                          if (is_server_down)
                            return make_error(ErrorCode::kConnectionFailed, "no name server");
                          return std::vector<Endpoint>{{IpAddress::from_v4(++lookup_count), 1}};
                        }};
};

TEST_F(HostResolverTest, RenewsAnAnswerWithoutDelayingTheCaller) {
  EXPECT_EQ(resolve_after(0s), 1);
  EXPECT_EQ(resolve_after(1s), 1);
  EXPECT_EQ(lookup_count, 1);
  EXPECT_EQ(resolve_after(HostResolver::kRefreshAge), 1);
  EXPECT_EQ(resolve_after(1s), 2);
  EXPECT_EQ(resolve_after(HostResolver::kMaxAge), 3);
}

TEST_F(HostResolverTest, KeepsAnAnswerButNoFailure) {
  is_server_down = true;
  EXPECT_EQ(resolve_after(0s), 0);
  is_server_down = false;
  EXPECT_EQ(resolve_after(0s), 1);
  is_server_down = true;
  EXPECT_EQ(resolve_after(1h), 1);
}

TEST(HostResolver, BlockedLookupsDoNotDelayDiskWork) {
  std::latch answer(1);
  AsioLoop loop;
  HostResolver resolver(loop, nullptr, [&](const HostPort&) -> Result<std::vector<Endpoint>> {
    answer.wait();
    return make_error(ErrorCode::kConnectionFailed, "no name server");
  });
  std::vector<Task<Result<std::vector<Endpoint>>>> lookups;
  for (uint16_t port = 1; port <= 16; ++port) {
    lookups.push_back(run_with_timeout(loop, 10ms, resolver.resolve_host({"node.test", port})));
  }
  loop.run_task(gather(loop, std::move(lookups)));
  EXPECT_TRUE(loop.run_task(run_with_timeout(
      loop, 30s, run_offloaded(loop, WorkKind::kBlockingIo, [] { return Result<>(); }))));
  answer.count_down();
}

}  // namespace
}  // namespace larkspur::transport
