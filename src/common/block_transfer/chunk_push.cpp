#include "common/block_transfer/chunk_push.hpp"

#include <numeric>
#include <set>

#include "common/block_transfer/range_transfer.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::block_transfer {
namespace {

constexpr size_t kMaxFlowCount = 4;
constexpr size_t kPacedBlockCount = 2;
constexpr size_t kBlockCountPerFlow = 4;

class Push {
 public:
  Push(const NetworkContext& context, FlowTable& flows, PartialChunk& chunk, PushOptions options)
      : context_(context), flows_(flows), chunk_(chunk), options_(std::move(options)) {}

  Task<Result<wire::StoreChunkResponse>> run() {
    if (options_.uses_ranges && chunk_.get_block_count() > 1) {
      // Any node that knows the nonce can add a wrong range, but none can affect a whole payload.
      const Result<> result = co_await send_ranges();
      if (!result && result.error().code != ErrorCode::kHashMismatch) CO_RETURN_IF_ERROR(result);
      if (!response_) record_coverage<"push.whole_after_ranges">();
    }
    if (!response_) CO_RETURN_IF_ERROR(co_await send_whole_payload());
    if (response_) co_return *std::move(response_);
    co_return make_error(ErrorCode::kProtocolError, "node {} did not confirm a whole chunk",
                         options_.receiver->endpoint.to_text());
  }

 private:
  Result<> check_source() const {
    if (!chunk_.is_aborted()) return {};
    return make_error(ErrorCode::kInterrupted, "the chunk that was being forwarded did not arrive");
  }

  Task<Result<>> send_whole_payload() {
    while (!chunk_.get_verified_payload()) {
      CO_RETURN_IF_ERROR(check_source());
      co_await chunk_.get_change_condition().wait();
    }
    const NodeRecord& receiver = *options_.receiver;
    const Payload payload = *chunk_.get_verified_payload();
    const TimePoint start_time = context_.loop.get_time();
    if (options_.may_use_new_connection && payload.get_size() > kMaxChunkSize / 2 &&
        flows_.prefers_new_connection(receiver.id, start_time)) {
      const Result<> result = co_await send_request(std::nullopt, options_.request, payload);
      // The receiver may be reachable only over a connection that it has opened.
      if (result || result.error().is_answer || !context_.transport.is_connected(receiver.key))
        co_return result;
    }
    const FlowTable::Lease flow = flows_.acquire_flow(receiver.key);
    CO_RETURN_IF_ERROR(co_await send_request(*flow, options_.request, payload));
    flows_.record_duration(receiver.id, context_.loop.get_time() - start_time,
                           context_.loop.get_time());
    co_return {};
  }

  // Succeeds without a response if the receiver has lost a range.
  Task<Result<>> send_ranges() {
    Condition& changed = chunk_.get_change_condition();
    RangeTransfer transfer(context_.loop, changed);
    std::vector<size_t> awaited_blocks(chunk_.get_block_count());
    std::iota(awaited_blocks.begin(), awaited_blocks.end(), 0);
    if (options_.is_reversed) std::ranges::reverse(awaited_blocks);
    while (started_flow_count_ < options_.initial_flow_count) add_flow(transfer, nullptr);
    while (true) {
      CO_RETURN_IF_ERROR(check_source());
      transfer.set_max_queue_length(may_use_several_flows() ? kBlockCountPerFlow : SIZE_MAX);
      transfer.allow_duplicates(!options_.may_duplicate || options_.may_duplicate());
      transfer.schedule_blocks();  // Updates the finished count.
      const bool is_paced = options_.is_paced && options_.is_paced();
      size_t pending_count =
          chunk_.get_block_count() - awaited_blocks.size() - transfer.get_finished_count();
      std::erase_if(awaited_blocks, [&](size_t index) {
        if (!chunk_.has_block(index) || (is_paced && pending_count >= kPacedBlockCount))
          return false;
        transfer.add_block(index);
        ++pending_count;
        return true;
      });
      transfer.schedule_blocks();
      if (response_ || transfer.get_finished_count() == chunk_.get_block_count()) co_return {};
      if (transfer.get_flow_count() == 0 || transfer.get_last_error().is_answer) {
        co_return std::unexpected(transfer.get_last_error());
      }
      if (!options_.try_acquire_flow) {
        co_await changed.wait();
      } else if (!try_add_flow(transfer)) {
        co_await changed.wait_for(kCheckInterval);
      }
    }
  }

  bool may_use_several_flows() const {
    return options_.try_acquire_flow &&
           !(options_.is_one_flow_enough && options_.is_one_flow_enough());
  }

  bool try_add_flow(RangeTransfer& transfer) {
    if (started_flow_count_ >= kMaxFlowCount || !may_use_several_flows() ||
        !transfer.needs_another_flow())
      return false;
    const auto permit = options_.try_acquire_flow(transfer.estimate_remaining_duration());
    if (permit) add_flow(transfer, permit);
    return permit != nullptr;
  }

  void add_flow(RangeTransfer& transfer, const std::shared_ptr<const void>& permit) {
    ++started_flow_count_;
    transfer.add_flow(
        [this, permit, flow = flows_.acquire_flow(options_.receiver->key)](size_t index) {
          wire::StoreChunkRequest request = options_.request;
          request.set_chunk_size(static_cast<uint32_t>(chunk_.get_size()));
          request.set_offset(static_cast<uint32_t>(index * kBlockSize));
          Payload block = chunk_.get_block(index);
          if (!sent_blocks_.insert(index).second && options_.on_repeated_block)
            options_.on_repeated_block(block.get_size());
          return send_request(*flow, std::move(request), std::move(block));
        });
  }

  // Without `flow_index`, the request has a connection of its own.
  Task<Result<>> send_request(std::optional<uint8_t> flow_index, wire::StoreChunkRequest request,
                              Payload payload) {
    CO_ASSIGN_OR_RETURN(
        const CallResult result,
        co_await context_.transport.call(
            get_destination(*options_.receiver), Rpc<wire::StoreChunkRequest>::kMethod,
            {request.SerializeAsString(), std::move(payload), options_.progress_count},
            {.timeout = options_.idle_timeout,
             .priority = Priority::kClient,
             .use_fresh_connection = !flow_index,
             .flow_index = flow_index.value_or(0),
             .is_idle_timeout = true}));
    CO_ASSIGN_OR_RETURN(auto response,
                        parse_message<wire::StoreChunkResponse>(result.message.body));
    if (response.is_complete()) response_ = std::move(response);
    // The transport samples a call's progress once a second, and most blocks take less.
    if (options_.progress_count) ++*options_.progress_count;
    if (options_.on_progress) options_.on_progress();
    co_return {};
  }

  NetworkContext context_;
  FlowTable& flows_;
  PartialChunk& chunk_;
  PushOptions options_;
  size_t started_flow_count_ = 0;
  std::set<size_t> sent_blocks_;
  std::optional<wire::StoreChunkResponse> response_;
};

}  // namespace

Task<Result<wire::StoreChunkResponse>> push_chunk(NetworkContext context, FlowTable& flows,
                                                  PartialChunk& chunk, PushOptions options) {
  Push push(context, flows, chunk, std::move(options));
  co_return co_await push.run();
}

}  // namespace larkspur::block_transfer
