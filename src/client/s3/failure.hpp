#pragma once

#include <optional>

#include "common/core/result.hpp"

// The errors of the S3 API.
namespace larkspur::s3 {

struct FailureCode {
  unsigned status = 0;
  std::string_view name;
};

inline constexpr FailureCode kAccessDenied{403, "AccessDenied"};
inline constexpr FailureCode kAuthorizationHeaderMalformed{400, "AuthorizationHeaderMalformed"};
inline constexpr FailureCode kBadDigest{400, "BadDigest"};
inline constexpr FailureCode kBucketAlreadyExists{409, "BucketAlreadyExists"};
inline constexpr FailureCode kBucketNotEmpty{409, "BucketNotEmpty"};
inline constexpr FailureCode kContentSha256Mismatch{400, "XAmzContentSHA256Mismatch"};
inline constexpr FailureCode kEntityTooLarge{400, "EntityTooLarge"};
inline constexpr FailureCode kIncompleteBody{400, "IncompleteBody"};
inline constexpr FailureCode kInternalError{500, "InternalError"};
inline constexpr FailureCode kInvalidAccessKeyId{403, "InvalidAccessKeyId"};
inline constexpr FailureCode kInvalidArgument{400, "InvalidArgument"};
inline constexpr FailureCode kInvalidBucketName{400, "InvalidBucketName"};
inline constexpr FailureCode kInvalidPart{400, "InvalidPart"};
inline constexpr FailureCode kInvalidPartOrder{400, "InvalidPartOrder"};
inline constexpr FailureCode kInvalidRange{416, "InvalidRange"};
inline constexpr FailureCode kInvalidRequest{400, "InvalidRequest"};
inline constexpr FailureCode kKeyTooLong{400, "KeyTooLongError"};
inline constexpr FailureCode kMalformedXml{400, "MalformedXML"};
inline constexpr FailureCode kMetadataTooLarge{400, "MetadataTooLarge"};
inline constexpr FailureCode kMissingContentLength{411, "MissingContentLength"};
inline constexpr FailureCode kNoSuchBucket{404, "NoSuchBucket"};
inline constexpr FailureCode kNoSuchKey{404, "NoSuchKey"};
inline constexpr FailureCode kNoSuchUpload{404, "NoSuchUpload"};
inline constexpr FailureCode kNotImplemented{501, "NotImplemented"};
inline constexpr FailureCode kPreconditionFailed{412, "PreconditionFailed"};
inline constexpr FailureCode kRequestTimeTooSkewed{403, "RequestTimeTooSkewed"};
inline constexpr FailureCode kServiceUnavailable{503, "ServiceUnavailable"};
inline constexpr FailureCode kSignatureDoesNotMatch{403, "SignatureDoesNotMatch"};
inline constexpr FailureCode kSlowDown{503, "SlowDown"};

struct Failure {
  Failure(FailureCode failure_code, std::string text)
      : code(failure_code), message(std::move(text)) {}
  // Implicit, so that the macros of Result propagate an Error. It never gives status 404, which a
  // tool would take for an absent object.
  Failure(const Error& error);  // NOLINT(*-explicit-constructor)

  FailureCode code;
  std::string message;
  std::optional<ErrorCode> cause;  // Of the Error from which it was converted.
};

template <typename T = void>
using Outcome = std::expected<T, Failure>;

template <typename... Arguments>
std::unexpected<Failure> make_failure(FailureCode code, fmt::format_string<Arguments...> format,
                                      Arguments&&... arguments) {
  return std::unexpected(Failure(code, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace larkspur::s3
