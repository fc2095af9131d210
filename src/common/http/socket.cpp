#include "common/http/socket.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include "common/core/condition.hpp"
#include "common/platform/socket_options.hpp"

namespace larkspur::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Urgent data raises the event of an error for as long as it is unread.
constexpr Duration kFalseEventDelay = 100ms;

Endpoint to_endpoint(const tcp::endpoint& endpoint) {
  const asio::ip::address address = endpoint.address();
  return {address.is_v4() ? IpAddress::from_v4(address.to_v4().to_uint())
                          : IpAddress{address.to_v6().to_bytes()},
          endpoint.port()};
}

template <typename AsioSocket>
Task<> wait_for_event(EventLoop& loop, AsioSocket& socket, tcp::socket::wait_type event) {
  // The handler outlives a cancelled Task.
  const auto is_ready = std::make_shared<Condition>(loop);
  socket.async_wait(event, [is_ready](const error_code&) { is_ready->notify_all(); });
  co_await is_ready->wait();
}

// Repeats the non-blocking `operation` after each `event` until it would not block.
template <typename AsioSocket, typename Operation,
          typename T = std::invoke_result_t<Operation, error_code&>>
Task<Result<T>> run_when_ready(EventLoop& loop, AsioSocket& socket, tcp::socket::wait_type event,
                               Operation operation) {
  while (true) {
    error_code error;
    T value = operation(error);
    if (!error) co_return value;
    if (error != asio::error::would_block) {
      co_return make_error(ErrorCode::kConnectionFailed, "{}", error.message());
    }
    co_await wait_for_event(loop, socket, event);
  }
}

class TcpSocket final : public Socket {
 public:
  TcpSocket(EventLoop& loop, tcp::socket socket) : loop_(loop), socket_(std::move(socket)) {
    // These fail only if the peer has already reset the connection.
    error_code ignored;
    std::ignore = socket_.non_blocking(true, ignored);
    std::ignore = socket_.set_option(tcp::no_delay(true), ignored);
  }

  Task<Result<size_t>> receive_some(std::span<char> buffer) override {
    return run_when_ready(loop_, socket_, tcp::socket::wait_read, [=, this](error_code& error) {
      return socket_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
    });
  }

  Task<Result<size_t>> send_some(std::string_view bytes) override {
    return run_when_ready(loop_, socket_, tcp::socket::wait_write, [=, this](error_code& error) {
      return socket_.write_some(asio::buffer(bytes.data(), bytes.size()), error);
    });
  }

  void shut_down_sending() override {
    error_code ignored;
    std::ignore = socket_.shutdown(tcp::socket::shutdown_send, ignored);
  }

  // An event is only a hint: Asio can deliver one of a closed socket to the next that is opened.
  Task<> wait_for_reset() override {
    while (true) {
      co_await wait_for_event(loop_, socket_, tcp::socket::wait_error);
      if (!platform::take_socket_error(get_descriptor())) co_return;
      co_await sleep_for(loop_, kFalseEventDelay);
    }
  }

  std::pair<Endpoint, Endpoint> get_endpoints() const override {
    error_code ignored;
    return {to_endpoint(socket_.remote_endpoint(ignored)),
            to_endpoint(socket_.local_endpoint(ignored))};
  }

  bool has_peer_closed() override { return platform::has_peer_closed(get_descriptor()); }

 private:
  platform::Socket get_descriptor() { return socket_.native_handle(); }

  EventLoop& loop_;
  tcp::socket socket_;
};

class TcpListener final : public Listener {
 public:
  // Throws boost::system::system_error.
  TcpListener(AsioLoop& loop, const tcp::endpoint& endpoint)
      : loop_(loop), acceptor_(loop.get_io_context(), endpoint.protocol()) {
    platform::configure_listening_socket(acceptor_.native_handle());
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    acceptor_.non_blocking(true);
  }

  HostPort get_endpoint() const override {
    const tcp::endpoint endpoint = acceptor_.local_endpoint();
    return {endpoint.address().to_string(), endpoint.port()};
  }

  Task<Result<std::unique_ptr<Socket>>> accept_socket() override {
    const auto accept = [this](error_code& error) { return acceptor_.accept(error); };
    CO_ASSIGN_OR_RETURN(auto socket,
                        co_await run_when_ready(loop_, acceptor_, tcp::socket::wait_read, accept));
    co_return std::make_unique<TcpSocket>(loop_, std::move(socket));
  }

 private:
  EventLoop& loop_;
  tcp::acceptor acceptor_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(AsioLoop& loop, const HostPort& endpoint) {
  try {
    const auto addresses =
        tcp::resolver(loop.get_io_context())
            .resolve(endpoint.host, std::to_string(endpoint.port), tcp::resolver::numeric_service);
    return std::make_unique<TcpListener>(loop, addresses.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", endpoint.to_text(),
                      error.code().message());
  }
}

}  // namespace larkspur::http
