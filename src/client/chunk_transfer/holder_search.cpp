#include "client/chunk_transfer/holder_search.hpp"

#include "common/core/coverage_probe.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kMaxGuessedFailureCount = 2;
constexpr size_t kSectionCandidateCount = 16;

}  // namespace

HolderSearch::HolderSearch(const ClientContext& context, GroupLocator& locator,
                           const ChunkAddress& address, Condition& changed, bool is_urgent)
    : context_(context),
      locator_(locator),
      address_(address),
      changed_(changed),
      lookups_(context.loop) {
  nodes_ = locator.rank_listed_holders(address);
  if (!nodes_.empty()) return;
  if (is_urgent) nodes_ = locator.rank_cached_holders(address);
  start_holder_lookup();
}

std::vector<RecordPtr> HolderSearch::list_candidates(bool accepts_unconfirmed) const {
  const size_t failure_count =
      std::ranges::count_if(errors_, [](const auto& entry) { return entry.second.has_value(); });
  if (stage_ == Stage::kCache ? failure_count >= kMaxGuessedFailureCount
                              : is_lookup_running_ && !accepts_unconfirmed) {
    return {};
  }
  const auto section =
      AddressRange::from_prefix(address_.get_prefix(), context_.get_parameters().section_depth);
  std::vector<RecordPtr> candidates;
  for (const RecordPtr& node : nodes_) {
    // The first listings of a lookup name only its next hops.
    if (is_lookup_running_ && !section.contains(node->id.get_prefix())) continue;
    if (candidates.size() < kSectionCandidateCount && !errors_.contains(node->id))
      candidates.push_back(node);
  }
  const size_t limit = candidates.size() + kSectionCandidateCount;
  for (const RecordPtr& source : sources_) {
    if (candidates.size() < limit && !errors_.contains(source->id)) candidates.push_back(source);
  }
  return candidates;
}

bool HolderSearch::widen_search() {
  if (is_lookup_running_ || is_source_search_running_ || !list_candidates(false).empty())
    return true;
  if (stage_ == Stage::kCache) {
    start_holder_lookup();
  } else if (stage_ == Stage::kLookup && (!lookup_error_ || locator_.has_unranked_responder()) &&
             count_busy_members() < context_.get_parameters().get_majority()) {
    // A member is busy only for a chunk that it has, so asking the section would only add load.
    start_section_search();
  } else {
    if (stage_ == Stage::kSection) locator_.start_omission_check(address_);
    return false;
  }
  return true;
}

size_t HolderSearch::count_requests() const {
  const auto is_asked = [&](const RecordPtr& node) {
    const auto entry = errors_.find(node->id);
    return entry != errors_.end() && !entry->second;
  };
  return std::ranges::count_if(nodes_, is_asked) + std::ranges::count_if(sources_, is_asked);
}

void HolderSearch::start_section_search() {
  record_coverage<"read.section_search">();
  stage_ = Stage::kSection;
  is_source_search_running_ = true;
  lookups_.spawn(find_sources());
  if (lookup_error_) return;
  is_lookup_running_ = true;
  lookups_.spawn(run_lookup(locator_.find_neighborhood(address_)));
}

Task<> HolderSearch::find_sources() {
  auto sources = co_await locator_.find_sources(address_);
  is_source_search_running_ = false;
  changed_.notify_all();
  if (sources) {
    sources_ = *std::move(sources);
  } else if (!lookup_error_) {
    lookup_error_ = sources.error();
  }
}

void HolderSearch::start_holder_lookup() {
  stage_ = Stage::kLookup;
  is_lookup_running_ = true;
  lookups_.spawn(run_lookup(locator_.find_holders(address_, [this](std::vector<RecordPtr> ranking) {
    // The chunk's arrival cancels the lookup before it has cached anything.
    for (const RecordPtr& record : ranking) locator_.add_record(record);
    nodes_ = std::move(ranking);
    changed_.notify_all();
  })));
}

void HolderSearch::forget_requests() {
  std::erase_if(errors_, [](const auto& entry) {
    return !entry.second || entry.second->code == ErrorCode::kBusy;
  });
}

Error HolderSearch::describe_failure() const {
  if (lookup_error_) {
    return {lookup_error_->code, fmt::format("cannot find the holders of chunk {}: {}",
                                             address_.to_hex(), lookup_error_->message)};
  }
  Error failure{count_busy_members() > 0 ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
                fmt::format("none of the {} nearest nodes supplied chunk {}", errors_.size(),
                            address_.to_hex())};
  const size_t absence_count = std::ranges::count_if(errors_, [](const auto& entry) {
    const std::optional<Error>& error = entry.second;
    return error && error->is_answer &&
           (error->code == ErrorCode::kNotFound || error->code == ErrorCode::kUnavailable ||
            error->code == ErrorCode::kCorruptData);
  });
  failure.is_answer = failure.code == ErrorCode::kUnavailable && 2 * absence_count > errors_.size();
  for (const RecordPtr& member : members_) {
    // After forget_requests, a member that has left its section is not asked again.
    const auto entry = errors_.find(member->id);
    if (entry == errors_.end() || !entry->second) continue;
    failure.message +=
        fmt::format("; {}: {}", member->endpoint.to_text(), get_error_name(entry->second->code));
  }
  return failure;
}

Task<> HolderSearch::run_lookup(Task<Result<std::vector<RecordPtr>>> lookup) {
  auto nodes = co_await lookup;
  is_lookup_running_ = false;
  changed_.notify_all();
  if (!nodes) {
    lookup_error_ = nodes.error();
    co_return;
  }
  nodes_ = *std::move(nodes);
  if (stage_ != Stage::kLookup) co_return;
  members_ = nodes_;
  members_.resize(std::min(nodes_.size(), context_.get_parameters().group_size));
}

size_t HolderSearch::count_busy_members() const {
  return std::ranges::count_if(members_, [&](const RecordPtr& member) {
    const auto entry = errors_.find(member->id);
    return entry != errors_.end() && entry->second && entry->second->code == ErrorCode::kBusy;
  });
}

}  // namespace larkspur::chunk_transfer
