#include "client/playback/file_reader.hpp"

#include <algorithm>

#include "common/core/check.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::playback {
namespace {

// The active streams share it. It does not follow the link's rate, since a stream may have paused.
constexpr uint64_t kTotalWindow = 224 * kMiB;
// An active stream is waiting for a piece, or has read within this time.
constexpr Duration kMaxActiveAge = 5s;
constexpr uint64_t kMaxHeldBytes = 2 * kTotalWindow;
constexpr size_t kMaxReaderCount = 32;
// A reader of a sequence opens the next file sooner than this.
constexpr Duration kCloseDelay = 1s;

}  // namespace

// A parallel copy reads each range once, so a stream ends where a concurrent one has started. After
// a seek the old stream no longer reads, and so is not concurrent.
FileReader::Reader::Reader(FileReader& owner, const PiecePtr& piece, uint64_t offset)
    : stream(owner.reader_, owner.cache_, piece,
             std::bind_front(&FileReader::has_parallel_stream, &owner,
                             owner.reader_.get_loop().get_time() + kCloseDelay)),
      close_timer(owner.reader_.get_loop()),
      start_file_number(piece->file->number),
      start_offset(offset == piece->offset ? offset : piece->offset + piece->size) {}

bool FileReader::has_parallel_stream(TimePoint time, const Inode& file, uint64_t offset) const {
  return std::ranges::any_of(readers_, [&](const Reader& reader) {
    return reader.start_file_number == file.number && reader.start_offset == offset &&
           reader.read_time > time;
  });
}

void FileReader::close_handle(uint64_t handle) {
  for (Reader& reader : readers_) {
    if (reader.handle != handle) continue;
    reader.close_timer.schedule(kCloseDelay, [&stream = reader.stream] {
      if (!stream.is_starved()) stream.cancel_prefetch();
    });
  }
}

Task<Result<Payload>> FileReader::read_some(InodePtr file, uint64_t handle, uint64_t offset,
                                            uint64_t max_size) {
  CO_ASSIGN_OR_RETURN(const PiecePtr piece, co_await request_piece(file, handle, offset));
  if (handle != kProbeHandle) record_read(piece, handle, offset, max_size);
  const FetchRank rank = reader_.get_source().add_fetch_rank(piece->address, 0);
  ++piece->waiter_count;
  const ScopeExit end_wait([&] { --piece->waiter_count; });
  CO_ASSIGN_OR_RETURN(const Payload bytes, co_await piece->bytes.wait_for_result());
  co_return bytes.get_slice(offset - piece->offset, max_size);
}

Task<Result<PiecePtr>> FileReader::request_piece(InodePtr file, uint64_t handle, uint64_t offset) {
  if (PiecePtr piece = cache_.find_piece(*file, offset)) co_return piece;
  // The piece must not queue behind a read-ahead that a seek has made useless, or that can wait.
  const bool is_seek = std::ranges::none_of(
      readers_, [&](const Reader& reader) { return reader.stream.is_continued_at(*file, offset); });
  for (Reader& reader : readers_) {
    if (is_seek && (reader.handle == handle || !reader.stream.is_starved()))
      reader.stream.cancel_prefetch();
  }
  CO_ASSIGN_OR_RETURN(const auto leaf,
                      co_await LeafCursor(reader_, file->entry, offset).read_next());
  check_invariant(leaf.has_value(), "the pieces of a file cover its size");
  co_return cache_.request_piece(file, *leaf);
}

void FileReader::record_read(const PiecePtr& piece, uint64_t handle, uint64_t offset,
                             uint64_t max_size) {
  // Of overlapping streams, the one that has read most has the largest window.
  const auto get_rank = [&](const Reader& reader) {
    return reader.stream.is_continued_at(*piece->file, piece->offset)
               ? 1 + reader.stream.get_read_bytes()
               : 0;
  };
  const auto best = std::ranges::max_element(readers_, {}, get_rank);
  if (best != readers_.end() && get_rank(*best) > 0) {
    readers_.splice(readers_.begin(), readers_, best);
  } else {
    readers_.emplace_front(*this, piece, offset);
  }
  Reader& current = readers_.front();
  current.close_timer.cancel();
  current.handle = handle;
  current.read_time = reader_.get_loop().get_time();
  current.stream.record_read(piece, max_size, compute_window(current));
  limit_read_ahead();
  evict_readers();
}

// Max-min fairness: a stream that demands less than an equal share leaves the rest to the others.
uint64_t FileReader::compute_window(const Reader& current) const {
  std::vector<uint64_t> demands;
  for (const Reader& reader : readers_) {
    if (&reader == &current) continue;
    if (is_active(reader)) {
      demands.push_back(reader.stream.get_window_demand());
    }
  }
  std::ranges::sort(demands, std::greater());
  uint64_t window = get_total_window();
  for (; !demands.empty(); demands.pop_back()) {
    window -= std::min<uint64_t>(demands.back(), window / (demands.size() + 1));
  }
  return window;
}

void FileReader::set_reserved_bytes(uint64_t byte_count) {
  if (std::exchange(reserved_bytes_, byte_count) < byte_count) limit_read_ahead();
}

uint64_t FileReader::get_committed_bytes() const {
  uint64_t total_bytes = 0;
  for (const Reader& reader : readers_) total_bytes += reader.stream.get_committed_bytes();
  return total_bytes;
}

uint64_t FileReader::get_total_window() const { return kTotalWindow - reserved_bytes_; }

bool FileReader::is_active(const Reader& reader) const {
  return reader_.get_loop().get_time() - reader.read_time <= kMaxActiveAge ||
         reader.stream.is_starved();
}

// A stream keeps what it fetched under a larger share, so the excess is taken back: from inactive
// streams first, and from the largest first.
void FileReader::limit_read_ahead() {
  const auto get_rank = [this](const Reader& reader) {
    const uint64_t byte_count = reader.stream.get_committed_bytes();
    return std::pair(byte_count > 0 && !is_active(reader), byte_count);
  };
  while (get_committed_bytes() > get_total_window()) {
    ReadStream& stream = std::ranges::max_element(readers_, {}, get_rank)->stream;
    const uint64_t byte_count = stream.get_committed_bytes();
    stream.shrink_window(byte_count - std::min(byte_count, kPieceSize));
  }
}

void FileReader::evict_readers() {
  uint64_t held_bytes = 0;
  size_t reader_count = 0;
  readers_.remove_if([&](const Reader& reader) {
    held_bytes += reader.stream.get_held_bytes();
    return ++reader_count > kMaxReaderCount || held_bytes > kMaxHeldBytes;
  });
}

}  // namespace larkspur::playback
