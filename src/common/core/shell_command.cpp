#include "common/core/shell_command.hpp"

#include "common/core/backoff.hpp"
#include "common/core/condition.hpp"
#include "common/core/file.hpp"
#include "common/platform/process_group.hpp"

namespace larkspur {

Task<Result<>> run_shell_command(EventLoop& loop, std::string option, std::string command,
                                 std::vector<std::string> variables) {
  CO_ASSIGN_OR_RETURN(const auto group,
                      describe_failure(platform::ProcessGroup::start(command, variables),
                                       "start the shell of", option));
  std::optional<platform::ExitStatus> status;
  for (Backoff backoff(2ms, 200ms); !status; status = group->poll_exit_status())
    co_await sleep_for(loop, backoff.take_delay());
  if (status->number == 0) co_return {};
  co_return make_error(ErrorCode::kIoError, "{} has ended with {} {}", option,
                       status->is_signal ? "signal" : "exit status", status->number);
}

}  // namespace larkspur
