#pragma once

#include "client/s3/byte_source.hpp"
#include "client/s3/chunk_decoder.hpp"
#include "common/http/connection.hpp"

namespace larkspur::s3 {

// Returns whether `name` is that of a header with a checksum, such as x-amz-checksum-crc32.
bool is_checksum_header(std::string_view name);

// Decodes the body of a request, and checks its size, signatures and checksums.
class BodyReader {
 public:
  // Reads nothing yet. The arguments must outlive the result.
  static Outcome<BodyReader> open(EventLoop& loop, http::Connection& connection,
                                  const Request& request, const SignatureChain& signatures,
                                  uint64_t max_size);

  uint64_t get_size() const { return size_; }
  // A ByteSource.
  Task<Outcome<Payload>> read_next();
  Task<Outcome<Payload>> read_all();

  // These two follow the end of the body.
  std::string compute_md5() const { return hashers_.at("md5")->compute_digest(); }
  // Returns the x-amz-checksum-* headers and trailers.
  const std::map<std::string, std::string>& get_checksums() const { return checksums_; }

 private:
  BodyReader(EventLoop& loop, http::Connection& connection, const Request& request)
      : loop_(&loop), connection_(&connection), request_(&request) {}

  Outcome<> add_hasher(const std::string& algorithm);
  // Returns no bytes at the end of the encoded body.
  Task<Outcome<Payload>> receive_bytes();
  Outcome<> check_digests();

  EventLoop* loop_;
  http::Connection* connection_;
  const Request* request_;
  uint64_t size_ = 0;
  uint64_t read_size_ = 0;
  std::optional<ChunkDecoder> decoder_;
  std::optional<Digest> expected_sha256_;
  std::map<std::string, std::string> checksums_;
  Hashers hashers_;
};

}  // namespace larkspur::s3
