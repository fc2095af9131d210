#include "testing/simulator/checker.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/accounting/payments.hpp"
#include "ledger/sql/database.hpp"
#include "testing/cluster/test_accounting.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kMaxViolationCount = 100;
constexpr double kMaxRepairTrafficRatio = 1.1;

// Returns whether the documentation of Client lists `code`.
bool is_named_error(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes = {
      kNoAgreement,       kOverloaded,        kNetworkFull,   kNetworkUnreachable, kUnavailable,
      kLedgerUnavailable, kInsufficientFunds, kAccountFrozen, kPriceTooHigh,       kSpendingLimit};
  return std::ranges::count(kCodes, code) > 0;
}

bool has_expected_state(const NodeMachine& node) {
  const RecordPtr record = node.get_record();
  if (!node.is_reachable()) return record->state == NodeState::kUnreachable;
  if (!node.advertises_true_path() || record->is_relayed() == node.is_dialable()) return false;
  if (record->state == NodeState::kLeaving) {
    return node.get_node().get_status().replication.is_safe_to_switch_off;
  }
  if (node.host.disk.is_failing) return record->active_mask == 0;
  // A node that is short of space chooses how many positions it keeps.
  if (node.host.disk.capacity_bytes < sim::Disk().capacity_bytes) {
    return record->state != NodeState::kProbing && record->state != NodeState::kUnreachable;
  }
  return record->state == NodeState::kActive &&
         record->active_mask == make_position_mask(node.options.replication.position_count);
}

struct LedgerRecords {
  accounting::PaymentMap payments;
  Amount debited_amount;
};

LedgerRecords read_database(Fleet& fleet, std::span<const ChunkAddress> addresses) {
  LedgerRecords result;
  const auto read = [&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(result.payments, accounting::find_payments(connection, addresses));
    for (const ClientMachine& client : fleet.clients) {
      ASSIGN_OR_RETURN(const auto account,
                       accounting::get_account(
                           connection, AccountId{client.user.account_key.public_key}.to_text()));
      result.debited_amount += sim::Cluster::kDefaultBalance - account.balance;
    }
    return {};
  };
  check_invariant(
      fleet.cluster.get_database().run_transaction(sql::Access::kRead, read).has_value(),
      "the accounts are readable");
  return result;
}

}  // namespace

void Checker::check_events() {
  std::vector<ChunkAddress> removed_addresses;
  for (NodeMachine& node : fleet_.nodes) {
    const NodeEvents events = node.take_events();
    std::ranges::copy(events.removed_addresses, std::back_inserter(removed_addresses));
    for (const auto& [check, message] : events.violations) add_violation(check, message);
  }
  repair_traffic_.removed_bytes += removed_addresses.size() * kMaxChunkSize;
  truth_.update_state(removed_addresses);
  for (NodeMachine& node : fleet_.nodes) {
    for (Transfer& transfer : node.take_transfers()) {
      transfer.is_transit = false;  // Only a client chooses a coordinator.
      check_transfer(transfer);
    }
  }

  for (ClientMachine& client : fleet_.clients) {
    for (const Transfer& transfer : client.take_transfers()) check_transfer(transfer);
    const ClientEvents events = client.take_events();
    for (const auto& upload : events.uploads) check_upload(upload);
    for (const auto& read : events.reads) check_read(read);
    const auto call_time = client.get_oldest_call_time();
    if (call_time && fleet_.world.get_time() - *call_time > kCallTimeout) {
      add_violation(Check::kNoHang, fmt::format("a call on host {} has not ended after {} s",
                                                client.host.index, kCallTimeout / 1s));
    }
  }
  check_transit_copies();
}

template <typename T>
void Checker::check_completion(const Outcome<T>& outcome, CallStatistics& statistics) {
  if (outcome.result) return statistics.durations.push_back(outcome.end_time - outcome.start_time);
  const Error& error = outcome.result.error();
  const std::string description =
      fmt::format("chunk {} failed with {}: {}", outcome.address.to_hex(),
                  get_error_name(error.code), error.message);
  spdlog::info("{}", description);
  ++statistics.error_counts[error.code];
  if (!is_named_error(error.code) || error.message.empty()) {
    add_violation(Check::kNoHang, "an undocumented error: " + description);
  }
}

