#include "client/mount/request.hpp"

#include "common/core/scope_exit.hpp"
#include "common/core/shared_result.hpp"
#include "common/platform/server_process.hpp"

namespace larkspur::mount {
namespace {

constexpr Duration kSignalPollInterval = 200ms;

}  // namespace

// The kernel reports only the first signal, of any kind. Programs do not expect EINTR from a file
// for SIGCHLD or a timer, and in a mapped file it would become SIGBUS.
Task<> Request::wait_for_termination() {
  SharedResult<void> interrupt(loop_);
  const auto report_interrupt = [](fuse_req_t, void* result) {
    static_cast<SharedResult<void>*>(result)->set_result({});
  };
  fuse_req_interrupt_func(get(), report_interrupt, &interrupt);
  const ScopeExit unregister([this] { fuse_req_interrupt_func(get(), nullptr, nullptr); });
  co_await interrupt.wait_for_result();
  while (!platform::is_termination_pending(fuse_req_ctx(get())->pid)) {
    co_await sleep_for(loop_, kSignalPollInterval);
  }
}

}  // namespace larkspur::mount
