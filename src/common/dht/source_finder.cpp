#include "common/dht/source_finder.hpp"

#include "common/core/async.hpp"
#include "common/dht/record_index.hpp"
#include "common/dht/section_listing.hpp"
#include "common/dht/timers.hpp"

namespace larkspur::dht {

struct SourceFinder::Search {
  ChunkAddress address;
  AddressRange section;
  size_t pending_count;
  Condition changed;
  RecordIndex sources{};
  Result<> result = make_error(ErrorCode::kUnavailable, "no node lists sources");
};

Task<Result<std::vector<RecordPtr>>> SourceFinder::list_sources(std::vector<RecordPtr> directories,
                                                                ChunkAddress address) {
  Search search{
      address,
      AddressRange::from_prefix(address.get_prefix(), context_.get_parameters().section_depth),
      directories.size(), Condition(context_.loop)};
  TaskScope queries(context_.loop);
  for (RecordPtr& directory : directories)
    queries.spawn(ask_directory(std::move(directory), search));
  co_await wait_until(context_.loop, search.changed, kLookupTimeout, [&] {
    return search.pending_count == 0 || search.sources.get_record_count() > 0;
  });
  co_await wait_until(context_.loop, search.changed, kMaxStallTimeout,
                      [&] { return search.pending_count == 0; });
  CO_RETURN_IF_ERROR(search.result);
  co_return known_records_[search.section] = copy_records(search.sources.get_records());
}

Task<> SourceFinder::ask_directory(RecordPtr directory, Search& search) {
  auto listing = co_await query_section(context_, std::move(directory), 0,
                                        known_records_[search.section], search.address);
  --search.pending_count;
  search.changed.notify_all();
  if (!listing) {
    if (!search.result) search.result = std::unexpected(std::move(listing).error());
    co_return;
  }
  search.result = {};
  for (RecordPtr& record : listing->records) {
    if (!revocations_.is_revoked(record->id)) search.sources.insert_if_newer(std::move(record));
  }
}

}  // namespace larkspur::dht
