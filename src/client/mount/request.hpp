#pragma once

#include <fuse_lowlevel.h>

#include "common/core/async.hpp"

namespace larkspur::mount {

// A request of the kernel that waits for the network. It fails unless it is released, which each
// reply does.
class Request {
 public:
  Request(EventLoop& loop, fuse_req_t request) : loop_(loop), request_(request) {}

  fuse_req_t get() const { return request_.get(); }
  fuse_req_t release() { return request_.release(); }

  // Returns the result of `task`, or cancels it and returns kInterrupted once the requesting
  // process is told to end. Until the reply, not even SIGKILL ends that process.
  template <typename T>
  Task<Result<T>> run_interruptibly(Task<Result<T>> task) {
    return race(loop_, std::move(task), fail_on_termination<T>());
  }

 private:
  struct Canceller {
    void operator()(fuse_req_t request) const { fuse_reply_err(request, EIO); }
  };

  template <typename T>
  Task<Result<T>> fail_on_termination() {
    co_await wait_for_termination();
    co_return make_error(ErrorCode::kInterrupted, "the requesting process got a signal");
  }
  Task<> wait_for_termination();

  EventLoop& loop_;
  std::unique_ptr<fuse_req, Canceller> request_;
};

}  // namespace larkspur::mount
