#include "apps/node/status_server.hpp"

#include <gtest/gtest.h>
#include <httplib.h>

#include <future>

#include "core/async.hpp"

namespace larkspur::node_app {
namespace {

class StatusServerTest : public testing::Test, public PageSource {
 protected:
  Task<Result<Page>> get_page(PageRequest request) override {
    if (request.path == "/stalled") {
      stalled.notify_all();
      co_await sleep_for(loop, 1h);
    }
    if (request.path != "/echo") co_return make_error(ErrorCode::kNotFound, "no such page");
    co_return Page{"text/plain", request.after};
  }

  httplib::Response send_request(const std::string& method, const std::string& path) {
    return loop.run_task(run_offloaded(loop, WorkKind::kBlockingIo, [&] {
      httplib::Request request;
      request.method = method;
      request.path = path;
      return httplib::Client(server->get_url()).send(request).value();
    }));
  }

  Task<> wait_until_stalled() { co_await stalled.wait(); }

  AsioLoop loop;
  Condition stalled{loop};
  std::unique_ptr<StatusServer> server =
      StatusServer::start(loop, HostPort{"127.0.0.1", 0}, *this).value();
};

TEST_F(StatusServerTest, ServesOnlyReads) {
  EXPECT_EQ(send_request("GET", "/echo?after=ab").body, "ab");
  EXPECT_EQ(send_request("GET", "/other").status, 404);
  EXPECT_EQ(send_request("DELETE", "/echo").status, 405);
}

TEST_F(StatusServerTest, RefusesPortOfAnotherServer) {
  const auto endpoint = HostPort::from_text(server->get_url().substr(std::strlen("http://")));
  EXPECT_FALSE(StatusServer::start(loop, endpoint.value(), *this));
}

TEST_F(StatusServerTest, StopsWhileAPageIsStalled) {
  auto response = std::async(std::launch::async, [url = server->get_url()] {
    return httplib::Client(url).Get("/stalled").value();
  });
  loop.run_task(wait_until_stalled());
  server.reset();
  EXPECT_EQ(response.get().status, 503);
}

}  // namespace
}  // namespace larkspur::node_app
