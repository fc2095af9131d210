#include "platform/local_peer.hpp"

#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

namespace larkspur::platform {

bool is_own_connection(uint16_t peer_port, uint16_t server_port) {
  const auto has_port = [](const std::string& address, uint16_t port) {
    return std::strtoul(address.substr(address.find(':') + 1).c_str(), nullptr, 16) == port;
  };
  bool is_found = false;
  for (const char* path : {"/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string line; std::getline(table, line);) {
      std::istringstream stream(line);
      std::array<std::string, 10> fields;
      for (std::string& field : fields) stream >> field;
      const auto& [index, local, remote, state, queues, timer, retries, user_id, timeout, inode] =
          fields;
      // A closed socket has no inode, and shows user 0.
      if (!has_port(local, peer_port) || !has_port(remote, server_port) || inode == "0") continue;
      if (user_id != std::to_string(geteuid())) return false;
      is_found = true;
    }
  }
  return is_found;
}

}  // namespace larkspur::platform
