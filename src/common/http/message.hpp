#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/core/endpoint.hpp"

namespace larkspur::http {

struct Request {
  std::string method;
  std::string path;   // Percent-encoded.
  std::string query;  // Without the question mark.
  std::string host;
  // By lower-case name. The lines of a repeated header are joined by commas.
  std::map<std::string, std::string> headers;
  // Absent if it is too large to be read.
  std::optional<std::string> body;
  Endpoint peer_endpoint{};
  Endpoint server_endpoint{};

  // Returns an empty string if the header is absent.
  std::string get_header(const std::string& lower_case_name) const {
    const auto header = headers.find(lower_case_name);
    return header == headers.end() ? "" : header->second;
  }
};

using Header = std::pair<std::string, std::string>;

struct Response {
  unsigned status = 200;
  std::vector<Header> headers;
  // If absent, the body ends with Connection::finish_body.
  std::optional<uint64_t> content_length;
};

}  // namespace larkspur::http
