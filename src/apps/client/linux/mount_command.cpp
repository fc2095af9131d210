#include "apps/client/mount_command.hpp"

#include "mount/mount.hpp"
#include "session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

Task<Result<>> open_root(CommandContext& context, std::string link, Entry& root) {
  CO_ASSIGN_OR_RETURN(root, co_await context.account.open_location(context.job, std::move(link)));
  co_return {};
}

}  // namespace

Task<Result<>> run_mount(CommandContext& context, std::string link, MountArguments arguments) {
  Entry root;
  CO_RETURN_IF_ERROR(co_await run_with_diagnosis(context.transports, context.job,
                                                 open_root(context, std::move(link), root)));
  context.progress.stop();
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_return co_await serve_mount(context.loop, context.job.get_reader(), std::move(root),
                                 {arguments.directory, arguments.allows_other_users});
}

}  // namespace larkspur::client_app
