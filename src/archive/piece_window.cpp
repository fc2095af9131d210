#include "archive/piece_window.hpp"

namespace larkspur {
namespace {

// With the caches and the buffers of the transport, this stays below 512 MiB.
constexpr uint64_t kWindowSize = 224 * kMiB;
constexpr uint64_t kMinTaskSize = 16 * kKiB;

Task<> run_with_permit(Task<> task, Semaphore::Permit /*permit*/) { co_await task; }

}  // namespace

PieceWindow::PieceWindow(EventLoop& loop) : memory_(loop, kWindowSize), tasks_(loop) {}

Task<> PieceWindow::start_task(Slice piece, Task<> task) {
  // Consecutive short pieces of one pack share its fetch, so only the first counts the chunk.
  const bool is_packed = piece.length > 0 && piece.length < kPieceSize;
  const bool is_new_pack =
      is_packed && std::exchange(last_pack_address_, piece.chunk.address) != piece.chunk.address;
  const uint64_t size =
      is_new_pack ? kMaxChunkSize : std::max<uint64_t>(piece.length, kMinTaskSize);
  tasks_.spawn(run_with_permit(std::move(task), co_await memory_.acquire(size)));
}

}  // namespace larkspur
