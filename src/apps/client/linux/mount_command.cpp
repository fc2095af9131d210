#include "apps/client/mount_command.hpp"

#include "catalog/location.hpp"
#include "mount/mount.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

Task<Result<>> open_root(Session& session, std::string link, Entry& root) {
  CO_ASSIGN_OR_RETURN(root, co_await open_location(session, std::move(link)));
  co_return {};
}

}  // namespace

Task<Result<>> run_mount(Session& session, std::string link, MountArguments arguments) {
  Entry root;
  CO_RETURN_IF_ERROR(
      co_await run_with_diagnosis(session, open_root(session, std::move(link), root)));
  session.get_progress().stop();
  TaskScope monitor(session.get_loop());
  monitor.spawn(log_delay_causes(session));
  co_return co_await serve_mount(session.get_loop(), session.get_reader(), std::move(root),
                                 {arguments.directory, arguments.allows_other_users});
}

}  // namespace larkspur::client_app
