#include <natpmp.h>

#include <thread>

#include "common/core/scope_exit.hpp"
#include "node/app/port_mapping.hpp"

namespace larkspur::node_app {
namespace {

// The library alone would repeat a request for two minutes.
constexpr Duration kResponseTimeout = 2s;
constexpr Duration kPollInterval = 10ms;

// `send_request` takes the session and returns a negative value on failure.
template <typename Send>
Result<natpmpresp_t> call_gateway(Send send_request) {
  natpmp_t session{};
  const int initialized = initnatpmp(&session, /*forcegw=*/0, /*forcedgw=*/0);
  const ScopeExit close_session([&] { closenatpmp(&session); });
  if (initialized < 0 || send_request(&session) < 0) {
    return make_error(ErrorCode::kUnavailable, "there is no route to a default gateway");
  }
  const auto deadline = std::chrono::steady_clock::now() + kResponseTimeout;
  natpmpresp_t response{};
  int code = NATPMP_TRYAGAIN;
  while (code == NATPMP_TRYAGAIN && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    code = readnatpmpresponseorretry(&session, &response);
  }
  if (code == 0) return response;
  if (code == NATPMP_TRYAGAIN || code == NATPMP_ERR_NOGATEWAYSUPPORT) {
    return make_error(ErrorCode::kUnavailable, "the router does not answer");
  }
  return make_error(ErrorCode::kUnavailable, "the router refused with error {}", code);
}

Result<natpmpresp_t> request_mapping(uint16_t listen_port, uint16_t external_port,
                                     Duration lifetime) {
  return call_gateway([&](natpmp_t* session) {
    return sendnewportmappingrequest(session, NATPMP_PROTOCOL_TCP, listen_port, external_port,
                                     lifetime / 1s);
  });
}

}  // namespace

Result<PortMapping> map_port_by_nat_pmp(const MappingRequest& request) {
  const uint16_t listen_port = request.listen_endpoint.port;
  ASSIGN_OR_RETURN(const natpmpresp_t response,
                   request_mapping(listen_port, request.external_port, request.lifetime));
  PortMapping mapping{
      .protocol_name = "NAT-PMP",
      .external_port = response.pnu.newportmapping.mappedpublicport,
      .lifetime = std::chrono::seconds(response.pnu.newportmapping.lifetime),
      .release = [listen_port] { std::ignore = request_mapping(listen_port, 0, 0s); }};
  if (const auto address = call_gateway(sendpublicaddressrequest)) {
    mapping.external_address = IpAddress::from_v4(ntohl(address->pnu.publicaddress.addr.s_addr));
  }
  return mapping;
}

}  // namespace larkspur::node_app
