#include "client/s3/body_reader.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "common/transport/base64.hpp"

namespace larkspur::s3 {
namespace {

constexpr std::string_view kChecksumPrefix = "x-amz-checksum-";

}  // namespace

bool is_checksum_header(std::string_view name) {
  return name.starts_with(kChecksumPrefix) && !name.ends_with("-algorithm") &&
         !name.ends_with("-mode") && !name.ends_with("-type");
}

Outcome<BodyReader> BodyReader::open(EventLoop& loop, http::Connection& connection,
                                     const Request& request, const SignatureChain& signatures,
                                     uint64_t max_size) {
  BodyReader reader(loop, connection, request);
  const std::string mode = request.get_header("x-amz-content-sha256");
  reader.expected_sha256_ = Digest::from_hex(mode);
  if (mode.starts_with("STREAMING-AWS4-HMAC-SHA256-PAYLOAD")) {
    reader.decoder_.emplace(signatures);
  } else if (mode == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    reader.decoder_.emplace(std::nullopt);
  } else if (reader.expected_sha256_) {
    RETURN_IF_ERROR(reader.add_hasher("sha256"));
  } else if (!mode.empty() && mode != "UNSIGNED-PAYLOAD") {
    return make_failure(kNotImplemented, "x-amz-content-sha256 '{}' is not supported", mode);
  }
  const std::string size_name = reader.decoder_ ? "x-amz-decoded-content-length" : "content-length";
  const auto size = parse_number(request.get_header(size_name));
  if (!size && (reader.decoder_ || request.headers.contains("transfer-encoding")))
    return make_failure(kMissingContentLength, "the request needs the header {}", size_name);
  // The framing would be saved as content.
  if (!reader.decoder_ && request.headers.contains("x-amz-decoded-content-length"))
    return make_failure(kInvalidRequest,
                        "aws-chunked needs a STREAMING value of x-amz-content-sha256");
  reader.size_ = size.value_or(0);
  if (reader.size_ > max_size)
    return make_failure(kEntityTooLarge, "the body has {} bytes, but the limit is {}", reader.size_,
                        max_size);

  for (const auto& [name, value] : request.headers) {
    if (is_checksum_header(name)) reader.checksums_[name] = value;
  }
  if (const auto name = boost::to_lower_copy(request.get_header("x-amz-trailer"));
      is_checksum_header(name))
    reader.checksums_.try_emplace(name);
  for (const auto& [name, value] : reader.checksums_)
    RETURN_IF_ERROR(reader.add_hasher(name.substr(kChecksumPrefix.size())));
  RETURN_IF_ERROR(reader.add_hasher("md5"));
  return reader;
}

Outcome<> BodyReader::add_hasher(const std::string& algorithm) {
  hashers_[algorithm] = Hasher::create(algorithm);
  if (hashers_[algorithm]) return {};
  return make_failure(kNotImplemented, "the checksum algorithm '{}' is not supported", algorithm);
}

Task<Outcome<Payload>> BodyReader::receive_bytes() {
  PayloadBuffer buffer(std::min(size_ - read_size_ + kKiB, kMiB));
  size_t size = 0;
  while (size < buffer.get_span().size()) {
    const Result<size_t> count = co_await connection_->read_body(buffer.get_span().subspan(size));
    if (!count) co_return make_failure(kIncompleteBody, "{}", count.error().message);
    if (*count == 0) break;
    size += *count;
  }
  co_return std::move(buffer).to_payload().get_slice(0, size);
}

Task<Outcome<Payload>> BodyReader::read_next() {
  Payload bytes;
  while (bytes.get_size() == 0) {
    CO_ASSIGN_OR_RETURN(bytes, co_await receive_bytes());
    if (bytes.get_size() == 0) {
      CO_RETURN_IF_ERROR(check_digests());
      co_return bytes;
    }
    if (!decoder_) break;
    const auto decoded = std::make_shared<std::string>();
    decoded->reserve(bytes.get_size());
    CO_RETURN_IF_ERROR(decoder_->decode_bytes(bytes.get_bytes(), *decoded));
    bytes = Payload(decoded, *decoded);
  }
  read_size_ += bytes.get_size();
  if (read_size_ > size_)
    co_return make_failure(kIncompleteBody, "the body exceeds its declared {} bytes", size_);
  co_await hash_payload(*loop_, hashers_, bytes);
  co_return bytes;
}

Task<Outcome<Payload>> BodyReader::read_all() {
  PayloadBuffer buffer(size_);
  for (auto output = buffer.get_span().begin();;) {
    CO_ASSIGN_OR_RETURN(const Payload bytes, co_await read_next());
    if (bytes.get_size() == 0) co_return std::move(buffer).to_payload();
    output = std::ranges::copy(bytes.get_bytes(), output).out;
  }
}

Outcome<> BodyReader::check_digests() {
  if (decoder_) {
    ASSIGN_OR_RETURN(auto trailers, decoder_->finish_input());
    for (auto& [name, value] : checksums_) {
      if (value.empty()) value = trailers[name];
    }
  }
  if (read_size_ != size_)
    return make_failure(kIncompleteBody, "the body has {} bytes, expected {}", read_size_, size_);
  if (expected_sha256_ && expected_sha256_->get_view() != hashers_.at("sha256")->compute_digest())
    return make_failure(kContentSha256Mismatch, "the body does not match x-amz-content-sha256");
  if (const auto md5 = request_->get_header("content-md5");
      !md5.empty() && md5 != encode_base64(compute_md5()))
    return make_failure(kBadDigest, "the body does not match Content-MD5");
  for (const auto& [name, value] : checksums_) {
    if (value != encode_base64(hashers_.at(name.substr(kChecksumPrefix.size()))->compute_digest()))
      return make_failure(kBadDigest, "the body does not match {}", name);
  }
  return {};
}

}  // namespace larkspur::s3
