#include "node/replication/source_announcer.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/backoff.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/dht/timers.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "node/membership/timers.hpp"
#include "node/replication/stored_sections.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentSectionCount = 4;
// With many sections, each is looked up less often, but at least once in kMaxPassInterval.
constexpr Duration kPassIntervalPerSection = 2s;
constexpr Duration kMaxPassInterval = 4 * kHandoffInterval;
// The directory node dials this one before it answers.
constexpr Duration kAnnouncementTimeout = membership::kProbeTimeout + kQueryTimeout;

static_assert(dht::kSourceRenewalInterval + 3 * kMaxPassInterval < dht::kSourceLifetime,
              "a listing outlasts a failed renewal");

}  // namespace

SourceAnnouncer::SourceAnnouncer(ReplicationContext context, ChunkStore& store, OfferSender& sender)
    : context_(context),
      store_(store),
      sender_(sender),
      own_record_changed_(context.loop),
      chunk_requested_(context.loop),
      tasks_(context.loop) {
  context_.membership.add_change_listener([this] {
    if (context_.membership.get_own_record()->sequence != own_sequence_)
      own_record_changed_.notify_all();
  });
  tasks_.spawn(run_passes());
  tasks_.spawn(push_requested_chunks());
}

Task<> SourceAnnouncer::run_passes() {
  Membership& membership = context_.membership;
  const auto has_new_record = [&] {
    return membership.get_own_record()->sequence != own_sequence_;
  };
  // A call would make its receiver useless as a witness of the self-check.
  while (membership.get_reachability() == Reachability::kProbing)
    co_await own_record_changed_.wait();
  for (Backoff backoff(kMinPeerBackoff, kHandoffInterval);;) {
    // A node that has just become reachable publishes its positions meanwhile.
    co_await sleep_for(context_.loop, kPollInterval / 4);
    has_changed_ = has_new_record();
    own_sequence_ = membership.get_own_record()->sequence;
    // The listed bitmaps omit the chunks that the store has found since.
    if (const uint64_t count = store_.get_usage().recovery_count;
        std::exchange(recovery_count_, count) != count) {
      for (auto& [section, listings] : sections_) listings.clear();
    }
    membership.start_table();
    co_await update_sections();
    TaskScope announcements(context_.loop);
    for (auto& [section, listings] : sections_) {
      co_await announcements.wait_until_fewer_than(kMaxConcurrentSectionCount);
      announcements.spawn(announce_section(section, listings));
    }
    co_await announcements.wait_for_all();

    if (has_changed_) backoff.reset();
    const Duration delay = std::clamp(kPassIntervalPerSection * std::ssize(sections_),
                                      backoff.take_delay(), kMaxPassInterval);
    co_await wait_until(context_.loop, own_record_changed_, delay, has_new_record);
  }
}

Task<> SourceAnnouncer::update_sections() {
  const RecordPtr own_record = context_.membership.get_own_record();
  const int depth = context_.get_parameters().section_depth;
  const auto own_section = AddressRange::from_prefix(own_record->id.get_prefix(), depth);
  const auto sections = co_await list_stored_sections(
      store_, depth, own_record->has_positions() ? std::optional(own_section) : std::nullopt);
  if (!sections) {
    // A failing disk may still supply some chunks.
    if (!own_record->has_positions()) sections_.try_emplace(own_section);
    co_return;
  }
  std::erase_if(sections_, [&](const auto& entry) {
    return !std::ranges::binary_search(*sections, entry.first);
  });
  for (const AddressRange section : *sections) sections_.try_emplace(section);
}

Task<> SourceAnnouncer::announce_section(AddressRange section, Listings& listings) {
  auto directories = co_await context_.membership.find_directories(section);
  if (!directories) co_return;
  std::erase_if(listings, [&](const auto& entry) {
    return std::ranges::count(*directories, entry.first, &NodeRecord::id) == 0;
  });
  std::erase_if(*directories, [&](const RecordPtr& directory) {
    const Listing& listing = listings[directory->id];
    return directory->id == context_.get_own_id() ||
           (listing.directory_sequence == directory->sequence &&
            listing.own_sequence == own_sequence_ && context_.get_time() < listing.renewal_time);
  });
  if (directories->empty()) co_return;
  const dht::SourceCoverage coverage = co_await compute_coverage(section);
  TaskScope calls(context_.loop);
  for (const RecordPtr& directory : *directories)
    calls.spawn(send_announcement(directory, coverage, listings[directory->id]));
  co_await calls.wait_for_all();
}

Task<dht::SourceCoverage> SourceAnnouncer::compute_coverage(AddressRange section) {
  dht::SourceCoverage coverage{section};
  // Within its known range the node still receives chunks, which a bitmap would omit.
  if (context_.membership.get_own_record()->has_positions() &&
      context_.membership.get_known_range().contains(section.first)) {
    co_return coverage;
  }
  std::vector<AddressRange> parts(dht::SourceCoverage::kPartCount);
  for (size_t index = 0; index < parts.size(); ++index) parts[index] = coverage.get_part(index);
  const auto summaries = co_await store_.summarize_ranges(std::move(parts));
  for (size_t index = 0; summaries && index < summaries->size(); ++index) {
    if ((*summaries)[index].chunk_count > 0) coverage.add_part(index);
  }
  co_return coverage;
}

Task<> SourceAnnouncer::send_announcement(RecordPtr directory, dht::SourceCoverage coverage,
                                          Listing& listing) {
  const RecordPtr own_record = context_.membership.get_own_record();
  wire::AnnounceSourceRequest request;
  request.set_sender_record(own_record->encoded);
  request.set_range_first(coverage.range.first);
  request.set_range_prefix_length(coverage.range.prefix_length);
  request.set_part_bitmap(std::move(coverage.part_bitmap));
  const auto reply = co_await call_rpc(context_.transport, get_destination(*directory), request,
                                       {.timeout = kAnnouncementTimeout});
  if (!reply) co_return;
  if (reply->body.is_listed()) {
    record_coverage<"replication.source_listed">();
    has_changed_ |= listing.directory_sequence != directory->sequence;
    listing = {directory->sequence, own_record->sequence,
               context_.get_time() + dht::kSourceRenewalInterval};
  }
  for (const std::string& bytes :
       reply->body.requested_addresses() | std::views::take(dht::kMaxRequestedAddressCount)) {
    const auto address = ChunkAddress::from_bytes(bytes);
    if (!address || co_await contains_chunk(store_, *address) != true) continue;
    requested_addresses_.insert(*address);
    chunk_requested_.notify_all();
  }
}

Task<> SourceAnnouncer::push_requested_chunks() {
  while (true) {
    while (requested_addresses_.empty()) co_await chunk_requested_.wait();
    for (const ChunkAddress& address : std::exchange(requested_addresses_, {}))
      co_await push_chunk(address);
  }
}

// One copy serves the reader, and repair makes the others. After a failure, the reader's next
// search repeats the request.
Task<> SourceAnnouncer::push_chunk(ChunkAddress address) {
  const auto members = co_await context_.membership.find_nearest(
      address.get_prefix(), context_.get_parameters().group_size, PositionSet::kActiveAndSyncing);
  if (!members) co_return;
  for (const RecordPtr& member : *members) {
    std::vector<Offer> offers = {{address, {member}}};
    const auto results = co_await sender_.send_offers(std::move(offers), OfferKind::kHandoff);
    if (results.front().stored_count > 0) co_return;
  }
}

}  // namespace larkspur::replication
