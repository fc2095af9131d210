#include "apps/client/mount_command.hpp"

namespace larkspur::client_app {

Task<Result<>> run_mount(CommandContext& /*context*/, std::string /*link*/,
                         MountArguments /*arguments*/) {
  co_return make_error(ErrorCode::kInvalidArgument,
                       "mount needs Linux; run `larkspur gateway` and mount its address as WebDAV");
}

}  // namespace larkspur::client_app
