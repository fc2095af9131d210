#pragma once

#include <functional>
#include <map>

#include "common/core/check.hpp"
#include "common/protocol/node_record.hpp"
#include "common/protocol/signing.hpp"
#include "common/rpc/transport.hpp"

// Typed requests over a Transport.
namespace larkspur {

// Maps a request type to its response type and method id; specialized by LARKSPUR_DEFINE_RPC.
// Method ids: 1-19 routing, 20-39 chunks, 40-59 replication, 60-79 ledger, 80-119 administration.
template <typename Request>
struct Rpc;

#define LARKSPUR_DEFINE_RPC(name, method_id)       \
  template <>                                      \
  struct Rpc<wire::name##Request> {                \
    using Response = wire::name##Response;         \
    static constexpr MethodId kMethod = method_id; \
  }

template <typename Request>
using ResponseOf = typename Rpc<Request>::Response;

// A parsed message keeps its unknown fields. A request that its handler copies, forwards or keeps
// after the response therefore needs a lower limit than the transport's.
template <typename Request>
inline constexpr size_t kMaxRequestSize = kMaxBodySize;

template <typename Response>
struct Reply {
  Response body;
  Payload payload;
};

inline Destination get_destination(const NodeRecord& record) {
  return {record.endpoint, record.key, nullptr, !record.is_relayed(), record.route};
}

inline Destination get_relayable_destination(const RecordPtr& record) {
  Destination destination = get_destination(*record);
  if (!record->is_relayed()) destination.record = record;
  return destination;
}

namespace detail {

template <typename Response>
Task<Result<Reply<Response>>> parse_reply(Task<Result<CallResult>> call) {
  CO_ASSIGN_OR_RETURN(CallResult result, co_await call);
  CO_ASSIGN_OR_RETURN(auto body, parse_message<Response>(result.message.body));
  co_return Reply<Response>{std::move(body), std::move(result.message.payload)};
}

}  // namespace detail

// Serializes `request` before returning, so the Task does not refer to it.
template <typename Request>
Task<Result<Reply<ResponseOf<Request>>>> call_rpc(Transport& transport,
                                                  const Destination& destination,
                                                  const Request& request, CallOptions options = {},
                                                  Payload payload = {}) {
  return detail::parse_reply<ResponseOf<Request>>(
      transport.call(destination, Rpc<Request>::kMethod,
                     {request.SerializeAsString(), std::move(payload)}, options));
}

// Dispatches requests to the methods of services. Its owner passes it to Transport::set_handler,
// and resets the handler before it destroys a service.
class RpcServer final : public RequestHandler {
 public:
  // `Output` is ResponseOf<Request>, or a Reply of it to send a payload.
  template <typename Service, typename Request, typename Output>
  void add_method(Service* service,
                  Task<Result<Output>> (Service::*method)(const Request&, IncomingRequest&)) {
    const auto handler = [service, method](IncomingRequest& incoming) {
      return invoke_method(service, method, incoming);
    };
    const bool is_new = handlers_.emplace(Rpc<Request>::kMethod, handler).second;
    check_invariant(is_new, "a method id has one handler");
  }

  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  template <typename Service, typename Request, typename Output>
  static Task<Result<Message>> invoke_method(
      Service* service, Task<Result<Output>> (Service::*method)(const Request&, IncomingRequest&),
      IncomingRequest& incoming) {
    if (incoming.body.size() > kMaxRequestSize<Request>) {
      co_return make_error(ErrorCode::kProtocolError,
                           "the request body has {} bytes, the limit of method {} is {}",
                           incoming.body.size(), incoming.method, kMaxRequestSize<Request>);
    }
    CO_ASSIGN_OR_RETURN(const auto request, parse_message<Request>(incoming.body));
    CO_ASSIGN_OR_RETURN(Output output, co_await (service->*method)(request, incoming));
    if constexpr (std::same_as<Output, ResponseOf<Request>>) {
      co_return Message{output.SerializeAsString(), {}};
    } else {
      static_assert(std::same_as<Output, Reply<ResponseOf<Request>>>);
      co_return Message{output.body.SerializeAsString(), std::move(output.payload)};
    }
  }

  std::map<MethodId, std::function<Task<Result<Message>>(IncomingRequest&)>> handlers_;
};

}  // namespace larkspur
