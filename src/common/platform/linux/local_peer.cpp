#include "common/platform/local_peer.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

namespace larkspur::platform {

// See sock_diag(7). For mapped addresses the kernel also finds an IPv4 socket.
bool is_own_connection(const TcpEndpoint& peer, const TcpEndpoint& server) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = AF_INET6;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(peer.port);
  id.idiag_dport = htons(server.port);
  std::memcpy(id.idiag_src, peer.address.data(), peer.address.size());
  std::memcpy(id.idiag_dst, server.address.data(), server.address.size());
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  const int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (descriptor < 0) return false;
  // The kernel has queued its answer when `send` returns.
  const bool has_answer =
      send(descriptor, &request, sizeof(request), 0) == sizeof(request) &&
      recv(descriptor, &response, sizeof(response), MSG_DONTWAIT) == sizeof(response);
  close(descriptor);
  // Without such a connection it finds a listener on that port, whose remote port is 0. A closed
  // socket has no inode, and shows user 0.
  return has_answer && response.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && server.port != 0 &&
         response.body.id.idiag_dport == id.idiag_dport && response.body.idiag_inode != 0 &&
         response.body.idiag_uid == geteuid();
}

}  // namespace larkspur::platform
