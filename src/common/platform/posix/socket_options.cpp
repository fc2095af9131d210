#include "common/platform/socket_options.hpp"

#include "posix_socket.hpp"

namespace larkspur::platform {

void close_socket(Socket socket) { close(socket); }

void configure_listening_socket(Socket socket) { set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1); }

bool is_failed_dial_exceptional() { return false; }

}  // namespace larkspur::platform
