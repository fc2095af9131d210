#pragma once

#include "client/s3/request.hpp"
#include "common/core/hash.hpp"

// AWS Signature Version 4.
namespace larkspur::s3 {

struct Credentials {
  std::string access_key;
  std::string secret_key;
};

// The signatures of one request: that of its header, and then those of its chunks.
struct SignatureChain {
  // Checks the signature of `algorithm`, the time, the scope and `lines`, and makes it the last.
  Outcome<> verify_next(std::string_view algorithm, std::string_view lines, std::string signature);

  Digest key;
  std::string time;
  std::string scope;
  std::string last_signature{};
};

// Checks the Authorization header or the presigned URL, in any region.
Outcome<SignatureChain> authenticate_request(const Request& request, const Credentials& credentials,
                                             int64_t unix_time_s);

}  // namespace larkspur::s3
