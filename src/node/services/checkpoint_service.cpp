#include "node/services/checkpoint_service.hpp"

namespace larkspur::node {
namespace {

constexpr const char* kValueName = "checkpoint";

}  // namespace

CheckpointService::CheckpointService(NetworkContext context, StateStore& state, RpcServer& server)
    : state_(state), change_log_(context, state, server) {
  server.add_method(this, &CheckpointService::exchange_checkpoint);
}

Task<Result<wire::ExchangeCheckpointResponse>> CheckpointService::exchange_checkpoint(
    const wire::ExchangeCheckpointRequest& request, IncomingRequest& incoming) {
  // This also refuses any caller but the ledger.
  CO_ASSIGN_OR_RETURN(const std::string cursor, co_await change_log_.get_cursor(incoming));
  if (!checkpoint_) {
    const auto value = co_await state_.load_value(kValueName);
    // Other nodes have the checkpoint too, so a damaged one is replaced.
    if (!value && value.error().code != ErrorCode::kNotFound &&
        value.error().code != ErrorCode::kCorruptData) {
      co_return std::unexpected(value.error());
    }
    CO_ASSIGN_OR_RETURN(auto loaded, parse_message<wire::Signed>(value.value_or("")));
    if (!checkpoint_) checkpoint_ = std::move(loaded);
  }
  CO_ASSIGN_OR_RETURN(const auto stored, parse_message<wire::Checkpoint>(checkpoint_->body()));
  wire::ExchangeCheckpointResponse response;
  response.set_change_cursor(cursor);
  response.set_has_expected_id(stored.id() == request.expected_id());
  if (!response.has_expected_id()) {
    if (stored.id() != 0) *response.mutable_checkpoint() = *checkpoint_;
  } else if (request.has_checkpoint()) {
    checkpoint_ = request.checkpoint();
    CO_RETURN_IF_ERROR(co_await state_.save_value(kValueName, checkpoint_->SerializeAsString()));
  }
  co_return response;
}

}  // namespace larkspur::node
