#include "common/rpc/hole_puncher.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/rpc/punch_rpc.hpp"

namespace larkspur {
namespace {

// A punch costs about as much as one relayed chunk, and serves only later transfers. So it needs a
// second transfer within the idle timeout of a connection.
constexpr Duration kMaxTransferInterval = 60s;
constexpr Duration kMinDownloadTimeout = 10s;
// Of a punched download against a relayed one.
constexpr int kMaxSlowdownFactor = 4;
constexpr size_t kTargetCapacity = 256;
constexpr double kMaxAttemptCount = 8;
constexpr Duration kAttemptInterval = 2min;
// Punching continues while a quarter of the attempts succeed.
constexpr double kAttemptCountPerSuccess = 4;

}  // namespace

HolePuncher::HolePuncher(const NetworkContext& context)
    : context_(context),
      targets_(kTargetCapacity),
      attempt_bucket_(1 / to_seconds(kAttemptInterval), kMaxAttemptCount, context.loop.get_time()),
      punches_(context.loop) {}

Task<std::optional<Result<CallResult>>> HolePuncher::try_transfer(const RelayedCall& call) {
  const PublicKey key = *call.destination.key;
  if (!call.is_transfer() || !is_punchable_method(call.method) ||
      !context_.transport.is_punched(key)) {
    co_return std::nullopt;
  }
  const Destination destination{
      .endpoint = call.destination.endpoint, .key = key, .may_dial = false, .is_punched = true};
  const bool is_download = call.request.payload.get_size() == 0;
  const TimePoint start_time = context_.loop.get_time();
  if (is_download && start_time < targets_.get_health(key).download_time) co_return std::nullopt;
  // An idle timeout does not end a transfer on a path that has only become slow.
  const Duration timeout =
      is_download ? std::max(kMinDownloadTimeout, kMaxSlowdownFactor * relayed_duration_)
                  : kMaxCallDuration;
  auto result = co_await run_with_timeout(
      context_.loop, timeout,
      context_.transport.call(destination, call.method, call.request, call.options));
  if (!result && !result.error().is_answer) {
    record_coverage<"hole_puncher.fell_back_to_relays">();
    if (result.error().code == ErrorCode::kTimeout) {
      TargetState& state = targets_.update_health(key);
      if (state.download_time <= start_time)
        state.download_time = context_.loop.get_time() + state.backoff.take_delay();
    }
    co_return std::nullopt;
  }
  if (result) targets_.update_health(key).backoff.reset();
  co_return result;
}

void HolePuncher::record_relayed_download(Duration duration) {
  relayed_duration_ = std::max(duration, relayed_duration_ * 7 / 8);
}

void HolePuncher::record_relayed_transfer(const Destination& target, const RelayAddress& relay) {
  const TimePoint now = context_.loop.get_time();
  TargetState& state = targets_.update_health(*target.key);
  if (std::exchange(state.transfer_time, now) < now - kMaxTransferInterval ||
      now < state.retry_time || attempt_bucket_.count_tokens(now) < 1 ||
      context_.transport.get_dial_budget() < kMinPunchDialBudget ||
      context_.transport.is_punched(*target.key)) {
    return;
  }
  state.retry_time = now + state.backoff.take_delay();
  attempt_bucket_.remove_tokens(1, now);
  punches_.spawn(run_punch(target, relay));
}

Task<> HolePuncher::run_punch(Destination target, RelayAddress relay) {
  const auto return_tokens = [this](double count) {
    attempt_bucket_.remove_tokens(-count, context_.loop.get_time());
  };
  const Result<Endpoint> endpoint = co_await request_punch(target, relay);
  if (!endpoint) {
    // A refusal, as by release 0.3.0, says nothing about this side's NAT.
    if (endpoint.error().is_answer) return_tokens(1);
    spdlog::debug("relay {} coordinates no hole punch: {}", relay.endpoint.to_text(),
                  endpoint.error().message);
    co_return;
  }
  const Result<> result = co_await context_.transport.punch_hole(
      {.endpoint = *endpoint, .key = *target.key, .relay_key = relay.key, .is_initiator = true});
  if (result) return_tokens(kAttemptCountPerSuccess);
  spdlog::debug("hole punch to {}: {}", endpoint->to_text(),
                result ? "connected" : result.error().message);
}

Task<Result<Endpoint>> HolePuncher::request_punch(const Destination& target, RelayAddress relay) {
  wire::RequestPunchRequest request;
  request.set_target_key(target.key->to_bytes());
  const Destination destination{relay.endpoint, relay.key};
  Duration round_trip{};
  // A call that has to dial the relay measures more than the round trip.
  for (int count = context_.transport.is_connected(relay.key) ? 1 : 2; count > 0; --count) {
    const TimePoint start_time = context_.loop.get_time();
    CO_RETURN_IF_ERROR(co_await call_rpc(context_.transport, destination, request));
    round_trip = context_.loop.get_time() - start_time;
  }
  request.set_delay_ms(static_cast<uint32_t>(round_trip / 2ms));
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_rpc(context_.transport, destination, request));
  co_return decode_endpoint(target.endpoint.address.to_bytes(), reply.body.port());
}

}  // namespace larkspur
