#include "node/services/chunk_assembler.hpp"

#include <set>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::node {
namespace {

using block_transfer::kBlockSize;
using block_transfer::PartialChunk;

// An assembly ends after this long without a request, or without a new block.
constexpr Duration kResumeTimeout = 15s;
constexpr Duration kBlockTimeout = 2min;
constexpr Duration kDuplicateRetryDelay = 500ms;

Result<> validate_range(const wire::StoreChunkRequest& request, size_t payload_size) {
  const size_t size = request.chunk_size();
  const size_t offset = request.offset();
  if (size <= kMaxChunkSize && offset < size && offset % kBlockSize == 0 &&
      payload_size == std::min(kBlockSize, size - offset)) {
    return {};
  }
  return make_error(ErrorCode::kProtocolError,
                    "{} bytes at offset {} are not a block of {} bytes of a chunk_size of {}",
                    payload_size, offset, kBlockSize, size);
}

}  // namespace

// To the write path, an assembly is one request whose payload is the whole chunk.
class ChunkAssembler::Assembly final : public IncomingRequest {
 public:
  Assembly(EventLoop& loop, std::string address, const IncomingRequest& first_request, size_t size,
           Callbacks callbacks)
      : loop_(loop),
        address_(std::move(address)),
        callbacks_(std::move(callbacks)),
        chunk_(std::make_shared<PartialChunk>(loop, size)),
        changed_(chunk_->get_change_condition()),
        block_time_(loop.get_time()),
        request_end_time_(block_time_) {
    payload_size = size;
    peer_key = first_request.peer_key;
    peer_endpoint = first_request.peer_endpoint;
  }

  Task<Result<Payload>> read_payload() override {
    is_admitted_ = true;
    callbacks_.on_admitted(chunk_);
    changed_.notify_all();
    while (!chunk_->has_all_blocks()) {
      const TimePoint deadline =
          std::min(block_time_ + kBlockTimeout,
                   request_count_ > 0 ? TimePoint::max() : request_end_time_ + kResumeTimeout);
      if (loop_.get_time() >= deadline) {
        record_coverage<"assembly.expired">();
        co_return make_error(ErrorCode::kTimeout, "the other ranges of the chunk did not arrive");
      }
      co_await changed_.wait_for(deadline - loop_.get_time());
    }
    co_return chunk_->join_blocks();
  }

  bool is_idle_for(const ChunkAddress& address) const {
    return is_admitted_ && request_count_ == 0 && address_ == address.get_view();
  }

  Task<> write_chunk() {
    result_ = co_await race(loop_, fail_if_abandoned(), callbacks_.write_chunk(*this, chunk_));
    chunk_->abort_if_unverified();
  }

  Task<Result<std::optional<Amount>>> receive_block(size_t index, IncomingRequest& incoming) {
    ++request_count_;
    const ScopeExit finish([this] {
      --request_count_;
      request_end_time_ = loop_.get_time();
      if (request_count_ == 0) changed_.notify_all();
    });
    while (!is_admitted_ && !result_) co_await changed_.wait();
    if (!result_ && !chunk_->has_block(index))
      CO_RETURN_IF_ERROR(co_await read_block(index, incoming));
    if (!result_ && !chunk_->has_all_blocks()) co_return std::nullopt;
    while (!result_) co_await changed_.wait();
    co_return *result_;
  }

 private:
  // Each assembly has a request or a share of the pool, so the limits of those bound their number.
  Task<Result<Amount>> fail_if_abandoned() {
    while (is_admitted_ || request_count_ > 0) co_await changed_.wait();
    co_return make_busy_error("the chunk's earlier requests were cancelled");
  }

  // The chunk's share of the pool covers one buffer per block. Each further one needs its own.
  Task<Result<Payload>> read_within_pool(size_t index, IncomingRequest& incoming) {
    while (!arriving_blocks_.insert(index).second) {
      const auto permit =
          co_await callbacks_.reserve_duplicate(incoming.peer_key, incoming.payload_size);
      if (permit) co_return co_await incoming.read_payload();
      co_await sleep_for(loop_, kDuplicateRetryDelay);
    }
    const ScopeExit finish([&] { arriving_blocks_.erase(index); });
    co_return co_await incoming.read_payload();
  }

  Task<Result<>> read_block(size_t index, IncomingRequest& incoming) {
    std::optional<Result<Payload>> block;
    Task<> read = store_result(read_within_pool(index, incoming), block, changed_);
    read.start();
    while (!block && !result_ && !chunk_->has_block(index)) co_await changed_.wait();
    if (!block) co_return {};
    CO_ASSIGN_OR_RETURN(Payload payload, *std::move(block));
    block_time_ = loop_.get_time();
    chunk_->add_block(index, std::move(payload));
    co_return {};
  }

  EventLoop& loop_;
  std::string address_;
  Callbacks callbacks_;
  std::shared_ptr<PartialChunk> chunk_;
  Condition& changed_;
  bool is_admitted_ = false;
  size_t request_count_ = 0;
  std::set<size_t> arriving_blocks_;
  TimePoint block_time_;
  TimePoint request_end_time_;
  std::optional<Result<Amount>> result_;
};

Task<Result<std::optional<Amount>>> ChunkAssembler::receive_range(
    const wire::StoreChunkRequest& request, IncomingRequest& incoming, Callbacks callbacks) {
  CO_RETURN_IF_ERROR(validate_range(request, incoming.payload_size));
  const Digest key = compute_sha256({request.address(), encode_big_endian(request.chunk_size()),
                                     compute_sha256({request.nonce()}).get_view(),
                                     request.proof().SerializeAsString()});
  if (!assemblies_.contains(key)) {
    assemblies_[key] = std::make_shared<Assembly>(loop_, request.address(), incoming,
                                                  request.chunk_size(), std::move(callbacks));
    scope_.spawn(run_assembly(key, assemblies_[key]));
  }
  const std::shared_ptr<Assembly> assembly = assemblies_[key];
  co_return co_await assembly->receive_block(request.offset() / kBlockSize, incoming);
}

bool ChunkAssembler::has_idle_assembly(const ChunkAddress& address) const {
  return std::ranges::any_of(assemblies_,
                             [&](const auto& item) { return item.second->is_idle_for(address); });
}

Task<> ChunkAssembler::run_assembly(Digest key, std::shared_ptr<Assembly> assembly) {
  co_await assembly->write_chunk();
  assemblies_.erase(key);
}

}  // namespace larkspur::node
