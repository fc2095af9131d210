#pragma once

#include <optional>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/transport/asio_loop.hpp"

namespace larkspur::transport {

enum class PortState { kOpen, kRefused, kNoRoute, kSilent };

struct PortProbe {
  PortState state = PortState::kSilent;
  std::string response{};  // The bytes that arrived first.
};

// Opens one plain TCP connection, to learn why a call has failed. Sends `request` and waits for an
// answer, unless `request` is empty.
Task<PortProbe> probe_port(AsioLoop& loop, Endpoint endpoint,
                           std::optional<IpAddress> source_address, Duration timeout,
                           std::string request = "");

}  // namespace larkspur::transport
