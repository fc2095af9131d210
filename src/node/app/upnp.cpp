#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <miniupnpc/upnperrors.h>

#include <array>

#include "common/core/scope_exit.hpp"
#include "node/app/port_mapping.hpp"

namespace larkspur::node_app {
namespace {

constexpr int kDiscoveryTimeoutMs = 2000;
constexpr unsigned char kMulticastTtl = 2;
constexpr int kMaxAttemptCount = 8;
// Results of UPNP_GetValidIGD and error codes of the WANIPConnection service.
constexpr int kConnectedGateway = 1;
constexpr int kDisconnectedGateway = 2;
constexpr int kConflictInMappingEntry = 718;
constexpr int kOnlyPermanentLeasesSupported = 725;

using AddressText = std::array<char, 64>;

struct Gateway {
  std::string control_url;
  std::string service_type;
  std::string local_address;
};

Result<Gateway> discover_gateway(const IpAddress& listen_address) {
  const bool is_specific = !listen_address.is_unspecified();
  const std::string listen_text = listen_address.to_text();
  UPNPDev* const devices =
      upnpDiscover(kDiscoveryTimeoutMs, is_specific ? listen_text.c_str() : nullptr, nullptr,
                   UPNP_LOCAL_PORT_ANY, /*ipv6=*/0, kMulticastTtl, nullptr);
  UPNPUrls urls{};
  const ScopeExit free_results([&] {
    FreeUPNPUrls(&urls);
    freeUPNPDevlist(devices);
  });
  IGDdatas description{};
  AddressText local_address{};
  const int kind =
      UPNP_GetValidIGD(devices, &urls, &description, local_address.data(), local_address.size());
  // The library also calls a gateway disconnected if its external address is private.
  if (kind != kConnectedGateway && kind != kDisconnectedGateway) {
    return make_error(ErrorCode::kUnavailable, "no router answers");
  }
  return Gateway{urls.controlURL, description.first.servicetype,
                 is_specific ? listen_text : local_address.data()};
}

// Returns the external port.
Result<uint16_t> add_mapping(const Gateway& gateway, MappingRequest request) {
  int code = 0;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    code = UPNP_AddPortMapping(gateway.control_url.c_str(), gateway.service_type.c_str(),
                               std::to_string(request.external_port).c_str(),
                               std::to_string(request.listen_endpoint.port).c_str(),
                               gateway.local_address.c_str(), "Larkspur node", "TCP", nullptr,
                               std::to_string(request.lifetime / 1s).c_str());
    if (code == UPNPCOMMAND_SUCCESS) return request.external_port;
    if (code == kOnlyPermanentLeasesSupported) {
      request.lifetime = 0s;
    } else if (code != kConflictInMappingEntry || ++request.external_port == 0) {
      break;
    }
  }
  const char* const reason = strupnperror(code);
  return make_error(ErrorCode::kUnavailable, "the router refused with error {} {}", code,
                    reason ? reason : "");
}

}  // namespace

Result<PortMapping> map_port_by_upnp(const MappingRequest& request) {
  ASSIGN_OR_RETURN(const Gateway gateway, discover_gateway(request.listen_endpoint.address));
  ASSIGN_OR_RETURN(const uint16_t external_port, add_mapping(gateway, request));
  AddressText external_address{};
  UPNP_GetExternalIPAddress(gateway.control_url.c_str(), gateway.service_type.c_str(),
                            external_address.data());
  return PortMapping{"UPnP", external_port, IpAddress::from_text(external_address.data()),
                     request.lifetime, [gateway, external_port] {
                       UPNP_DeletePortMapping(
                           gateway.control_url.c_str(), gateway.service_type.c_str(),
                           std::to_string(external_port).c_str(), "TCP", nullptr);
                     }};
}

}  // namespace larkspur::node_app
