#include "testing/world/logging.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "testing/world/scheduler.hpp"

namespace larkspur::sim {
namespace {

class HostSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit HostSink(std::set<size_t> host_indexes) : host_indexes_(std::move(host_indexes)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const auto [time, host_index] = sim::get_execution_point();
    if (host_index && !host_indexes_.empty() && !host_indexes_.contains(*host_index)) return;
    fmt::print(stderr, "{:10.3f} {:>10} {}: {}\n", to_seconds(time.time_since_epoch()),
               host_index ? fmt::format("host {}", *host_index) : "scenario",
               spdlog::level::to_string_view(message.level), message.payload);
  }
  void flush_() override {}

  std::set<size_t> host_indexes_;
};

}  // namespace

void configure_host_logging(std::set<size_t> host_indexes) {
  spdlog::default_logger()->sinks() = {std::make_shared<HostSink>(std::move(host_indexes))};
}

}  // namespace larkspur::sim
