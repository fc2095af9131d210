// The bytes of one connection to a daemon without an account. Only a request with the token calls a
// method, and each method answers with JSON.

#include "client/daemon/api_handler.hpp"
#include "fuzz_target.hpp"
#include "memory_socket.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {
namespace {

using namespace user_daemon;

constexpr std::string_view kApiPrefix = "/api/";
// The other methods take a path, or install a service, and so could change this computer's files.
constexpr auto kConfinedMethods =
    std::to_array<std::string_view>({"get-state", "pause-job", "resume-job", "cancel-job",
                                     "list-jobs", "remove-watch", "set-bwlimit"});

std::string format_call(std::string_view method, std::string_view body) {
  return fmt::format(
      "POST /api/{} HTTP/1.1\r\nHost: localhost:1\r\nOrigin: http://localhost:1\r\n"
      "Authorization: Bearer token\r\nContent-Length: {}\r\n\r\n{}",
      method, body.size(), body);
}

class Harness {
 public:
  Harness() { store_->add_job({}).value(); }

  std::string serve_connection(std::string_view input) {
    std::string output;
    http::Connection connection(loop_, std::make_unique<MemorySocket>(input, output));
    while (auto request = loop_.run_task(connection.read_request())) {
      const bool is_call = request->path.starts_with(kApiPrefix);
      const bool has_token = request->get_header("authorization") == "Bearer token";
      if (is_call && has_token &&
          std::ranges::count(kConfinedMethods, request->path.substr(kApiPrefix.size())) == 0)
        break;
      const bool has_json = is_call && request->method != "HEAD";
      const size_t start = output.size();
      loop_.run_task(handler_.handle_request(connection, *std::move(request))).value();
      const std::string response = output.substr(start);
      check_invariant(!is_call || has_token || response.starts_with("HTTP/1.1 4"),
                      "a call without the token is refused");
      check_invariant(!has_json || Json::accept(response.substr(response.rfind("\r\n\r\n"))),
                      "a call's response is JSON");
      if (!connection.is_keep_alive()) break;
    }
    return output;
  }

 private:
  AsioLoop loop_;
  SystemRandom random_;
  TemporaryDirectory directory_;
  Home home_ = Home::locate(directory_.get_path()).value();
  std::unique_ptr<SocketTransports> transports_ = SocketTransports::open(loop_, {}).value();
  std::shared_ptr<QueueStore> store_ = QueueStore::open(home_).value();
  BandwidthLimit limit_;
  DaemonOptions options_;
  ApiContext context_{loop_, random_, home_, *transports_, *store_, limit_, options_};
  DaemonAddress address_{.token = "token"};
  ApiHandler handler_{context_, address_};
};

}  // namespace

std::vector<std::string> generate_seeds() {
  return {format_call("get-state", ""),
          format_call("pause-job", "job_id=1") + format_call("resume-job", "job_id=1"),
          format_call("list-jobs", "since_unix_time_s=0&until_unix_time_s=1&exclude0=%2A.tmp"),
          format_call("set-bwlimit", "bwlimit=08%3A00%2C2M+19%3A00%2Coff"),
          "GET /instance?00 HTTP/1.1\r\nHost: [::1]\r\n\r\n"};
}

bool run_input(std::string_view input) {
  const ApiArguments arguments(std::string(input) +
                               "&item0=a&item1=" + http::encode_percent(input));
  check_invariant(
      input.contains("item1") || input.contains('%') || arguments.get_list("item").at(1) == input,
      "an argument survives a round trip");
  static Harness harness;
  return harness.serve_connection(input).starts_with("HTTP/1.1 200");
}

}  // namespace larkspur::fuzz
