#include "transport/request_budget.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kPeerShareDivisor = 4;

}  // namespace

RequestBudget::Reservation::Reservation(RequestBudget& budget, PeerMap::iterator peer,
                                        bool is_control, size_t byte_count)
    : budget_(&budget), peer_(peer), is_control_(is_control) {
  ++budget.total_.request_count;
  ++peer->second.request_count;
  if (is_control) ++peer->second.control_request_count;
  set_byte_count(byte_count);
}

RequestBudget::Reservation::~Reservation() {
  if (budget_ == nullptr) return;
  set_byte_count(0);
  --budget_->total_.request_count;
  if (is_control_) --peer_->second.control_request_count;
  if (--peer_->second.request_count == 0) budget_->peers_.erase(peer_);
}

bool RequestBudget::Reservation::try_resize(size_t byte_count) {
  if (byte_count > std::max(byte_count_, kSmallSize) &&
      !budget_->has_room(peer_->second, 0, byte_count - byte_count_)) {
    return false;
  }
  set_byte_count(byte_count);
  return true;
}

void RequestBudget::Reservation::set_byte_count(size_t byte_count) {
  for (Usage* usage : {&budget_->total_, &peer_->second}) {
    usage->byte_count = usage->byte_count - byte_count_ + byte_count;
  }
  byte_count_ = byte_count;
}

std::optional<RequestBudget::Reservation> RequestBudget::try_reserve(const PublicKey& key,
                                                                     Priority priority,
                                                                     size_t byte_count) {
  const auto peer = peers_.try_emplace(key).first;
  const bool is_control = priority == Priority::kControl;
  const bool is_guaranteed = is_control && byte_count <= kSmallSize &&
                             peer->second.control_request_count < kGuaranteedRequestCount;
  if (is_guaranteed || has_room(peer->second, 1, byte_count)) {
    return Reservation(*this, peer, is_control, byte_count);
  }
  if (peer->second.request_count == 0) peers_.erase(peer);
  return std::nullopt;
}

bool RequestBudget::has_room(const Usage& peer, size_t request_count, size_t byte_count) const {
  const auto fits = [&](const Usage& usage, size_t divisor) {
    return (request_count == 0 ||
            usage.request_count + request_count <= max_request_count_ / divisor) &&
           usage.byte_count + byte_count <= max_byte_count_ / divisor;
  };
  return fits(total_, 1) && fits(peer, kPeerShareDivisor);
}

}  // namespace larkspur::transport
