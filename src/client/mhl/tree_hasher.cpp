#include "client/mhl/tree_hasher.hpp"

#include "common/core/async.hpp"

namespace larkspur::mhl {
namespace {

// Few concurrent reads keep a hard disk nearly sequential.
constexpr size_t kConcurrentReadCount = 4;

}  // namespace

Task<Result<>> TreeHasher::read_lists(ListScope scope, PathPatterns included) {
  CO_ASSIGN_OR_RETURN(records_,
                      co_await TreeRecords::read_tree(loop_, source_, scope, std::move(included)));
  co_return {};
}

Task<> TreeHasher::add_piece(const SourceEntry& file, uint64_t offset, Payload bytes) {
  const auto [position, is_new] = open_files_.try_emplace(file.relative_path, loop_);
  OpenFile& open = position->second;
  if (is_new) {
    open.hasher->add_format(HashFormat::kXxh64);
    for (const HashFormat format : records_.list_formats(file.relative_path))
      open.hasher->add_format(format);
  }
  while (open.offset < offset) co_await open.advanced.wait();
  open.offset += co_await run_offloaded(loop_, WorkKind::kCompute, [hasher = open.hasher, bytes] {
    hasher->add_bytes(bytes.get_bytes());
    return bytes.get_size();
  });
  open.advanced.notify_all();
  if (open.offset < file.size) co_return;
  HashedFile hashed{file.size, file.metadata.modification_time.value_or(FileTime()).seconds,
                    open.hasher->finish_hashes()};
  open_files_.erase(position);
  if (on_file_) on_file_(file.relative_path, hashed);
  if (!on_file_ || records_.has_records(file.relative_path))
    files_[file.relative_path] = std::move(hashed);
}

Task<> TreeHasher::read_piece(SourceEntry file, uint64_t offset,
                              const ProgressCallback& on_progress, Result<>& outcome) {
  const auto bytes = co_await run_offloaded(loop_, WorkKind::kBlockingIo, [file, offset] {
    return read_source_uncached(file, offset, std::min(kPieceSize, file.size - offset));
  });
  if (!bytes) {
    outcome = std::unexpected(bytes.error());
    co_return;
  }
  co_await add_piece(file, offset, *bytes);
  on_progress(bytes->get_size());
}

Task<Result<>> TreeHasher::read_files(ProgressCallback on_progress) {
  Result<> outcome;
  TaskScope reads(loop_);
  SourceWalker walker(loop_, source_, WalkMode::kEvictCaches);
  while (outcome) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await walker.read_next());
    if (!file) break;
    if (file->metadata.type == EntryType::kFile && file->size == 0)
      co_await add_piece(*file, 0, {});
    for (uint64_t offset = 0; offset < file->size && outcome; offset += kPieceSize) {
      reads.spawn(read_piece(*file, offset, on_progress, outcome));
      co_await reads.wait_until_fewer_than(kConcurrentReadCount);
    }
  }
  // The pieces behind one that failed never finish.
  while (outcome && reads.get_task_count() > 0)
    co_await reads.wait_until_fewer_than(reads.get_task_count());
  co_return outcome;
}

}  // namespace larkspur::mhl
