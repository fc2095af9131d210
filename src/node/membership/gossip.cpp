#include "node/membership/gossip.hpp"

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

constexpr int kMaxBatchSize = 128;
constexpr size_t kMaxEvictedPeerCount = 128;
// Each ring alone reaches every sibling.
constexpr size_t kRoutineReceiverCount = 2;
// The few records of one join pass without a delay.
constexpr double kBurstCount = 8;
// One faulty or dishonest monitor must not make the whole section dial a node.
constexpr int kConfirmationCount = 2;
// Refuted reports count too, so this bounds the dials that two colluders can cause in a minute.
constexpr int kMaxReportCountPerReporter = 32;
// The subjects may be stopping too, so a shutdown is also sent to this many other siblings.
constexpr size_t kShutdownReceiverCount = 4;

Task<Result<>> wait_for_tasks(TaskScope& scope) {
  co_await scope.wait_for_all();
  co_return {};
}

}  // namespace

Gossip::Gossip(LocalView& view, Admission& admission, RpcServer& server)
    : view_(view), admission_(admission), woken_(view.context.loop), scope_(view.context.loop) {
  server.add_method(this, &Gossip::receive_gossip);
  scope_.spawn(send_news());
}

void Gossip::spread_record(RecordPtr record) {
  const uint64_t id_prefix = record->id.get_prefix();
  // An active node with a new record has not restarted, so it ran while it was reported.
  const auto accuses_node = [&](const Report& report) {
    return report.accuses(id_prefix, view_.get_time()) &&
           report.subject_sequence < record->sequence;
  };
  if (record->has_active_positions() && std::ranges::any_of(reports_, accuses_node))
    view_.health.record_starvation();
  has_urgent_record_ = true;
  spread_positions(std::move(record));
}

void Gossip::spread_positions(RecordPtr record) {
  const uint64_t id_prefix = record->id.get_prefix();
  unsent_records_[id_prefix] = std::move(record);
  woken_.notify_all();
}

Task<> Gossip::announce_shutdown() {
  if (!view_.get_own_record()->has_positions()) co_return;
  view_.own.sign_final_record();
  wire::GossipRequest request;
  request.add_records(view_.get_own_record()->encoded);
  std::vector<RecordPtr> receivers = list_receivers();
  for (RecordPtr& sibling : view_.table.get_index().sample_dialable(
           view_.context.random, kShutdownReceiverCount, view_.table.get_sibling_range())) {
    if (std::ranges::count(receivers, sibling) == 0) receivers.push_back(std::move(sibling));
  }
  EventLoop& loop = view_.context.loop;
  TaskScope requests(loop);
  for (RecordPtr& receiver : receivers)
    requests.spawn(send_request(std::move(receiver), request.SerializeAsString()));
  std::ignore = co_await run_with_timeout(loop, 2 * kRedialDelay, wait_for_tasks(requests));
}

void Gossip::report_failure(const NodeRecord& subject, bool is_conclusive) {
  const RecordPtr own_record = view_.get_own_record();
  own_sequence_ = std::max(own_sequence_ + 1, own_record->sequence);
  wire::FailureReport message;
  message.set_reporter_id_prefix(own_record->id.get_prefix());
  message.set_subject_id_prefix(subject.id.get_prefix());
  message.set_sequence(own_sequence_);
  message.set_subject_sequence(subject.sequence);
  message.set_is_conclusive(is_conclusive);
  if (const Report report = decode_report(message, own_record->key); is_needed(report)) {
    add_report(report, view_.context.get_codec().sign(view_.own.get_key_pair(), message));
  }
}

int64_t Gossip::count_reports(uint64_t id_prefix, uint64_t min_subject_sequence) const {
  return std::ranges::count_if(reports_, [&, now = view_.get_time()](const Report& report) {
    return report.accuses(id_prefix, now) && report.subject_sequence >= min_subject_sequence;
  });
}

bool Gossip::is_confirmed(uint64_t id_prefix, uint64_t min_subject_sequence) const {
  return count_reports(id_prefix, min_subject_sequence) >= kConfirmationCount;
}

bool Gossip::has_conclusive_report(uint64_t id_prefix, uint64_t min_subject_sequence) const {
  return std::ranges::any_of(reports_, [&, now = view_.get_time()](const Report& report) {
    return report.is_conclusive && report.accuses(id_prefix, now) &&
           report.subject_sequence >= min_subject_sequence;
  });
}

