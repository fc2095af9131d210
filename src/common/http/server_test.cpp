#include "common/http/server.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>

#include "common/core/async.hpp"
#include "common/core/bytes.hpp"
#include "common/core/scope_exit.hpp"
#include "common/http/client.hpp"

namespace larkspur::http {
namespace {

using boost::asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test, public Handler {
 protected:
  void SetUp() override { tasks.spawn(server->run_accept_loop()); }

  Task<Result<>> handle_request(Connection& connection, Request request) override {
    if (request.path == "/stalled") {
      const ScopeExit report_cancellation([this] { cancelled.set_result({}); });
      started.set_result({});
      co_await sleep_for(loop, 1h);
    }
    co_return co_await connection.write_response(
        {}, request.body.value_or("") + "<" + request.query + ">");
  }

  Task<Result<>> send_refusal(Connection& connection, Error error) override {
    return connection.write_response({.status = get_error_status(error.code)}, error.message);
  }

  // Needs no turn of the loop, because the kernel accepts the connection and buffers `bytes`.
  tcp::iostream send_bytes(const std::string& bytes) const {
    tcp::iostream stream;
    stream.connect("127.0.0.1", std::to_string(server->get_endpoint().port));
    stream << bytes;
    return stream;
  }

  std::string read_to_end(tcp::iostream stream) {
    return loop.run_task(run_offloaded(loop, WorkKind::kBlockingIo, [&] {
      return std::string(std::istreambuf_iterator<char>(stream), {});
    }));
  }

  Result<std::string> fetch_path(const std::string& path) {
    const std::string url = "http://" + server->get_endpoint().to_text() + path;
    return loop.run_task(
        run_offloaded(loop, WorkKind::kBlockingIo, [&] { return fetch_url(url, 20s); }));
  }

  AsioLoop loop;
  SharedResult<void> started{loop};
  SharedResult<void> cancelled{loop};
  std::unique_ptr<Server> server =
      Server::create(loop, *this, {.endpoint = {"127.0.0.1", 0}, .max_connection_count = 2})
          .value();
  TaskScope tasks{loop};
};

TEST_F(HttpServerTest, AnswersARequestThatIsFollowedByAHalfClose) {
  tcp::iostream stream = send_bytes("GET /?a HTTP/1.1\r\nHost: localhost\r\n\r\n");
  stream.socket().shutdown(tcp::socket::shutdown_send);
  EXPECT_THAT(read_to_end(std::move(stream)), EndsWith("<a>"));
}

TEST_F(HttpServerTest, RefusesAnUnknownHostAndAnOversizedHeader) {
  EXPECT_THAT(read_to_end(send_bytes("GET / HTTP/1.0\r\nHost: rebound.example\r\n\r\n")),
              StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(read_to_end(send_bytes("GET / HTTP/1.0\r\nA: " + std::string(40 * kKiB, 'a'))),
              StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, SkipsSmallBodiesAndNeverTakesABodyForARequest) {
  const std::string responses = read_to_end(
      send_bytes("PROPFIND /?a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\nxml"
                 "PROPFIND /?b HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
                 "3\r\nxml\r\n0\r\n\r\n"
                 "PUT /?c HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99999999999\r\n\r\n"
                 "GET /?d HTTP/1.1\r\nHost: localhost\r\n\r\n"));
  EXPECT_THAT(responses, AllOf(HasSubstr("<a>"), HasSubstr("<b>"), EndsWith("<c>")));
}

TEST_F(HttpServerTest, ANewConnectionReplacesTheLongestStalledOne) {
  tcp::iostream first = send_bytes("GET");
  tcp::iostream second = send_bytes("GET");
  EXPECT_EQ(fetch_path("/?c"), "<c>");
  EXPECT_EQ(read_to_end(std::move(first)), "");
  second << " /?b HTTP/1.0\r\n\r\n";
  EXPECT_THAT(read_to_end(std::move(second)), EndsWith("<b>"));
}

TEST_F(HttpServerTest, AResetCancelsTheHandler) {
  tcp::iostream stream = send_bytes("GET /stalled HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(loop.run_task(started.wait_for_result()));
  stream.socket().set_option(tcp::socket::linger(true, 0));
  stream.socket().close();
  EXPECT_TRUE(loop.run_task(run_with_timeout(loop, 20s, cancelled.wait_for_result())));
}

TEST_F(HttpServerTest, AnErrorEventWithoutAnErrorDoesNotCancelTheHandler) {
  tcp::iostream stream = send_bytes("GET /?a HTTP/1.0\r\n");
  stream.socket().set_option(tcp::no_delay(true));
  ASSERT_EQ(send(stream.socket().native_handle(), "!", 1, MSG_OOB), 1);
  EXPECT_FALSE(loop.run_task(run_with_timeout(loop, 200ms, started.wait_for_result())));
  stream << "\r\n";
  EXPECT_THAT(read_to_end(std::move(stream)), EndsWith("<a>"));
}

TEST_F(HttpServerTest, ANewConnectionReplacesOneThatItsPeerHasClosed) {
  for (int count = 0; count < 2; ++count) send_bytes("GET /stalled HTTP/1.0\r\n\r\n");
  EXPECT_EQ(fetch_path("/?c"), "<c>");
}

TEST_F(HttpServerTest, ASilentHandlerEndsAfterItsPeerHasClosed) {
  tasks.cancel_all();
  server = Server::create(loop, *this, {.endpoint = {"127.0.0.1", 0}, .abandonment_timeout = 1s})
               .value();
  SetUp();
  send_bytes("GET /stalled HTTP/1.0\r\n\r\n");
  EXPECT_TRUE(loop.run_task(run_with_timeout(loop, 20s, cancelled.wait_for_result())));
}

TEST_F(HttpServerTest, AsksForTheBodyOfAClientThatExpectsIt) {
  tcp::iostream stream = send_bytes(
      "PROPFIND /?a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\nConnection: close\r\n"
      "Expect: 100-continue\r\n\r\n");
  ASSERT_EQ(
      loop.run_task(run_offloaded(loop, WorkKind::kBlockingIo, [&] { return stream.peek(); })),
      'H');
  stream << "xml";
  EXPECT_THAT(read_to_end(std::move(stream)),
              AllOf(StartsWith("HTTP/1.1 100"), EndsWith("xml<a>")));
}

TEST_F(HttpServerTest, RefusesThePortOfAnotherServer) {
  EXPECT_FALSE(Server::create(loop, *this, {.endpoint = server->get_endpoint()}));
}

}  // namespace
}  // namespace larkspur::http
