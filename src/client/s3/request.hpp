#pragma once

#include "client/s3/failure.hpp"
#include "common/http/message.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::s3 {

// A request in path style: /BUCKET/KEY.
struct Request : http::Request {
  static Outcome<Request> from_http(http::Request message);

  // Turns the x-amz-* parameters of a presigned URL into the headers that they stand for. It
  // follows the check of the signature.
  Outcome<> move_signed_parameters();

  // Returns "" for an absent parameter.
  std::string get_parameter(std::string_view name) const;
  Outcome<uint64_t> get_number(std::string_view name, uint64_t default_value) const;

  std::string decoded_path{};
  std::string bucket{};
  std::string key{};
  http::Parameters parameters{};
};

std::optional<uint64_t> parse_number(std::string_view text, int base = 10);
std::vector<std::string> split_text(std::string_view text, char separator);

}  // namespace larkspur::s3
