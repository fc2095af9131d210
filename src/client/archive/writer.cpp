#include "client/archive/writer.hpp"

#include "client/archive/read_log.hpp"
#include "client/archive/tree_writer.hpp"
#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur {
namespace {

// Few concurrent reads keep a card or hard disk nearly sequential, and leave worker threads for
// the writes of receipts.
constexpr uint64_t kConcurrentReadCount = 3;

struct IndexedEntry {
  SourceEntry entry;
  size_t index = 0;  // In the snapshot, or its entry count if it lacks the entry.
};

struct ChunkInput {
  PayloadBuffer buffer;
  std::vector<ReadLog::Record> records{};
};

Result<ChunkInput> read_pieces(const std::vector<FilePiece>& pieces, size_t total_size) {
  ChunkInput input{PayloadBuffer(total_size)};
  std::span<char> remainder = input.buffer.get_span();
  for (const FilePiece& piece : pieces) {
    const auto& file = *static_cast<const IndexedEntry*>(piece.file.get());
    const std::span<char> bytes = remainder.first(piece.size);
    RETURN_IF_ERROR(read_source_range(file.entry, piece.file_offset, bytes));
    input.records.push_back(ReadLog::make_record(file.index, piece.file_offset, bytes));
    remainder = remainder.subspan(piece.size);
  }
  return input;
}

struct Stream {
  std::shared_ptr<const File> input;
  std::optional<uint64_t> expected_size;
  // Blocks, after the last byte. Fails if the stream is incomplete.
  std::function<Result<>()> check_end = [] { return Result<>(); };
};

Result<> check_exit_status(const platform::ChildProcess& process, const std::string& program) {
  ASSIGN_OR_RETURN(const auto status,
                   describe_failure(process.wait_for_exit(), "wait for", program));
  if (status.number == 0) return {};
  return make_error(
      ErrorCode::kSourceUnreadable, "the command '{}' {} {}, so its output is not saved", program,
      status.is_signal ? "was killed by signal" : "exited with status", status.number);
}

Result<PayloadBuffer> read_stream_piece(const Stream& stream) {
  PayloadBuffer buffer(kPieceSize);
  const auto count = stream.input->read(buffer.get_span());
  if (!count) return make_error(ErrorCode::kSourceUnreadable, "{}", count.error().message);
  if (*count == kPieceSize) return buffer;
  RETURN_IF_ERROR(stream.check_end());
  PayloadBuffer last_piece(*count);
  std::ranges::copy(buffer.get_span().first(*count), last_piece.get_span().begin());
  return last_piece;
}

Task<Result<PayloadBuffer>> read_pieces_in_turn(EventLoop& loop, Semaphore& read_slots,
                                                ReadLog& log, std::vector<FilePiece> pieces,
                                                uint32_t size) {
  const Semaphore::Permit slot = co_await read_slots.acquire();
  auto read = [pieces = std::move(pieces), size] { return read_pieces(pieces, size); };
  CO_ASSIGN_OR_RETURN(ChunkInput input,
                      co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(read)));
  for (const ReadLog::Record& record : input.records) log.add_record(record);
  co_return std::move(input.buffer);
}

Task<> add_entry(TreeWriter& writer, const SourceSnapshot& snapshot, SourceEntry entry,
                 size_t index) {
  const auto file = std::make_shared<const IndexedEntry>(std::move(entry), index);
  return writer.add_entry(file->entry.metadata, file->entry.depth, file->entry.size, file,
                          snapshot.get_findings().get_version_id(file->entry));
}

Task<Result<Link>> add_tree(EventLoop& loop, TreeWriter& writer, const SourceSnapshot& snapshot,
                            const std::optional<EarlierLayout>& layout, ReadLog& log) {
  SourceWalker walker(loop, snapshot);
  std::optional<LayoutCursor> layout_cursor;
  if (layout) layout_cursor.emplace(*layout, snapshot);
  for (size_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await walker.read_next());
    while (layout_cursor) {
      CO_ASSIGN_OR_RETURN(auto metadata, co_await layout_cursor->read_before(entry));
      if (!metadata) break;
      co_await add_entry(writer, snapshot, *std::move(metadata), snapshot.get_entry_count());
    }
    if (!entry) break;
    CO_RETURN_IF_ERROR(snapshot.check_entry(index, *entry));
    co_await add_entry(writer, snapshot, *std::move(entry), index);
  }
  co_await writer.finish_content();
  // The root is stored while the last data chunks are being sent. The first check avoids paying
  // for the root of a changed source. The second covers the time of those transfers, which on a
  // slow link is minutes.
  CO_RETURN_IF_ERROR(co_await snapshot.check_unchanged(loop));
  CO_ASSIGN_OR_RETURN(Link link, co_await writer.finish_manifest());
  CO_RETURN_IF_ERROR(co_await log.check_unchanged(loop, snapshot));
  co_return link;
}

