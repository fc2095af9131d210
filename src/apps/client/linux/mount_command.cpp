#include "apps/client/mount_command.hpp"

#include "apps/client/location.hpp"
#include "mount/mount.hpp"

namespace larkspur::client_app {

Task<Result<>> run_mount(Session& session, std::string link, MountArguments arguments) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await open_location(session, std::move(link)));
  session.get_progress().stop();
  co_return co_await serve_mount(session.get_loop(), session.get_reader(), std::move(root),
                                 {arguments.directory, arguments.allows_other_users});
}

}  // namespace larkspur::client_app
