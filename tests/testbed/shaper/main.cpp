// Usage: testbed-shaper DEVICE THREAD_COUNT
//
// Reads one JSON object per line on stdin and answers each with one line on stdout. An object
// with an "address" configures that address's link; an empty one returns the counters.

#include <arpa/inet.h>

#include <deque>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <thread>

#include "forwarder.hpp"

namespace testbed {
namespace {

using nlohmann::json;

std::size_t parse_link_index(const std::string& address) {
  in_addr parsed{};
  if (::inet_pton(AF_INET, address.c_str(), &parsed) != 1) {
    throw std::invalid_argument("address is not an IPv4 address: " + address);
  }
  return ntohl(parsed.s_addr) % kLinkCount;
}

std::chrono::microseconds parse_milliseconds(const json& value) {
  return std::chrono::round<std::chrono::microseconds>(
      std::chrono::duration<double, std::milli>(value.get<double>()));
}

ChannelSettings parse_settings(const json& request, const char* rate_key) {
  return {.bits_per_second = request.at(rate_key).get<double>() * 1e6,
          .latency = parse_milliseconds(request.at("latency_ms")),
          .jitter = parse_milliseconds(request.at("jitter_ms")),
          .queue_limit = parse_milliseconds(request.at("queue_ms")),
          .loss_probability = request.at("loss_percent").get<double>() / 100,
          .has_fair_queueing = request.at("fair_queueing").get<bool>()};
}

class Shaper {
 public:
  Shaper(const std::string& device_name, int thread_count) : links_(kLinkCount) {
    for (int index = 0; index < thread_count; ++index) {
      Forwarder& forwarder = forwarders_.emplace_back(device_name, links_);
      threads_.emplace_back([&forwarder](const std::stop_token& stop) { forwarder.run(stop); });
    }
  }

  void configure_link(const json& request) {
    const auto address = request.at("address").get<std::string>();
    const auto seed = request.at("seed").get<std::uint32_t>();
    Link& link = links_[parse_link_index(address)];
    link.up.configure(parse_settings(request, "up_mbit"), seed);
    link.down.configure(parse_settings(request, "down_mbit"), ~seed);
    configured_links_[address] = &link;
  }

  [[nodiscard]] json get_counters() const {
    std::uint64_t packet_count = 0;
    std::uint64_t late_packet_count = 0;
    for (const Forwarder& forwarder : forwarders_) {
      packet_count += forwarder.get_packet_count();
      late_packet_count += forwarder.get_late_packet_count();
    }
    json links = json::object();
    for (const auto& [address, link] : configured_links_) {
      const ChannelCounters sent = link->up.get_counters();
      const ChannelCounters received = link->down.get_counters();
      links[address] = {{"sent_bytes", sent.bytes},
                        {"received_bytes", received.bytes},
                        {"sent_syn_count", sent.syn_packets},
                        {"lost_count", sent.lost_packets + received.lost_packets},
                        {"overflow_count", sent.overflow_packets + received.overflow_packets}};
    }
    return {
        {"packet_count", packet_count}, {"late_packet_count", late_packet_count}, {"links", links}};
  }

 private:
  std::vector<Link> links_;
  std::map<std::string, const Link*> configured_links_;
  std::deque<Forwarder> forwarders_;
  std::vector<std::jthread> threads_;
};

void serve_requests(Shaper& shaper) {
  for (std::string line; std::getline(std::cin, line);) {
    const json request = json::parse(line);
    json response = json::object();
    if (request.empty()) {
      response = shaper.get_counters();
    } else {
      shaper.configure_link(request);
    }
    std::cout << response << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace testbed

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<std::size_t>(argc));
  if (arguments.size() != 3) {
    std::cerr << "usage: testbed-shaper DEVICE THREAD_COUNT\n";
    return 2;
  }
  try {
    testbed::Shaper shaper(arguments[1], std::stoi(arguments[2]));
    testbed::serve_requests(shaper);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "testbed-shaper: " << error.what() << '\n';
    return 1;
  }
}