void Checker::check_upload(const Outcome<SavedChunk>& upload) {
  check_completion(upload, uploads_);
  if (!upload.result) return;
  const SavedChunk& saved = *upload.result;
  check_receipts(upload);
  latest_upload_ = upload;
  for (const NodeStatement& quote : saved.quotes) {
    // An earlier call may have paid, and then the quotes are those of that call.
    check_signer(quote, upload.address, upload.first_start_time.value_or(upload.start_time),
                 Check::kPaidOnce);
  }

  const auto [entry, is_new] = saved_prices_.emplace(upload.address, saved.price);
  if (is_new) saved_addresses_.push_back(upload.address);
  if (entry->second != saved.price ||
      (saved.is_charged && !charged_addresses_.insert(upload.address).second)) {
    add_violation(Check::kPaidOnce, fmt::format("chunk {} was charged twice or has two prices",
                                                upload.address.to_hex()));
  }
}

void Checker::check_receipts(const Outcome<SavedChunk>& upload) {
  const StatementCodec codec(sim::World::get_signatures(), fleet_.world.get_config());
  std::set<NodeId> signers;
  for (const NodeStatement& statement : upload.result->receipts) {
    const auto receipt = codec.verify<wire::Receipt>(statement.signer->key, statement.envelope);
    if (receipt && receipt->address() == upload.address.get_view()) {
      signers.insert(statement.signer->id);
    }
    check_signer(statement, upload.address, upload.start_time, Check::kSaved);
    signers_.emplace(upload.address, fleet_.find_node(statement.signer->key));
  }
  if (signers.size() < fleet_.get_parameters().get_majority()) {
    add_violation(Check::kSaved, fmt::format("chunk {} is reported as saved with {} valid receipts",
                                             upload.address.to_hex(), signers.size()));
  }
}

void Checker::check_signer(const NodeStatement& statement, const ChunkAddress& address,
                           TimePoint start_time, Check check) {
  const NodeMachine& signer = *fleet_.find_node(statement.signer->key);
  if (signer.is_honest() &&
      truth_.is_outranked(signer, address, fleet_.get_parameters().group_size, start_time)) {
    add_violation(check, fmt::format("the client counted {}, which is not in the group of chunk {}",
                                     signer.get_name(), address.to_hex()));
  }
  if (signer.is_honest() && signer.last_reachable_time < start_time - kDetectionDelay) {
    add_violation(check, fmt::format("the client counted the unreachable {} for chunk {}",
                                     signer.get_name(), address.to_hex()));
  }
}

void Checker::check_read(const Outcome<Payload>& read) {
  check_completion(read, reads_);
  if (read.result) {
    if (compute_chunk_address(read.result->get_bytes()) == read.address) return;
    return add_violation(
        Check::kCorrectReads,
        fmt::format("a read of chunk {} returned other bytes", read.address.to_hex()));
  }
  const Error& error = read.result.error();
  if (error.code == ErrorCode::kNotFound) {
    return add_violation(Check::kCorrectReads,
                         fmt::format("a read denied the saved chunk {}", read.address.to_hex()));
  }
  if (error.code == ErrorCode::kOverloaded) return;
  const auto [first, last] = signers_.equal_range(read.address);
  const bool has_live_signer = std::any_of(
      first, last, [&](const auto& entry) { return truth_.is_live_holder(*entry.second, read); });
  if (!has_live_signer && !truth_.has_stable_holder(read)) return;
  add_violation(Check::kSaved,
                fmt::format("a live holder has chunk {}, but a read failed with {}: {}",
                            read.address.to_hex(), get_error_name(error.code), error.message));
}

