#include "client/app/mount_command.hpp"

#include "client/mount/mount.hpp"
#include "client/network_session/connectivity_monitor.hpp"

namespace larkspur::client_app {
namespace {

Task<Result<>> open_root(cache::Workspace& workspace, cache::Workspace::FollowedName& name,
                         Entry& root) {
  if (workspace.is_name(name.text)) {
    CO_ASSIGN_OR_RETURN(root, co_await workspace.open_current_entry(name));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await workspace.resolve_text(name.text));
  CO_ASSIGN_OR_RETURN(root, co_await workspace.get_reader().open_entry(location));
  co_return {};
}

}  // namespace

Task<Result<>> run_mount(std::string upload, MountArguments arguments, CommandContext& context,
                         cache::Workspace& workspace) {
  cache::Workspace::FollowedName name{upload};
  Entry root;
  CO_RETURN_IF_ERROR(co_await run_with_diagnosis(context.transports, context.job,
                                                 open_root(workspace, name, root)));
  context.progress.stop();
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  MountOptions options{arguments.directory, arguments.allows_other_users};
  if (workspace.is_name(upload))
    options.load_root = [&] { return workspace.open_current_entry(name); };
  co_return co_await serve_mount(context.loop, workspace.get_reader(), std::move(root),
                                 std::move(options));
}

}  // namespace larkspur::client_app