bool Gossip::is_confirmed_by_relays(const NodeRecord& subject) const {
  int report_count = 0;
  for (const RelayAddress& relay : subject.route.relays) {
    const bool has_reported =
        std::ranges::any_of(reports_, [&, now = view_.get_time()](const Report& report) {
          return report.accuses(subject.id.get_prefix(), now) &&
                 report.subject_sequence == subject.sequence && report.reporter_key == relay.key;
        });
    if (!has_reported && !view_.evicted_keys.contains(relay.key.get_prefix())) return false;
    if (has_reported) ++report_count;
  }
  return report_count >= kConfirmationCount;
}

void Gossip::record_eviction(RecordPtr record) {
  if (evicted_records_.size() == kMaxEvictedPeerCount)
    evicted_records_.erase(evicted_records_.begin());
  evicted_records_.push_back(std::move(record));
}

void Gossip::refute_reports(uint64_t id_prefix) {
  for (Report& report : reports_) report.is_refuted |= report.subject_id_prefix == id_prefix;
}

// An evicted peer that answers with the reported record has not restarted, so a partition can have
// caused all reports. Resent to its other side, they would make that side probe its own nodes.
void Gossip::handle_admission(const NodeRecord& peer) {
  refute_reports(peer.id.get_prefix());
  const bool is_report_false = std::ranges::any_of(reports_, [&](const Report& report) {
    return report.subject_id_prefix == peer.id.get_prefix() &&
           report.subject_sequence == peer.sequence;
  });
  if (!is_report_false) return;
  for (Report& report : reports_) report.is_refuted |= !view_.find_peer(report.subject_id_prefix);
}

void Gossip::resend_reports(const RecordPtr& receiver, const std::set<uint64_t>* subjects) {
  resend_withdrawals(receiver, subjects);
  // A sibling has reached these since, and would take an old report for a new one.
  std::set<uint64_t> returning;
  for (const RecordPtr& peer : view_.evicted_peers.list_returning_peers(view_.get_time()))
    returning.insert(peer->id.get_prefix());
  wire::GossipRequest request;
  for (const Report& report : reports_) {
    if (report.accuses(report.subject_id_prefix, view_.get_time()) &&
        !returning.contains(report.subject_id_prefix) &&
        (subjects == nullptr || subjects->contains(report.subject_id_prefix))) {
      *request.add_failure_reports() = report.envelope;
      const RecordPtr subject = view_.find_peer(report.subject_id_prefix);
      if (subject && subject->sequence > report.subject_sequence)
        request.add_records(subject->encoded);
    }
    const int count = request.failure_reports_size();
    if (count == kMaxBatchSize || (count > 0 && &report == &reports_.back()))
      scope_.spawn(send_request(receiver, std::exchange(request, {}).SerializeAsString()));
  }
}

void Gossip::resend_withdrawals(const RecordPtr& receiver, const std::set<uint64_t>* subjects) {
  const std::vector<RecordPtr> records =
      view_.evicted_peers.list_withdrawals_since(view_.get_time() - kMaxFailureDetectionTime);
  // The flood misses a node only if several of its monitors have stopped too.
  if (records.size() < kShutdownReceiverCount) return;
  wire::GossipRequest request;
  for (const RecordPtr& record : records) {
    if (subjects == nullptr || subjects->contains(record->id.get_prefix()))
      request.add_records(record->encoded);
    const int count = request.records_size();
    if (count == kMaxBatchSize || (count > 0 && &record == &records.back()))
      scope_.spawn(send_request(receiver, std::exchange(request, {}).SerializeAsString()));
  }
}

Task<Result<wire::GossipResponse>> Gossip::receive_gossip(const wire::GossipRequest& request,
                                                          IncomingRequest& incoming) {
  if (std::max(request.records_size(), request.failure_reports_size()) > kMaxBatchSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "records has {} and failure_reports {}, the limit of each is {}",
                         request.records_size(), request.failure_reports_size(), kMaxBatchSize);
  }
  // An unauthenticated peer must not be able to cause checks of reports, or to replay one or an
  // evicted record.
  const RecordPtr sibling = view_.find_sibling(incoming.peer_key);
  for (const std::string& encoded : request.records()) {
    // An honest sender has verified them all, so the first invalid one ends the signature checks.
    CO_ASSIGN_OR_RETURN(RecordPtr record, view_.context.records.verify_record(encoded));
    receive_record(std::move(record), incoming.peer_key, sibling);
  }
  if (sibling) {
    for (const wire::Signed& envelope : request.failure_reports())
      receive_report(envelope, *sibling);
    dispute_reports(request, sibling);
  }
  co_return wire::GossipResponse();
}

