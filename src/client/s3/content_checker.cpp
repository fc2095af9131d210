#include "client/s3/content_checker.hpp"

#include "client/archive/same_content.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::s3 {
namespace {

constexpr Duration kMaxReaderAge = 2s;

}  // namespace

Task<Result<Payload>> ContentChecker::fetch_redundant_chunk(
    ChunkAddress address, const std::function<void()>& on_overdue) {
  return job_.get_client().fetch_chunk(address, [on_overdue](const Error& error) {
    if (is_missing_chunk(error.code)) on_overdue();
    return true;
  });
}

std::shared_ptr<ArchiveReader> ContentChecker::open_reader() {
  const TimePoint now = job_.get_loop().get_time();
  std::shared_ptr<ArchiveReader> reader = reader_.lock();
  if (reader && now - reader_open_time_ < kMaxReaderAge) return reader;
  reader = std::make_shared<ArchiveReader>(job_.get_loop(), static_cast<ChunkSource&>(*this));
  reader_ = reader;
  reader_open_time_ = now;
  return reader;
}

Task<Result<bool>> ContentChecker::read_file(ArchiveReader& reader, Entry file,
                                             std::function<bool(std::string_view)> accepts_bytes) {
  ++read_count_;
  const ScopeExit end_read([this] { --read_count_; });
  const uint64_t size = file.get_totals().size;
  RangeReader range(reader, std::move(file), 0, size);
  while (true) {
    const size_t read_ahead_count = job_.get_read_ahead_bytes() / kPieceSize / read_count_;
    CO_ASSIGN_OR_RETURN(const Payload bytes,
                        co_await range.read_next(std::max<size_t>(read_ahead_count, 1)));
    if (bytes.get_size() == 0) co_return true;
    if (!accepts_bytes(bytes.get_bytes())) co_return false;
  }
}

Task<Result<>> ContentChecker::check_readable(Entry file) {
  if (file.spans.empty()) co_return {};
  const auto reader = open_reader();
  CO_RETURN_IF_ERROR(
      co_await read_file(*reader, std::move(file), [](std::string_view) { return true; }));
  co_return {};
}

Task<Result<bool>> ContentChecker::compare_file(Entry file, Payload content) {
  const auto reader = open_reader();
  LeafCursor leaves(*reader, file);
  CO_ASSIGN_OR_RETURN(const std::optional<Leaf> first_leaf, co_await leaves.read_next());
  if (!first_leaf || !first_leaf->span.slice.stripe) co_return false;
  std::string_view expected = content.get_bytes();
  const auto consume_prefix = [&](std::string_view bytes) {
    if (!expected.starts_with(bytes)) return false;
    expected.remove_prefix(bytes.size());
    return true;
  };
  co_return co_await read_file(*reader, file, consume_prefix);
}

Task<Result<bool>> ContentChecker::has_content(Entry file, Payload content) {
  if (file.metadata.type != EntryType::kFile || file.get_totals().size != content.get_size())
    co_return false;
  const Result<bool> is_equal = co_await compare_file(std::move(file), std::move(content));
  if (!is_equal && is_unreadable_entry(is_equal.error().code)) co_return false;
  co_return is_equal;
}

}  // namespace larkspur::s3
