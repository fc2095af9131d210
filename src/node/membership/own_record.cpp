#include "node/membership/own_record.hpp"

#include <spdlog/spdlog.h>

#include "common/core/check.hpp"
#include "common/dht/records.hpp"

namespace larkspur::membership {
namespace {

// A random increment keeps a restored disk from reusing a sequence for different content.
constexpr uint64_t kMaxSequenceIncrement = 1'000'000;

}  // namespace

OwnRecord::OwnRecord(NetworkContext context, NodeIdentity identity, Endpoint endpoint)
    : context_(context), identity_(std::move(identity)) {
  auto record = sign_announcement({.endpoint = endpoint});
  check_invariant(record.has_value(), "the own certificate is valid");
  record_ = *std::move(record);
}

void OwnRecord::set_route(Endpoint endpoint, RelayRoute route) {
  NodeAnnouncement announcement = *record_;
  announcement.endpoint = endpoint;
  announcement.route = std::move(route);
  replace_record(announcement);
}

void OwnRecord::set_positions(NodeState state, const Bands& bands) {
  NodeAnnouncement announcement = *record_;
  announcement.state = state;
  announcement.set_bands(bands);
  replace_record(announcement);
}

void OwnRecord::sign_final_record() {
  on_change = [] {};
  set_positions(NodeState::kUnreachable, {});
  is_final_ = true;
}

void OwnRecord::exceed_sequence(uint64_t sequence) {
  NodeAnnouncement announcement = *record_;
  announcement.sequence = std::max(announcement.sequence, sequence);
  replace_record(announcement);
}

void OwnRecord::supersede_record(std::string_view encoded) {
  if (encoded.empty()) return;
  if (const auto record = dht::verify_record_of(context_, encoded, record_->key)) {
    exceed_sequence((*record)->sequence);
  }
}

Result<RecordPtr> OwnRecord::sign_announcement(NodeAnnouncement announcement) const {
  const int64_t clock = context_.loop.get_unix_time().time_since_epoch().count();
  announcement.sequence = std::max<uint64_t>(announcement.sequence, std::max<int64_t>(clock, 0)) +
                          1 + context_.random.generate_below(kMaxSequenceIncrement);
  return context_.records.verify_record(sign_record(context_.get_codec(), identity_, announcement));
}

void OwnRecord::replace_record(const NodeAnnouncement& announcement) {
  if (is_final_ || announcement == static_cast<const NodeAnnouncement&>(*record_)) return;
  // Its addresses come from peers, so an invalid one is not a bug of this program.
  auto record = sign_announcement(announcement);
  if (!record) return spdlog::error("keeping the previous record: {}", record.error().message);
  record_ = *std::move(record);
  on_change();
}

}  // namespace larkspur::membership