void Gossip::receive_record(RecordPtr record, const PublicKey& sender_key,
                            const RecordPtr& sibling) {
  if (sibling) {
    admission_.nominate_reached_node(record);
    // Honest nodes pass on the return of an evicted peer unverified, so that is no second report.
    if (admission_.find_candidate(record->id.get_prefix()) &&
        !view_.evicted_peers.contains(record->id))
      view_.report_sibling(record, sibling->id.get_prefix());
  } else {
    if (record->key == sender_key) view_.report_sibling(record);
    admission_.nominate_candidate(record, Admission::Source::kUnverifiedReport);
  }
  const uint64_t fingerprint = dht::compute_fingerprint(*record);
  if (!view_.new_positions.contains(fingerprint)) return;
  view_.new_positions.erase_key(fingerprint);
  spread_positions(std::move(record));
}

void Gossip::receive_report(const wire::Signed& envelope, const NodeRecord& sender) {
  const auto message = parse_message<wire::FailureReport>(envelope.body());
  if (!message) return;
  RecordPtr reporter = view_.find_peer(message->reporter_id_prefix());
  for (const RecordPtr& peer : evicted_records_) {
    if (peer->is_relayed() && peer->id.get_prefix() == message->reporter_id_prefix())
      reporter = peer;
  }
  if (!reporter || view_.revocations.is_revoked(reporter->id)) return;
  const Report report = decode_report(*message, reporter->key);
  if (is_needed(report) &&
      view_.context.get_codec().verify<wire::FailureReport>(reporter->key, envelope)) {
    add_report(report, envelope);
    confirm_late_report(*message, sender);
  }
}

// A starved node can miss all reports, and no other node would ever confirm its own.
void Gossip::confirm_late_report(const wire::FailureReport& report, const NodeRecord& sender) {
  const uint64_t id_prefix = report.subject_id_prefix();
  if (report.reporter_id_prefix() != sender.id.get_prefix() || count_reports(id_prefix, 0) != 1)
    return;
  const auto subject = std::ranges::find_if(evicted_records_, [&](const RecordPtr& record) {
    return record->id.get_prefix() == id_prefix && record->sequence == report.subject_sequence();
  });
  if (subject != evicted_records_.end() && view_.evicted_peers.is_absent((*subject)->id))
    report_failure(**subject, true);
}

// The sender counts these reports even if this node does not know their reporters. Its connection
// is open, while the other receivers of gossip may need handshakes that stall.
void Gossip::dispute_reports(const wire::GossipRequest& request, const RecordPtr& sender) {
  std::optional<uint64_t> reported_sequence;
  for (const wire::Signed& envelope : request.failure_reports()) {
    const auto message = parse_message<wire::FailureReport>(envelope.body());
    if (message && message->subject_id_prefix() == view_.get_own_record()->id.get_prefix())
      reported_sequence = std::max(reported_sequence.value_or(0), message->subject_sequence());
  }
  if (!reported_sequence) return;
  if (const uint64_t sequence = view_.get_own_record()->sequence;
      reported_sequence >= sequence && view_.get_time() >= next_dispute_time_) {
    next_dispute_time_ = view_.get_time() + kProbeTimeout;
    view_.own.exceed_sequence(sequence + 1);
  }
  wire::GossipRequest dispute;
  dispute.add_records(view_.get_own_record()->encoded);
  scope_.spawn(send_request(sender, dispute.SerializeAsString()));
}

Gossip::Report Gossip::decode_report(const wire::FailureReport& message,
                                     const PublicKey& reporter_key) const {
  const RecordPtr& own_record = view_.get_own_record();
  const uint64_t id_prefix = message.subject_id_prefix();
  const RecordPtr subject =
      id_prefix == own_record->id.get_prefix() ? own_record : view_.find_peer(id_prefix);
  return {.reporter_id_prefix = message.reporter_id_prefix(),
          .reporter_key = reporter_key,
          .subject_id_prefix = id_prefix,
          .sequence = message.sequence(),
          .subject_sequence = message.subject_sequence(),
          .expiry_time = view_.get_time() + kMaxFailureDetectionTime,
          .is_from_relay = subject && has_relay(*subject, reporter_key),
          .is_conclusive = message.is_conclusive()};
}

