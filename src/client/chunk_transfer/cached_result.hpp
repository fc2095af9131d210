#pragma once

#include <optional>

#include "common/core/result.hpp"
#include "common/core/semaphore.hpp"

namespace larkspur::chunk_transfer {

// The result of an operation that concurrent callers share.
template <typename T>
class CachedResult {
 public:
  CachedResult(EventLoop& loop, Duration lifetime)
      : loop_(loop), lifetime_(lifetime), mutex_(loop, 1) {}

  // Runs `load` only if the result has expired. An error is kept just long enough for the callers
  // that waited for it.
  Task<Result<T>> get_or_load(Task<Result<T>> load) {
    constexpr Duration kErrorLifetime = 1s;
    const Semaphore::Permit lock = co_await mutex_.acquire();
    if (!result_ || loop_.get_time() >= expiry_time_) {
      result_ = co_await load;
      expiry_time_ = loop_.get_time() + (*result_ ? lifetime_ : kErrorLifetime);
    }
    co_return *result_;
  }

  void invalidate() { result_.reset(); }

 private:
  EventLoop& loop_;
  Duration lifetime_;
  Semaphore mutex_;
  std::optional<Result<T>> result_;
  TimePoint expiry_time_;
};

}  // namespace larkspur::chunk_transfer
