#include "common/transport/request_budget.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kPeerShareDivisor = 4;
// The reserve is half of each bound. It admits a subnet up to a 16th of that bound.
constexpr size_t kReserveDivisor = 2;
constexpr size_t kSubnetShareDivisor = 16;
// The small requests of a subnet if the reserve is used too. The connection limits bound their sum.
constexpr size_t kMinSubnetRequestCount = 4;

}  // namespace

RequestBudget::Reservation::Reservation(RequestBudget& budget, PeerMap::iterator peer,
                                        SubnetMap::iterator subnet, bool is_control,
                                        size_t byte_count)
    : budget_(&budget), peer_(peer), subnet_(subnet), is_control_(is_control) {
  ++budget.total_.request_count;
  ++peer->second.request_count;
  ++subnet->second.request_count;
  if (is_control) ++peer->second.control_request_count;
  set_byte_count(byte_count);
}

RequestBudget::Reservation::~Reservation() {
  if (budget_ == nullptr) return;
  set_byte_count(0);
  --budget_->total_.request_count;
  if (is_control_) --peer_->second.control_request_count;
  if (--peer_->second.request_count == 0) budget_->peers_.erase(peer_);
  if (--subnet_->second.request_count == 0) budget_->subnets_.erase(subnet_);
}

bool RequestBudget::Reservation::try_resize(size_t byte_count) {
  if (byte_count > std::max(byte_count_, kSmallSize) &&
      !budget_->has_room(peer_->second, subnet_->second, 0, byte_count - byte_count_)) {
    return false;
  }
  set_byte_count(byte_count);
  return true;
}

void RequestBudget::Reservation::set_byte_count(size_t byte_count) {
  for (Usage* usage : {&budget_->total_, &peer_->second, &subnet_->second}) {
    usage->byte_count = usage->byte_count - byte_count_ + byte_count;
  }
  byte_count_ = byte_count;
}

std::optional<RequestBudget::Reservation> RequestBudget::try_reserve(const PublicKey& key,
                                                                     const IpAddress& address,
                                                                     Priority priority,
                                                                     size_t byte_count) {
  const auto peer = peers_.try_emplace(key).first;
  const auto subnet = subnets_.try_emplace(address.get_subnet()).first;
  const bool is_control = priority == Priority::kControl;
  const bool is_guaranteed = is_control && byte_count <= kSmallSize &&
                             peer->second.control_request_count < kGuaranteedRequestCount;
  if (is_guaranteed || has_room(peer->second, subnet->second, 1, byte_count)) {
    return Reservation(*this, peer, subnet, is_control, byte_count);
  }
  if (peer->second.request_count == 0) peers_.erase(peer);
  if (subnet->second.request_count == 0) subnets_.erase(subnet);
  return std::nullopt;
}

bool RequestBudget::has_room(const Usage& peer, const Usage& subnet, size_t request_count,
                             size_t byte_count) const {
  const auto fits = [&](const Usage& usage, size_t divisor, size_t multiplier = 1) {
    return (request_count == 0 ||
            usage.request_count + request_count <= max_request_count_ * multiplier / divisor) &&
           usage.byte_count + byte_count <= max_byte_count_ * multiplier / divisor;
  };
  const bool fits_reserve =
      fits(subnet, kSubnetShareDivisor) && fits(total_, kReserveDivisor, kReserveDivisor + 1);
  const bool fits_minimum = subnet.request_count + request_count <= kMinSubnetRequestCount &&
                            subnet.byte_count + byte_count <= kMinSubnetRequestCount * kSmallSize;
  return fits(peer, kPeerShareDivisor) && (fits(total_, 1) || fits_reserve || fits_minimum);
}

}  // namespace larkspur::transport
