#include "node/membership/punch_service.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::membership {
namespace {

constexpr double kPunchesPerSecond = 1;
constexpr double kPunchBurstCount = 16;

}  // namespace

PunchService::PunchService(const NetworkContext& context, RelayPredicate is_relay,
                           RpcServer& server)
    : context_(context),
      is_relay_(std::move(is_relay)),
      punch_bucket_(kPunchesPerSecond, kPunchBurstCount, context.loop.get_time()),
      punches_(context.loop) {
  server.add_method(this, &PunchService::accept_punch);
}

Task<Result<wire::PunchResponse>> PunchService::accept_punch(const wire::PunchRequest& request,
                                                             IncomingRequest& incoming) {
  if (!is_relay_(incoming.peer_key))
    co_return make_error(ErrorCode::kPermissionDenied, "the caller is not a relay of this node");
  CO_ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(request.caller_key(), "caller_key"));
  CO_ASSIGN_OR_RETURN(const Endpoint endpoint,
                      decode_endpoint(request.ip_address(), request.port()));
  const TimePoint now = context_.loop.get_time();
  if (punch_bucket_.count_tokens(now) < 1 ||
      context_.transport.get_dial_budget() < kMinPunchDialBudget) {
    co_return make_busy_error("this node has no budget for another hole punch");
  }
  if (request.has_delay_ms()) {
    punch_bucket_.remove_tokens(1, now);
    punches_.spawn(run_punch({.endpoint = endpoint, .key = key, .relay_key = incoming.peer_key},
                             std::min<Duration>(request.delay_ms() * 1ms, kMaxPunchDelay)));
  }
  co_return wire::PunchResponse();
}

Task<> PunchService::run_punch(HolePunch punch, Duration delay) {
  co_await sleep_for(context_.loop, delay);
  const Result<> result = co_await context_.transport.punch_hole(punch);
  spdlog::debug("hole punch from {}: {}", punch.endpoint.to_text(),
                result ? "connected" : result.error().message);
}

}  // namespace larkspur::membership
