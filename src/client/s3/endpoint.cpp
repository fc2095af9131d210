#include "client/s3/endpoint.hpp"

#include "client/s3/routes.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint64_t kBufferSpace = 128 * kMiB;
// Four of the smallest parts that S3 permits.
constexpr uint64_t kMinSpoolSize = 20 * kMiB;
constexpr uint64_t kMaxStreamCount = 16;

class Endpoint final : public http::Handler {
 public:
  Endpoint(Job& job, Catalog& catalog, const EndpointOptions& options)
      : job_(job),
        credentials_(options.credentials),
        state_{.buffer_space{job.get_loop(), kBufferSpace},
               .stream_slots{job.get_loop(), kMaxStreamCount},
               .store{job, catalog}} {}

  Task<Result<>> load_catalog() { return state_.store.load_catalog(); }

  Result<> open_spool(const EndpointOptions& options) {
    ASSIGN_OR_RETURN(state_.spool,
                     Spool::open(state_.store, options.spool_directory, options.spool_size));
    state_.store.get_batches().open_directory(options.spool_directory);
    return {};
  }

  Task<Result<>> handle_request(http::Connection& connection, http::Request request) override {
    Exchange exchange{.state = state_, .connection = connection};
    const Outcome<> outcome = co_await run_operation(exchange, std::move(request));
    if (outcome) co_return {};
    const Failure& failure = outcome.error();
    if (failure.code.status >= 500 || failure.code.status == kAccessDenied.status)
      job_.log_warning("{} {}: {}", exchange.request.method, exchange.request.path,
                       failure.message);
    if (exchange.has_sent_header)
      co_return make_error(ErrorCode::kUnavailable, "{}", failure.message);
    co_return co_await send_failure(connection, failure);
  }

  Task<Result<>> send_refusal(http::Connection& connection, Error error) override {
    return send_failure(connection, error);
  }

 private:
  Task<Outcome<>> run_operation(Exchange& exchange, http::Request request) {
    CO_ASSIGN_OR_RETURN(exchange.request, Request::from_http(std::move(request)));
    CO_ASSIGN_OR_RETURN(exchange.signatures, authenticate_request(exchange.request, credentials_,
                                                                  exchange.get_unix_time_s()));
    CO_RETURN_IF_ERROR(exchange.request.move_signed_parameters());
    CO_ASSIGN_OR_RETURN(const Operation operation, find_operation(exchange.request));
    co_return co_await operation(exchange);
  }

  Job& job_;
  Credentials credentials_;
  EndpointState state_;
};

}  // namespace

Task<Result<std::unique_ptr<http::Handler>>> open_endpoint(Job& job, Catalog& catalog,
                                                           EndpointOptions options) {
  if (options.credentials.access_key.find_first_of("/, ") != std::string::npos)
    co_return make_error(ErrorCode::kInvalidArgument,
                         "an access key cannot contain a slash, a comma or a space");
  if (options.spool_size.value_or(kMinSpoolSize) < kMinSpoolSize)
    co_return make_error(ErrorCode::kInvalidArgument, "the spool needs at least {} MiB",
                         kMinSpoolSize / kMiB);
  if (!Hasher::create("md5"))
    co_return make_error(ErrorCode::kInvalidArgument,
                         "OpenSSL's configuration disables MD5, which ETags need");
  auto endpoint = std::make_unique<Endpoint>(job, catalog, options);
  CO_RETURN_IF_ERROR(co_await endpoint->load_catalog());
  CO_RETURN_IF_ERROR(endpoint->open_spool(options));
  co_return endpoint;
}

}  // namespace larkspur::s3
