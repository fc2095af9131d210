#include "common/rpc/rpc.hpp"

namespace larkspur {
namespace {

Task<Result<Message>> refuse_method(MethodId method) {
  co_return make_error(ErrorCode::kUnsupportedVersion, "method {} is not served here", method);
}

}  // namespace

Task<Result<Message>> RpcServer::handle_request(IncomingRequest& request) {
  const auto handler = handlers_.find(request.method);
  return handler == handlers_.end() ? refuse_method(request.method) : handler->second(request);
}

}  // namespace larkspur