bool Gossip::is_needed(const Report& report) {
  const uint64_t subject = report.subject_id_prefix;
  const RecordPtr peer = view_.find_peer(subject);
  // Reports that the peer has disputed must not suppress those about its current record.
  const uint64_t min_sequence = peer ? std::min(peer->sequence, report.subject_sequence) : 0;
  const bool adds_evidence =
      report.is_from_relay ||
      (report.is_conclusive && !has_conclusive_report(subject, min_sequence));
  if ((is_confirmed(subject, min_sequence) && !adds_evidence) ||
      !view_.table.get_sibling_range().contains(subject)) {
    return false;
  }
  if (peer && is_confirmed_by_relays(*peer)) return false;
  remove_expired_reports();
  const auto expired = expired_sequences_.find(report.reporter_id_prefix);
  if (expired != expired_sequences_.end() && report.sequence <= expired->second) return false;
  int reporter_count = 0;
  for (const Report& known : reports_) {
    if (known.reporter_id_prefix != report.reporter_id_prefix) continue;
    if (known.sequence == report.sequence ||
        (known.accuses(subject, view_.get_time()) && known.subject_sequence >= min_sequence))
      return false;
    ++reporter_count;
  }
  return reporter_count < kMaxReportCountPerReporter;
}

void Gossip::add_report(const Report& report, wire::Signed envelope) {
  reports_.emplace_back(report).envelope = envelope;
  unsent_reports_.push_back(std::move(envelope));
  woken_.notify_all();
  const RecordPtr own_record = view_.get_own_record();
  if (report.subject_id_prefix == own_record->id.get_prefix() &&
      report.subject_sequence == own_record->sequence) {
    record_coverage<"gossip.report_refuted">();
    view_.own.exceed_sequence(own_record->sequence + 1);
  }
  on_report(report.subject_id_prefix);
}

void Gossip::remove_expired_reports() {
  if (expired_sequences_.size() > 2 * dht::kMaxPeerCount) {
    erase_if(expired_sequences_, [&](const auto& entry) { return !view_.find_peer(entry.first); });
  }
  std::erase_if(reports_, [&, now = view_.get_time()](const Report& report) {
    if (now < report.expiry_time) return false;
    uint64_t& sequence = expired_sequences_[report.reporter_id_prefix];
    sequence = std::max(sequence, report.sequence);
    return true;
  });
}

Task<> Gossip::send_news() {
  TokenBucket bucket(1 / to_seconds(kRedialDelay), kBurstCount, view_.get_time());
  while (true) {
    while (unsent_records_.empty() && unsent_reports_.empty()) co_await woken_.wait();
    bucket.remove_tokens(1, view_.get_time());
    wire::GossipRequest request;
    while (!unsent_records_.empty() && request.records_size() < kMaxBatchSize) {
      request.add_records(unsent_records_.extract(unsent_records_.begin()).mapped()->encoded);
    }
    while (!unsent_reports_.empty() && request.failure_reports_size() < kMaxBatchSize) {
      *request.add_failure_reports() = std::move(unsent_reports_.back());
      unsent_reports_.pop_back();
    }
    const std::string body = request.SerializeAsString();
    std::vector<RecordPtr> receivers = list_receivers();
    // Under overload the tables differ, so the rings have gaps.
    if (!has_urgent_record_ && request.failure_reports().empty() &&
        !view_.health.is_near_overload())
      receivers.resize(std::min(receivers.size(), kRoutineReceiverCount));
    has_urgent_record_ &= !unsent_records_.empty();
    for (RecordPtr& receiver : receivers) scope_.spawn(send_request(std::move(receiver), body));
    co_await sleep_for(view_.context.loop, bucket.get_delay(1, view_.get_time()));
    // A message costs more than the records in it, so a delayed node sends larger batches.
    if (view_.health.is_delayed()) {
      co_await wait_until(view_.context.loop, woken_, kProbeHedgeDelay,
                          [this] { return !unsent_reports_.empty(); });
    } else if (view_.health.is_near_overload()) {
      co_await wait_until(view_.context.loop, woken_, kProbeHedgeDelay / 2,
                          [this] { return has_urgent_record_ || !unsent_reports_.empty(); });
    }
  }
}

// A lost request is not repeated: the receiver has other monitors, and compares its table.
Task<> Gossip::send_request(RecordPtr receiver, std::string body) {
  Message message{std::move(body), {}};
  std::ignore = co_await view_.context.transport.call(
      get_destination(*receiver), Rpc<wire::GossipRequest>::kMethod, std::move(message),
      {.timeout = kProbeTimeout});
}

}  // namespace larkspur::membership