void Checker::check_transfer(const Transfer& transfer) {
  const NodeMachine* receiver = fleet_.find_node(transfer.receiver_key);
  if (receiver == nullptr) return;
  spdlog::debug("chunk {:.8} goes to {} by {}", transfer.address.to_hex(), receiver->get_name(),
                transfer.is_repair ? "repair" : "upload");
  if (transfer.is_repair) {
    repair_traffic_.sent_bytes += transfer.size;
    uint64_t& byte_count = repaired_replicas_[{transfer.address, receiver->host.index}];
    if (byte_count == 0) repair_traffic_.missing_bytes += transfer.size;
    byte_count += transfer.size;
    transit_transfers_.erase({transfer.address, transfer.receiver_key});
  }
  // Any node of the section may coordinate. A client can know the section from before a split.
  const auto section =
      AddressRange::from_prefix(transfer.address.get_prefix(), initial_section_depth_);
  if (transfer.is_transit && section.contains(receiver->identity.id.get_prefix())) {
    transit_transfers_[{transfer.address, transfer.receiver_key}] = transfer;
  } else {
    check_recipient(*receiver, transfer);
  }
}

void Checker::check_transit_copies() {
  std::erase_if(transit_transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    const NodeMachine& coordinator = *fleet_.find_node(transfer.receiver_key);
    const auto& replicas = coordinator.host.disk.content.replicas;
    const auto replica = replicas.find(transfer.address);
    const bool is_stored = replica != replicas.end() && replica->second.write_time >= transfer.time;
    if (is_stored && coordinator.is_honest()) check_recipient(coordinator, transfer);
    return is_stored || fleet_.world.get_time() - transfer.time > kViewDelay;
  });
}

void Checker::check_recipient(const NodeMachine& receiver, const Transfer& transfer) {
  const NetworkParameters& parameters = fleet_.get_parameters();
  const auto is_night_member = [&] {
    return transfer.is_repair &&
           !truth_.is_outranked(receiver, transfer.address, parameters.group_size, transfer.time,
                                /*ignores_part_time_nodes=*/true) &&
           !truth_.is_outranked(receiver, transfer.address, 2 * parameters.get_copy_count(),
                                transfer.time);
  };
  if (truth_.is_outranked(receiver, transfer.address, parameters.get_copy_count(), transfer.time) &&
      !is_night_member()) {
    spdlog::debug("the true holders are{}", describe_nodes(truth_.get_holders(transfer.address)));
    add_violation(Check::kRecipients,
                  fmt::format("chunk {} went by {} to {}, which is neither member nor standby",
                              transfer.address.to_hex(), transfer.is_repair ? "repair" : "upload",
                              receiver.get_name()));
  }
}

void Checker::check_payments() {
  const auto& quoted_prices = fleet_.payment_observer.get_quoted_prices();
  std::vector<ChunkAddress> addresses;
  for (const auto& [address, prices] : quoted_prices) addresses.push_back(address);
  const auto [payments, debited_amount] = read_database(fleet_, addresses);

  Amount price_sum;
  for (const auto& [address, payment] : payments) {
    price_sum += payment.price;
    if (quoted_prices.at(address).contains(payment.price)) continue;
    add_violation(Check::kPaidOnce, fmt::format("no majority quoted the price {} of chunk {}",
                                                payment.price.value, address.to_hex()));
  }
  for (const auto& [address, price] : saved_prices_) {
    if (payments.contains(address) && payments.at(address).price == price) continue;
    add_violation(Check::kPaidOnce, fmt::format("the accounts lack the payment of {} for chunk {}",
                                                price.value, address.to_hex()));
  }
  if (debited_amount != price_sum) {
    add_violation(Check::kPaidOnce, fmt::format("clients paid {} for chunks whose prices sum to {}",
                                                debited_amount.value, price_sum.value));
  }
  if (const Result<> balanced = sim::check_accounts(fleet_.cluster.get_database()); !balanced) {
    add_violation(Check::kPaidOnce, balanced.error().message);
  }
}

