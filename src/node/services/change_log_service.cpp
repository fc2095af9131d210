#include "node/services/change_log_service.hpp"

namespace larkspur::node {
namespace {

constexpr const char* kNewestPageName = "changes";
constexpr size_t kFullPageSize = 64 * kKiB;

std::string get_full_page_name(uint64_t number) {
  return fmt::format("changes_{}", number % kFullChangePageCount);
}

// Other nodes have the changes too, so a damaged page counts as empty.
Task<Result<wire::ChangePage>> load_page(StateStore& state, std::string name) {
  const auto value = co_await state.load_value(std::move(name));
  if (!value && value.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(value.error());
  co_return parse_message<wire::ChangePage>(value.value_or(""));
}

}  // namespace

ChangeLogService::ChangeLogService(NetworkContext context, StateStore& state, RpcServer& server)
    : context_(context), state_(state), mutex_(context.loop, 1) {
  server.add_method(this, &ChangeLogService::append_changes);
  server.add_method(this, &ChangeLogService::list_changes);
}

Task<Result<std::string>> ChangeLogService::get_cursor(const IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_log(incoming));
  co_return newest_page_->cursor();
}

Task<Result<wire::AppendChangesResponse>> ChangeLogService::append_changes(
    const wire::AppendChangesRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_log(incoming));
  if (request.expected_cursor() == newest_page_->cursor()) {
    // A save that fails or is cancelled may take effect, so the next request then loads the page.
    wire::ChangePage page = *std::exchange(newest_page_, std::nullopt);
    if (const uint64_t number = page.number(); page.ByteSizeLong() >= kFullPageSize) {
      CO_RETURN_IF_ERROR(
          co_await state_.save_value(get_full_page_name(number), page.SerializeAsString()));
      page.Clear();
      page.set_number(number + 1);
    }
    page.mutable_sealed_changes()->MergeFrom(request.sealed_changes());
    page.set_cursor(request.cursor());
    CO_RETURN_IF_ERROR(co_await state_.save_value(kNewestPageName, page.SerializeAsString()));
    newest_page_ = std::move(page);
  }
  wire::AppendChangesResponse response;
  response.set_cursor(newest_page_->cursor());
  co_return response;
}

Task<Result<wire::ListChangesResponse>> ChangeLogService::list_changes(
    const wire::ListChangesRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await lock_log(incoming));
  wire::ListChangesResponse response;
  if (request.has_page_number()) {
    CO_ASSIGN_OR_RETURN(auto page,
                        co_await load_page(state_, get_full_page_name(request.page_number())));
    if (page.number() == request.page_number()) *response.mutable_page() = std::move(page);
  } else {
    *response.mutable_page() = *newest_page_;
  }
  co_return response;
}

Task<Result<Semaphore::Permit>> ChangeLogService::lock_log(const IncomingRequest& incoming) {
  if (incoming.peer_key != context_.network.ledger_key) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "only the ledger may exchange checkpoints and changes");
  }
  Semaphore::Permit lock = co_await mutex_.acquire();
  if (!newest_page_) {
    CO_ASSIGN_OR_RETURN(newest_page_, co_await load_page(state_, kNewestPageName));
  }
  co_return lock;
}

}  // namespace larkspur::node
