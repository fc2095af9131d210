#include "client/app/mount_command.hpp"

namespace larkspur::client_app {

Task<Result<>> run_mount(std::string /*upload*/, MountArguments /*arguments*/,
                         CommandContext& /*context*/, cache::Workspace& /*workspace*/) {
  co_return make_error(ErrorCode::kInvalidArgument,
                       "mount needs Linux; run `larkspur gateway` and mount its address as WebDAV");
}

}  // namespace larkspur::client_app
