#pragma once

#include "common/http/socket.hpp"

namespace larkspur::fuzz {

// Receives `input` in small parts, and appends what is sent to `output`.
class MemorySocket final : public http::Socket {
 public:
  MemorySocket(std::string_view input, std::string& output) : input_(input), output_(output) {}

  Task<Result<size_t>> receive_some(std::span<char> buffer) override {
    if (input_.empty()) co_return make_error(ErrorCode::kConnectionFailed, "end of the input");
    const size_t size = input_.copy(buffer.data(), std::min<size_t>(buffer.size(), 100));
    input_.remove_prefix(size);
    co_return size;
  }
  Task<Result<size_t>> send_some(std::string_view bytes) override {
    output_ += bytes;
    co_return bytes.size();
  }
  void shut_down_sending() override {}
  Task<> wait_for_reset() override { co_await std::suspend_always(); }

  bool has_peer_closed() override { return false; }

 private:
  std::string_view input_;
  std::string& output_;
};

}  // namespace larkspur::fuzz