void Checker::check_paid_variants(uint64_t content_count) {
  for (uint64_t content_id = 1; content_id <= content_count; ++content_id) {
    std::vector<ChunkAddress> addresses;
    for (int variant = 0; variant < kVariantCount; ++variant) {
      const auto address = compute_chunk_address(make_chunk(content_id, variant).get_bytes());
      if (fleet_.payment_observer.get_quoted_prices().contains(address))
        addresses.push_back(address);
    }
    if (addresses.size() < 2) continue;
    const accounting::PaymentMap payments = read_database(fleet_, addresses).payments;
    std::set<std::string> payers;
    for (const auto& [address, payment] : payments) payers.insert(payment.payer.to_text());
    if (payers.size() == payments.size()) continue;
    add_violation(Check::kPaidOnce, fmt::format("one account paid several variants of chunk {}",
                                                addresses.front().to_hex()));
  }
}

void Checker::check_repair_traffic() {
  if (static_cast<double>(repair_traffic_.sent_bytes) <=
      kMaxRepairTrafficRatio * static_cast<double>(repair_traffic_.missing_bytes)) {
    return;
  }
  add_violation(Check::kRepairTraffic,
                fmt::format("repair sent {} bytes for missing replicas of {} bytes",
                            repair_traffic_.sent_bytes, repair_traffic_.missing_bytes));
}

std::optional<std::string> Checker::find_missing_replica(size_t chunk_count) const {
  for (const ChunkAddress& address : std::span(saved_addresses_).first(chunk_count)) {
    if (truth_.is_lost(address)) continue;
    const NodeList group = truth_.get_group(address);
    if (group.size() < fleet_.get_parameters().get_majority()) {
      return fmt::format("the group of chunk {} has {} members", address.to_hex(), group.size());
    }
    for (const NodeMachine* member : group) {
      if (member->has_replica(address) || !member->is_honest()) continue;
      return fmt::format("{} is a member for chunk {} and lacks it", member->get_name(),
                         address.to_hex());
    }
  }
  return std::nullopt;
}

std::vector<ChunkAddress> Checker::list_corrupt_chunks() const {
  std::vector<ChunkAddress> addresses;
  for (const ChunkAddress& address : saved_addresses_) {
    const auto is_corrupt = [&](const NodeMachine* member) {
      return member->is_honest() && member->has_replica(address) &&
             !member->has_intact_replica(address);
    };
    if (!truth_.is_lost(address) && std::ranges::any_of(truth_.get_group(address), is_corrupt)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

std::optional<std::string> Checker::find_unconverged_node() const {
  for (const NodeMachine& node : fleet_.nodes) {
    if (!node.is_running() || !node.is_honest() || has_expected_state(node)) continue;
    const NodeStatus status = node.get_node().get_status();
    return fmt::format("{} is {} and has the state {} with {} active positions at {}: {}",
                       node.get_name(), node.is_dialable() ? "dialable" : "undialable",
                       get_state_name(status.record->state),
                       status.record->active_mask.count_bands(), status.record->endpoint.to_text(),
                       status.state_reason);
  }
  return std::nullopt;
}

void Checker::add_violation(Check check, const std::string& message) {
  if (violations_.size() == kMaxViolationCount) return;
  spdlog::error("{}: {}", get_check_name(check), message);
  violations_.push_back(
      {check, fmt::format("at {:.1f} s, {}", to_seconds(fleet_.world.get_time().time_since_epoch()),
                          message)});
}

uint64_t Checker::get_repair_bytes(const ChunkAddress& address) const {
  uint64_t byte_count = 0;
  for (auto entry = repaired_replicas_.lower_bound({address, 0});
       entry != repaired_replicas_.end() && entry->first.first == address; ++entry) {
    byte_count += entry->second;
  }
  return byte_count;
}

void Checker::reset_repair_traffic() {
  repair_traffic_ = {};
  repaired_replicas_.clear();
}

}  // namespace larkspur::simulator
