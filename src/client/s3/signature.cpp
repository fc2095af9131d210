#include "client/s3/signature.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <set>
#include <span>

namespace larkspur::s3 {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr int64_t kMaxClockSkewSeconds = 900;
constexpr uint64_t kMaxValiditySeconds = 604'800;

struct Authorization {
  std::string algorithm;
  std::string time;
  std::map<std::string, std::string> fields{};  // Credential, SignedHeaders and Signature.
  std::optional<std::string> validity_s{};      // Of a presigned URL.
};

Outcome<Authorization> read_authorization(const Request& request) {
  if (request.parameters.contains("X-Amz-Algorithm") || request.parameters.contains("Signature")) {
    Authorization authorization{request.get_parameter("X-Amz-Algorithm"),
                                request.get_parameter("X-Amz-Date")};
    for (const std::string name : {"Credential", "SignedHeaders", "Signature"})
      authorization.fields[name] = request.get_parameter("X-Amz-" + name);
    authorization.validity_s = request.get_parameter("X-Amz-Expires");
    return authorization;
  }
  const std::string header = request.get_header("authorization");
  if (header.empty()) return make_failure(kAccessDenied, "the request has no signature");
  Authorization authorization{header.substr(0, header.find(' ')), request.get_header("x-amz-date")};
  for (const std::string& item : split_text(header.substr(authorization.algorithm.size()), ',')) {
    const std::string field(trim_text(item));
    authorization.fields[field.substr(0, field.find('='))] = field.substr(field.find('=') + 1);
  }
  return authorization;
}

Outcome<> check_time(const Authorization& authorization, int64_t now_s) {
  const auto time_s = http::parse_utc_time(authorization.time, "%Y%m%dT%H%M%SZ");
  if (!time_s)
    return make_failure(kAccessDenied, "X-Amz-Date is '{}', expected YYYYMMDDTHHMMSSZ",
                        authorization.time);
  const int64_t age_s = now_s - *time_s;
  if (age_s < -kMaxClockSkewSeconds || (!authorization.validity_s && age_s > kMaxClockSkewSeconds))
    return make_failure(kRequestTimeTooSkewed, "X-Amz-Date differs from this clock by {} s", age_s);
  if (!authorization.validity_s) return {};
  const auto validity_s = parse_number(*authorization.validity_s);
  if (!validity_s || *validity_s > kMaxValiditySeconds)
    return make_failure(kInvalidRequest, "X-Amz-Expires must be at most {}", kMaxValiditySeconds);
  if (std::cmp_greater(age_s, *validity_s))
    return make_failure(kAccessDenied, "the URL has expired");
  return {};
}

Outcome<std::string> format_canonical_headers(const Request& request, std::string_view name_list) {
  const std::vector<std::string> names = split_text(name_list, ';');
  for (const auto& [name, value] : request.headers) {
    // The canonical request has the payload's hash in a line of its own.
    const bool is_required =
        name == "host" || (name.starts_with("x-amz-") && name != "x-amz-content-sha256");
    if (is_required && std::ranges::count(names, name) == 0)
      return make_failure(kAccessDenied, "the header '{}' is not signed", name);
  }
  std::string text;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    std::vector<std::string> words = split_text(request.get_header(name), ' ');
    std::erase(words, "");
    text += fmt::format("{}:{}\n", name, fmt::join(words, " "));
  }
  return text;
}

std::string format_canonical_query(const http::Parameters& parameters) {
  std::multiset<std::pair<std::string, std::string>> sorted;
  for (const auto& [name, value] : parameters) {
    if (name != "X-Amz-Signature")
      sorted.emplace(http::encode_percent(name), http::encode_percent(value));
  }
  std::string text;
  for (const auto& [name, value] : sorted)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, value);
  return text;
}

}  // namespace

Outcome<> SignatureChain::verify_next(std::string_view algorithm, std::string_view lines,
                                      std::string signature) {
  const std::string expected =
      compute_hmac(key.get_view(), fmt::format("{}\n{}\n{}\n{}", algorithm, time, scope, lines))
          .to_hex();
  if (signature.size() != expected.size() ||
      CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) != 0) {
    return make_failure(kSignatureDoesNotMatch,
                        "the signature does not match the request and the secret key");
  }
  last_signature = std::move(signature);
  return {};
}

Outcome<SignatureChain> authenticate_request(const Request& request, const Credentials& credentials,
                                             int64_t unix_time_s) {
  ASSIGN_OR_RETURN(Authorization authorization, read_authorization(request));
  if (authorization.algorithm != kAlgorithm)
    return make_failure(kInvalidRequest, "the only supported signature is {}", kAlgorithm);
  const std::string& credential = authorization.fields["Credential"];
  const std::vector<std::string> parts = split_text(credential, '/');
  if (parts.size() != 5 || parts[1] != authorization.time.substr(0, 8) ||
      !credential.ends_with("/s3/aws4_request")) {
    return make_failure(
        kAuthorizationHeaderMalformed,
        "Credential is not KEY/DATE/REGION/s3/aws4_request with the day of X-Amz-Date");
  }
  if (parts[0] != credentials.access_key)
    return make_failure(kInvalidAccessKeyId, "the access key is not that of this endpoint");
  RETURN_IF_ERROR(check_time(authorization, unix_time_s));

  SignatureChain chain{compute_hmac("AWS4" + credentials.secret_key, parts[1]), authorization.time,
                       credential.substr(parts[0].size() + 1)};
  for (const std::string& part : std::span(parts).subspan(2))
    chain.key = compute_hmac(chain.key.get_view(), part);
  const std::string& header_names = authorization.fields["SignedHeaders"];
  ASSIGN_OR_RETURN(const std::string headers, format_canonical_headers(request, header_names));
  const std::string payload_hash =
      authorization.validity_s ? "UNSIGNED-PAYLOAD" : request.get_header("x-amz-content-sha256");
  if (payload_hash.empty()) return make_failure(kInvalidRequest, "x-amz-content-sha256 is missing");
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, http::encode_path(request.decoded_path),
                  format_canonical_query(request.parameters), headers, header_names, payload_hash);
  RETURN_IF_ERROR(chain.verify_next(kAlgorithm, compute_sha256({canonical_request}).to_hex(),
                                    authorization.fields["Signature"]));
  return chain;
}

}  // namespace larkspur::s3
