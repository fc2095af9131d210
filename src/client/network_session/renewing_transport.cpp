#include "client/network_session/renewing_transport.hpp"

namespace larkspur {

Task<Result<CallResult>> RenewingTransport::call(Destination destination, MethodId method,
                                                 Message request, CallOptions options) {
  while (true) {
    const Transport* const transport = transports_.back().get();
    auto result = co_await transports_.back()->call(destination, method, request, options);
    if (result || result.error().code != ErrorCode::kPermissionDenied || !on_denial_)
      co_return result;
    if (transport == transports_.back().get()) CO_RETURN_IF_ERROR(co_await on_denial_());
    if (transport == transports_.back().get()) co_return result;
  }
}

TransportStatistics RenewingTransport::get_statistics() const {
  TransportStatistics statistics = transports_.back()->get_statistics();
  for (const auto& transport : std::span(transports_).first(transports_.size() - 1)) {
    statistics.sent_bytes += transport->get_statistics().sent_bytes;
    statistics.received_bytes += transport->get_statistics().received_bytes;
  }
  return statistics;
}

}  // namespace larkspur
