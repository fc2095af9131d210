#include "node/replication/comparer.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxRunningCount = 32;
// Each dial takes an entry of a household's NAT table for a minute or more.
constexpr double kDialsPerSecond = 12;
constexpr double kDialBurstSize = 64;
// This share of the transport's budget is left to probes, dial-backs and uploads.
constexpr double kReservedDialBudget = 0.5;

}  // namespace

Comparer::Comparer(ReplicationContext context, SectionTracker& section, SourceTracker& sources,
                   ListClient& client, RemoteLists& lists, Listener on_comparison)
    : context_(context),
      section_(section),
      sources_(sources),
      client_(client),
      lists_(lists),
      on_comparison_(std::move(on_comparison)),
      routine_peer_(context.random()),
      dials_(kDialsPerSecond, kDialBurstSize, context.get_time()),
      changed_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(dispatch_comparisons());
}

void Comparer::request_comparison(uint64_t peer) {
  if (due_peers_.try_emplace(peer).second) changed_.notify_all();
}

void Comparer::restart_comparison(uint64_t peer) {
  if (const auto running = running_peers_.find(peer); running != running_peers_.end())
    running->second = false;
  resume_times_.erase(peer);
  request_comparison(peer);
}

void Comparer::announce_lists(uint64_t peer) {
  if (!is_announced(peer)) force_announcement(peer);
}

void Comparer::force_announcement(uint64_t peer) {
  due_peers_[peer] = true;
  changed_.notify_all();
}

void Comparer::record_announcement(uint64_t peer, uint64_t fingerprint) {
  announced_fingerprints_.erase(peer);
  if (fingerprint != 0) announced_fingerprints_[peer] = fingerprint;
}

void Comparer::compare_next_peer(bool is_forced) {
  const placement::Fingerprints& fingerprints = section_.get_index().get_fingerprints();
  if (fingerprints.empty()) return;
  const auto advance_peer = [&] {
    const auto next = fingerprints.upper_bound(routine_peer_);
    return routine_peer_ = (next == fingerprints.end() ? fingerprints.begin() : next)->first;
  };
  const bool has_changed = fingerprints != announced_fingerprints_;
  for (size_t count = 0; has_changed && count < fingerprints.size(); ++count) {
    if (!is_announced(advance_peer()) && !due_peers_.contains(routine_peer_))
      return announce_lists(routine_peer_);
  }
  if (has_changed) {
    const auto is_obsolete = [&](const auto& entry) { return !fingerprints.contains(entry.first); };
    announced_fingerprints_.erase(
        std::ranges::remove_if(announced_fingerprints_, is_obsolete).begin(),
        announced_fingerprints_.end());
  }
  // A peer may have forgotten what it has seen, and one without lists compares with nobody.
  if (is_forced) force_announcement(advance_peer());
}

void Comparer::remove_peer(uint64_t peer) {
  announced_fingerprints_.erase(peer);
  due_peers_.erase(peer);
}

bool Comparer::is_announced(uint64_t peer) const {
  const uint64_t fingerprint = section_.get_index().get_fingerprint(peer);
  const auto announced = announced_fingerprints_.find(peer);
  return fingerprint == 0 ||
         (announced != announced_fingerprints_.end() && announced->second == fingerprint);
}

Task<> Comparer::dispatch_comparisons() {
  while (true) {
    if (due_peers_.empty() && resume_times_.empty()) co_await changed_.wait();
    co_await sleep_for(context_.loop, kBatchDelay);
    start_due_comparisons();
    co_await changed_.wait_for(due_peers_.empty() ? kForwardingDelay : kPollInterval / 4);
  }
}

void Comparer::start_due_comparisons() {
  std::erase_if(resume_times_,
                [&](const auto& entry) { return entry.second <= context_.get_time(); });
  // Starting at the own id, nodes that compare with all peers at once do not ask the same one
  // first.
  auto due = due_peers_.lower_bound(section_.get_view()->own_id_prefix);
  for (size_t count = due_peers_.size(); count > 0 && running_peers_.size() < kMaxRunningCount;
       --count) {
    if (due == due_peers_.end()) due = due_peers_.begin();
    const auto [id_prefix, should_announce] = *due++;
    if (resume_times_.contains(id_prefix) || running_peers_.contains(id_prefix) ||
        sources_.is_backing_off(id_prefix))
      continue;
    if (const placement::SectionNode* peer = section_.get_view()->find_peer(id_prefix)) {
      if (!context_.transport.is_connected(peer->record->key)) {
        if (dials_.count_tokens(context_.get_time()) < 1 ||
            context_.transport.get_dial_budget() < kReservedDialBudget)
          continue;
        dials_.remove_tokens(1, context_.get_time());
      }
      running_peers_[id_prefix] = true;
      tasks_.spawn(run_comparison(peer->record, should_announce));
    }
    due_peers_.erase(id_prefix);
  }
}

Task<> Comparer::run_comparison(RecordPtr peer, bool should_announce) {
  const uint64_t id_prefix = peer->id.get_prefix();
  const Result<PeerReport> report = co_await compare_lists(peer, should_announce);
  const bool has_succeeded = report.has_value();
  if (running_peers_.at(id_prefix)) {
    if (has_succeeded) resume_times_[id_prefix] = context_.get_time() + kForwardingDelay;
    on_comparison_(id_prefix, report);
  }
  if (!has_succeeded) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(kPollInterval / 4));
    due_peers_[id_prefix] |= should_announce;
  }
  running_peers_.erase(id_prefix);
  changed_.notify_all();
}

Task<Result<PeerReport>> Comparer::compare_lists(RecordPtr peer, bool should_announce) {
  CO_RETURN_IF_ERROR(co_await section_.update_index());
  const uint64_t id_prefix = peer->id.get_prefix();
  const placement::ViewPtr view = section_.get_view();
  const auto check_view = [&]() -> Result<> {
    const placement::SectionView& current = *section_.get_view();
    if (current.find_peer(id_prefix) != nullptr &&
        current.parameters.section_depth == view->parameters.section_depth)
      return {};
    return make_error(ErrorCode::kBusy, "the peer has left, or section_depth has changed");
  };
  CO_RETURN_IF_ERROR(check_view());
  wire::CompareListsRequest request;
  request.set_section_depth(view->parameters.section_depth);
  const BandMask band_mask = view->find_node(view->own_id_prefix)->get_band_mask();
  request.set_band_mask(band_mask.get_low_word());
  request.set_high_band_mask(band_mask.encode_high_bytes());
  request.set_known_fingerprint(lists_.compute_known_fingerprint(id_prefix));
  if (should_announce) request.set_own_fingerprint(section_.get_index().get_fingerprint(id_prefix));
  CO_ASSIGN_OR_RETURN(const auto comparison, co_await client_.compare_lists(peer, request, view));
  CO_RETURN_IF_ERROR(check_view());
  if (should_announce) record_announcement(id_prefix, request.own_fingerprint());
  if (comparison.summaries) lists_.replace_lists(id_prefix, *comparison.summaries);
  co_return comparison.report;
}

}  // namespace larkspur::replication
