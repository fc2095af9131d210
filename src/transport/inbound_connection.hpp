#pragma once

#include <map>

#include "transport/connection.hpp"
#include "transport/request_budget.hpp"

namespace larkspur::transport {

// An accepted connection, and the requests that it serves.
class InboundConnection final : public Connection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns whether `connection` now counts toward the connection limit. Until it does, its
    // requests are refused, and it is closed at the handshake timeout.
    virtual bool admit_connection(InboundConnection& connection) = 0;
    virtual void remove_connection(InboundConnection& connection) = 0;
    virtual RequestHandler* get_handler() const = 0;
    virtual RequestBudget& get_budget() = 0;
  };

  InboundConnection(ConnectionContext& context, Owner& owner, const Endpoint& peer_endpoint);
  ~InboundConnection() override;

  // Takes ownership of `descriptor`.
  void start(int descriptor);
  // Cancels the handlers and drops the unsent responses. The callers get kBusy.
  void cancel_requests();
  bool is_idle() const { return requests_.empty(); }

 private:
  class Request;

  Result<> on_established() override;
  Result<> on_frame(const Frame& frame) override;
  void on_message_sent(StreamId stream_id) override { remove_request(stream_id); }
  void on_closed(const Error& error) override;

  bool try_admit();
  Result<> begin_request(const RequestFrame& head);
  void remove_request(StreamId stream_id);
  void schedule_check();
  // Enforces the minimum transfer rate and the idle timeout.
  Result<> check_progress();

  Owner& owner_;
  bool is_admitted_ = false;
  Counters counters_at_check_;
  // The handshake timeout, and later the periodic check.
  Timer timer_;
  std::map<StreamId, std::unique_ptr<Request>> requests_;
};

}  // namespace larkspur::transport
