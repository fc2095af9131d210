#pragma once

#include <map>

#include "common/core/event_loop.hpp"
#include "common/core/payload.hpp"
#include "common/core/task.hpp"

namespace larkspur::s3 {

// An incremental hash or CRC.
class Hasher {
 public:
  // `algorithm` is md5, sha1, sha256, crc32, crc32c or crc64nvme. Returns null for any other.
  static std::shared_ptr<Hasher> create(std::string_view algorithm);
  virtual ~Hasher() = default;

  virtual void add_bytes(std::string_view bytes) = 0;
  // A CRC is big-endian.
  virtual std::string compute_digest() const = 0;
};

using Hashers = std::map<std::string, std::shared_ptr<Hasher>>;  // By algorithm.

// Runs `hashers` side by side on worker threads.
Task<> hash_payload(EventLoop& loop, Hashers hashers, Payload payload);

}  // namespace larkspur::s3
