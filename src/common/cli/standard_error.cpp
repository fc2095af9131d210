#include "common/cli/standard_error.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "common/core/bytes.hpp"
#include "common/core/time.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

using Clock = std::chrono::steady_clock;
using platform::StandardStream;

constexpr size_t kMaxQueuedSize = kMiB;
constexpr Duration kBlockedWriteTimeout = 1s;

class QueuedWriter {
 public:
  void add_text(std::string_view text) {
    const std::scoped_lock lock(mutex_);
    if (queued_text_.size() >= kMaxQueuedSize) {
      ++dropped_count_;
      return;
    }
    if (!has_thread_) std::thread([this] { write_forever(); }).detach();
    has_thread_ = true;
    queued_text_ += text;
    changed_.notify_all();
  }

  bool is_blocked() {
    const std::scoped_lock lock(mutex_);
    return write_start_time_ && Clock::now() - *write_start_time_ >= kBlockedWriteTimeout;
  }

  void flush(FlushWait wait) {
    std::unique_lock lock(mutex_);
    while (has_unwritten_text()) {
      if (wait == FlushWait::kUnbounded || !write_start_time_) {
        changed_.wait(lock);
      } else if (const auto deadline = *write_start_time_ + kBlockedWriteTimeout;
                 Clock::now() < deadline) {
        changed_.wait_until(lock, deadline);
      } else {
        return;
      }
    }
  }

 private:
  bool has_unwritten_text() const { return write_start_time_ || !queued_text_.empty(); }

  [[noreturn]] void write_forever() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !queued_text_.empty(); });
      std::string text = std::exchange(queued_text_, {});
      if (const size_t count = std::exchange(dropped_count_, 0); count > 0) {
        text += fmt::format("{} messages were dropped while stderr was blocked\n", count);
      }
      write_start_time_ = Clock::now();
      changed_.notify_all();
      lock.unlock();
      std::ignore = platform::write_standard_stream(StandardStream::kError, text);
      lock.lock();
      write_start_time_.reset();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string queued_text_;
  size_t dropped_count_ = 0;
  std::optional<Clock::time_point> write_start_time_;
  bool has_thread_ = false;
};

QueuedWriter& get_writer() {
  // Never destroyed, because its thread may still be blocked when the process exits.
  static auto* const kWriter = new QueuedWriter();
  return *kWriter;
}

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t buffer;
    formatter_->format(message, buffer);
    std::string line(buffer.data(), buffer.size());
    if (is_terminal_) {
      if (message.level >= spdlog::level::warn) {
        line.insert(message.color_range_end, "\x1b[m");
        line.insert(message.color_range_start,
                    message.level == spdlog::level::warn ? "\x1b[33m" : "\x1b[31m");
      }
      // Replaces a line of progress.
      line.insert(0, kClearLine);
    }
    write_standard_error(line);
  }
  void flush_() override { flush_standard_error(); }

  const bool is_terminal_ = platform::is_terminal(StandardStream::kError);
};

}  // namespace

void write_standard_error(std::string_view text) { get_writer().add_text(text); }

bool is_standard_error_blocked() { return get_writer().is_blocked(); }

void flush_standard_error(FlushWait wait) { get_writer().flush(wait); }

void configure_logging(const std::string& level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<LogSink>()));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %^%l%$ %v");
  spdlog::set_level(spdlog::level::from_str(level));
}

}  // namespace larkspur
