#include "membership/gossip.hpp"

namespace larkspur::membership {
namespace {

constexpr int kMaxBatchSize = 128;
// The few records of one join pass without a delay.
constexpr double kBurstCount = 8;
// One faulty or dishonest monitor must not make the whole section dial a node.
constexpr int kConfirmationCount = 2;
constexpr int kMaxReportCountPerReporter = 32;

uint64_t compute_report_key(const wire::FailureReport& report) {
  return SeededRandom(report.nonce())() ^ report.reporter_id_prefix();
}

}  // namespace

Gossip::Gossip(LocalView& view, Admission& admission, RpcServer& server)
    : view_(view),
      admission_(admission),
      seen_reports_(view.context.loop, 5 * kReportLifetime, 4 * dht::kMaxPeerCount),
      woken_(view.context.loop),
      scope_(view.context.loop) {
  server.add_method(this, &Gossip::receive_gossip);
  scope_.spawn(send_news());
}

void Gossip::spread_record(RecordPtr record) {
  const uint64_t id_prefix = record->id.get_prefix();
  unsent_records_[id_prefix] = std::move(record);
  woken_.notify_all();
}

void Gossip::report_failure(uint64_t subject_id_prefix) {
  wire::FailureReport report;
  report.set_reporter_id_prefix(view_.get_own_record()->id.get_prefix());
  report.set_subject_id_prefix(subject_id_prefix);
  report.set_nonce(view_.context.random());
  if (!is_needed(report)) return;
  add_report(report, view_.context.get_codec().sign(view_.own.get_key_pair(), report));
}

bool Gossip::is_confirmed(uint64_t id_prefix) const {
  const TimePoint min_time = view_.get_time() - kReportLifetime;
  return std::ranges::count_if(reports_, [&](const Report& report) {
           return report.subject_id_prefix == id_prefix && report.time > min_time;
         }) >= kConfirmationCount;
}

void Gossip::clear_reports(uint64_t id_prefix) {
  std::erase_if(reports_,
                [&](const Report& report) { return report.subject_id_prefix == id_prefix; });
}

Task<Result<wire::GossipResponse>> Gossip::receive_gossip(const wire::GossipRequest& request,
                                                          IncomingRequest& incoming) {
  if (std::max(request.records_size(), request.failure_reports_size()) > kMaxBatchSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "records has {} and failure_reports {}, the limit of each is {}",
                         request.records_size(), request.failure_reports_size(), kMaxBatchSize);
  }
  for (const std::string& encoded : request.records()) {
    // An honest sender has verified them all, so the first invalid one ends the signature checks.
    CO_ASSIGN_OR_RETURN(RecordPtr record, view_.context.records.verify_record(encoded));
    admission_.nominate_candidate(std::move(record), Admission::Source::kHearsay);
  }
  // A report does not expire, so a stranger must not be able to replay one.
  const auto is_caller = [&](const RecordPtr& peer) { return peer->key == incoming.peer_key; };
  if (!request.failure_reports().empty() &&
      std::ranges::any_of(view_.table.get_siblings(), is_caller)) {
    for (const wire::Signed& envelope : request.failure_reports()) receive_report(envelope);
  }
  co_return wire::GossipResponse();
}

void Gossip::receive_report(const wire::Signed& envelope) {
  const auto report = parse_message<wire::FailureReport>(envelope.body());
  const RecordPtr reporter = report ? view_.find_peer(report->reporter_id_prefix()) : nullptr;
  if (reporter && is_needed(*report) &&
      view_.context.get_codec().verify<wire::FailureReport>(reporter->key, envelope)) {
    add_report(*report, envelope);
  }
}

bool Gossip::is_needed(const wire::FailureReport& report) {
  const uint64_t subject = report.subject_id_prefix();
  if (seen_reports_.contains(compute_report_key(report)) || is_confirmed(subject) ||
      !view_.table.get_sibling_range().contains(subject)) {
    return false;
  }
  const TimePoint min_time = view_.get_time() - kReportLifetime;
  std::erase_if(reports_, [&](const Report& known) { return known.time <= min_time; });
  int reporter_count = 0;
  for (const Report& known : reports_) {
    if (known.reporter_id_prefix != report.reporter_id_prefix()) continue;
    if (known.subject_id_prefix == subject) return false;
    ++reporter_count;
  }
  return reporter_count < kMaxReportCountPerReporter;
}

void Gossip::add_report(const wire::FailureReport& report, wire::Signed envelope) {
  seen_reports_.insert_key(compute_report_key(report));
  reports_.push_back({report.reporter_id_prefix(), report.subject_id_prefix(), view_.get_time()});
  unsent_reports_.push_back(std::move(envelope));
  woken_.notify_all();
  on_report(report.subject_id_prefix());
}

Task<> Gossip::send_news() {
  TokenBucket bucket(1 / to_seconds(kGossipInterval), kBurstCount, view_.get_time());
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
    for (RecordPtr& receiver : list_receivers())
      scope_.spawn(send_request(std::move(receiver), body));
    co_await sleep_for(view_.context.loop, bucket.get_delay(1, view_.get_time()));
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