Task<Result<Link>> add_stream(EventLoop& loop, TreeWriter& writer, Stream stream,
                              std::string name) {
  const std::string description = stream.input->get_path().string();
  const std::optional<uint64_t> expected_size = stream.expected_size;
  co_await writer.add_entry({.name = std::move(name), .mode = 0644}, 0, 0, nullptr);
  bool is_first_piece = true;
  uint64_t total_size = 0;
  for (uint32_t size = kPieceSize; size == kPieceSize; is_first_piece = false) {
    CO_ASSIGN_OR_RETURN(PayloadBuffer piece,
                        co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                               [stream] { return read_stream_piece(stream); }));
    size = piece.get_span().size();
    if (size == 0 && is_first_piece) {
      co_return make_error(
          ErrorCode::kSourceUnreadable,
          "{} is empty, as if the command that writes it had failed; nothing was saved",
          description);
    }
    total_size += size;
    if (expected_size &&
        (size < kPieceSize ? total_size != *expected_size : total_size > *expected_size)) {
      co_return make_error(ErrorCode::kSourceChanged, "{} has {}{} bytes, but --size is {}",
                           description, size < kPieceSize ? "" : "at least ", total_size,
                           *expected_size);
    }
    if (size > 0) co_await writer.add_stream_piece(std::move(piece));
  }
  co_await writer.finish_content();
  co_return co_await writer.finish_manifest();
}

Task<Result<Link>> run_tree_writer(WriteContext context, const SourceSnapshot& snapshot,
                                   std::optional<EarlierLayout> layout, bool has_manifest) {
  Semaphore read_slots(context.loop, kConcurrentReadCount);
  ReadLog log;
  TreeWriter writer(context, std::bind_front(read_pieces_in_turn, std::ref(context.loop),
                                             std::ref(read_slots), std::ref(log)));
  if (!has_manifest) writer.omit_manifest();
  co_return co_await writer.run_task(add_tree(context.loop, writer, snapshot, layout, log));
}

}  // namespace

Task<Result<Link>> write_tree(WriteContext context, const SourceSnapshot& snapshot,
                              std::optional<EarlierLayout> layout) {
  return run_tree_writer(std::move(context), snapshot, std::move(layout), true);
}

Task<Result<>> write_tree_data(WriteContext context, const SourceSnapshot& snapshot,
                               std::optional<EarlierLayout> layout) {
  CO_RETURN_IF_ERROR(
      co_await run_tree_writer(std::move(context), snapshot, std::move(layout), false));
  co_return {};
}

Task<Result<Link>> write_stream(WriteContext context, std::shared_ptr<const File> input,
                                std::string name, std::optional<uint64_t> expected_size) {
  TreeWriter writer(context, nullptr);
  co_return co_await writer.run_task(
      add_stream(context.loop, writer, {std::move(input), expected_size}, std::move(name)));
}

Task<Result<Link>> write_command_output(WriteContext context, platform::CommandLine command_line,
                                        std::string name, std::optional<uint64_t> expected_size) {
  const std::string& program = command_line.front();
  auto started = platform::start_piped_process(command_line);
  if (!started) {
    co_return make_error(ErrorCode::kSourceUnreadable, "cannot run the command '{}': {}", program,
                         started.error().message());
  }
  const std::shared_ptr<const platform::ChildProcess> process = std::move(started->process);
  const ScopeExit stop_process([&] { process->request_exit(); });
  Stream stream{std::make_shared<File>(std::move(started->output), "the output of " + program),
                expected_size, [process, program] { return check_exit_status(*process, program); }};
  TreeWriter writer(context, nullptr);
  co_return co_await writer.run_task(
      add_stream(context.loop, writer, std::move(stream), std::move(name)));
}

uint64_t estimate_max_chunk_count(const SourceSnapshot& snapshot) {
  // Anchors and unfilled packs add about 3% to the tails, unless many files share an anchor's name.
  const uint64_t unused_size =
      std::max(snapshot.get_tail_size() / 4, snapshot.get_anchor_count() * kPieceSize);
  const uint64_t data_count = (snapshot.get_size() + unused_size) / kPieceSize + 3;
  // Any other pack or stripe, and any manifest chunk or mirror but the last, covers at least this
  // many steps.
  constexpr uint64_t kMinStepsPerChunk = 24;
  const uint64_t parity_count = data_count * kStripeParityCount / kStripeDataCount + 1;
  return data_count + parity_count +
         (data_count + 2 * snapshot.get_entry_count()) / kMinStepsPerChunk + 2;
}

}  // namespace larkspur
