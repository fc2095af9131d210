#pragma once

#include "client/archive/reader.hpp"
#include "client/cache/call_queue.hpp"
#include "client/cache/home_records.hpp"
#include "client/network_session/progress.hpp"

namespace larkspur::cache {

// Keeps in a DiskCache all that a read of a path needs without the network. A pin has two lists:
// the chunks of its files, and the directories of its whole upload. The second one advances with
// the project, so that the pinned files stay reachable by name, even after a move. It also has
// the new chunks of a pinned file that was saved again.
class Pinner {
 public:
  // `source` reads through `disk`.
  Pinner(EventLoop& loop, ChunkSource& source, std::shared_ptr<DiskCache> disk, HomeRecords records)
      : loop_(loop), source_(source), disk_(std::move(disk)), records_(std::move(records)) {}

  // Returns once the chunks are durable. If they do not fit, it fails with kDiskFull before it
  // fetches any file. After an interruption the pin is incomplete, and a repetition resumes it.
  Task<Result<>> create_pin(PinRecord pin, Progress& progress);
  // Pins the directories of `link` instead of those of `pin.offline_link`. Fails with kBusy if
  // another process advances it too.
  Task<Result<>> advance_pin(PinRecord pin, Link link);
  // Omits those of other caches.
  Task<std::vector<PinRecord>> list_complete_pins();

 private:
  // One slice in each chunk, with which that can also be rebuilt.
  using ChunkSlices = std::map<ChunkAddress, Slice>;

  enum class Extent { kDirectories, kIndexBlocks, kFiles };

  Task<Result<ChunkSlices>> list_slices(LinkPath location, Extent extent);
  // Returns the further chunks in which `link` has the content of the files of `pinned`.
  Task<Result<ChunkSlices>> list_rewritten_slices(LinkPath pinned, Link link);
  Task<Result<>> check_room(const ChunkSlices& files, const ChunkSlices& directories);
  Task<Result<>> pin_chunks(std::string list_name, const ChunkSlices& slices,
                            ProgressCallback on_progress);
  Task<Result<>> pin_chunk(ChunkLoader& loader, const Slice& slice);

  EventLoop& loop_;
  ChunkSource& source_;
  std::shared_ptr<DiskCache> disk_;
  HomeRecords records_;
  CallQueue disk_calls_{loop_, 6};  // As many as a command has threads for I/O.
};

// Returns whether the pin's cache has a file for each of its chunks. Blocks.
bool has_pinned_chunks(const PinRecord& pin);
// Lets the pin's cache evict its chunks, unless another pin has them. Blocks.
Result<> release_pin(const HomeRecords& records, const PinRecord& pin);

}  // namespace larkspur::cache
