#include "common/transport/descriptor_budget.hpp"

#include "common/platform/process.hpp"

namespace larkspur::transport {
namespace {

// For event loops, databases, the files of worker threads, and the connections to the ledger.
constexpr size_t kReservedDescriptorCount = 80;

}  // namespace

void fit_to_descriptor_limit(TransportLimits& limits) {
  platform::prepare_process();
  const size_t descriptor_limit = platform::get_descriptor_limit();
  const size_t available_count =
      descriptor_limit - std::min(kReservedDescriptorCount, descriptor_limit / 4 * 3);
  const size_t required_count =
      limits.max_outbound_connection_count + limits.max_inbound_connection_count +
      limits.max_inbound_handshake_count + limits.max_punched_connection_count;
  if (required_count <= available_count) return;
  for (size_t* count : {&limits.max_outbound_connection_count, &limits.max_inbound_connection_count,
                        &limits.max_inbound_handshake_count, &limits.max_concurrent_dial_count,
                        &limits.max_punched_connection_count}) {
    *count = (*count * available_count + required_count - 1) / required_count;
  }
}

}  // namespace larkspur::transport
