#include "client/archive/piece_window.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kMinTaskSize = 16 * kKiB;

Task<> run_with_permit(Task<> task, Semaphore::Permit /*permit*/) { co_await task; }

}  // namespace

PieceWindow::PieceWindow(EventLoop& loop, const ChunkSource& source)
    : source_(source), memory_(loop, source.get_read_ahead_bytes()), tasks_(loop) {}

Task<> PieceWindow::start_task(Slice piece, Task<> task) {
  // Consecutive short pieces of one pack share its fetch, so only the first counts the chunk.
  const bool is_packed = piece.length > 0 && piece.length < kPieceSize;
  const bool is_new_pack =
      is_packed && std::exchange(last_pack_address_, piece.chunk.address) != piece.chunk.address;
  const uint64_t size =
      is_new_pack ? kMaxChunkSize : std::max<uint64_t>(piece.length, kMinTaskSize);
  memory_.set_capacity(source_.get_read_ahead_bytes());
  tasks_.spawn(run_with_permit(std::move(task), co_await memory_.acquire(size)));
}

}  // namespace larkspur
