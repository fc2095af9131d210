#include "request_seeds.hpp"

#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/punch_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "common/rpc/team_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"
#include "ledger/log/log_rpc.hpp"

namespace larkspur::fuzz {
namespace {

using Samples = std::vector<std::string>;

template <typename Request>
void add_request(Samples& samples, const Request& request, const Payload& payload = {}) {
  samples.push_back(
      MessageInput{Rpc<Request>::kMethod, 0, {request.SerializeAsString(), payload}}.to_bytes());
}

void add_chunk_requests(Samples& samples, TappedCluster& tapped) {
  constexpr MethodId kStoreMethod = Rpc<wire::StoreChunkRequest>::kMethod;
  const Message recorded =
      MessageInput::from_bytes(*tapped.tap.requests.at(kStoreMethod).begin())->message;
  auto store = parse_message<wire::StoreChunkRequest>(recorded.body).value();
  store.set_chunk_size(recorded.payload.get_size());
  store.set_is_urgent(true);
  for (const bool should_forward : {false, true}) {
    store.set_should_forward(should_forward);
    add_request(samples, store, recorded.payload);
  }

  wire::CollectReceiptsRequest collection;
  collection.set_address(store.address());
  *collection.mutable_beacon() = store.beacon();
  collection.set_nonce(store.nonce());
  add_request(samples, collection);

  wire::ForwardChunkRequest forward;
  forward.set_address(store.address());
  *forward.mutable_beacon() = store.beacon();
  forward.set_receiver_id(tapped.cluster.nodes[2].identity.id.to_bytes());
  add_request(samples, forward);

  wire::ReserveUplinkRequest reservation;
  reservation.set_address(store.address());
  add_request(samples, reservation);

  wire::StoreChunkRequest pulled_store = store;
  pulled_store.mutable_ticket()->set_sender_id(forward.receiver_id());
  pulled_store.mutable_ticket()->set_payload_size(1);
  add_request(samples, pulled_store);

  wire::ConfirmChunkRequest confirmation;
  confirmation.set_address(store.address());
  for (const std::string& sample : tapped.tap.responses.at(kStoreMethod)) {
    const std::string body = MessageInput::from_bytes(sample)->message.body;
    *confirmation.add_receipts() =
        parse_message<wire::StoreChunkResponse>(body).value().attestation().receipt();
  }
  add_request(samples, confirmation);

  wire::PushChunkRequest push;
  push.set_address(store.address());
  *push.mutable_proof() = store.proof();
  add_request(samples, push, recorded.payload);

  wire::ProvePossessionRequest challenge;
  challenge.set_address(store.address());
  challenge.set_nonce(Digest().to_bytes());
  add_request(samples, challenge);

  wire::FindStoredChunksRequest inspection;
  inspection.add_addresses(store.address());
  add_request(samples, inspection);
}

void add_node_requests(Samples& samples, TappedCluster& tapped) {
  const sim::NodeHost& relayed = tapped.cluster.nodes[TappedCluster::kRelayedNodeIndex];
  wire::ConfirmSubnetRequest subnet;
  subnet.set_target_record(relayed.get_record()->encoded);
  add_request(samples, subnet);

  wire::RequestDialBackRequest dial_back;
  dial_back.set_target_key(relayed.identity.key_pair.public_key.to_bytes());
  dial_back.set_port(1);
  dial_back.set_nonce(1);
  add_request(samples, dial_back);

  wire::RequestPunchRequest punch;
  punch.set_target_key(dial_back.target_key());
  punch.set_delay_ms(1);
  add_request(samples, punch);

  wire::GetDeliveryStatusRequest delivery_status;
  delivery_status.set_request_digest(Digest().to_bytes());
  add_request(samples, delivery_status);

  wire::GetUsageRequest usage;
  *usage.mutable_certificate() = tapped.cluster.nodes.front().identity.certificate;
  add_request(samples, usage);
}

void add_ledger_requests(Samples& samples, TappedCluster& tapped) {
  const PublicKey account_key = tapped.cluster.nodes.back().identity.key_pair.public_key;
  wire::RegisterNodeRequest registration;
  registration.set_invitation_token("token");
  registration.set_payout_account(account_key.to_bytes());
  registration.set_installation_id(Digest().to_bytes());
  add_request(samples, registration);

  wire::CountLiveNodesRequest liveness;
  liveness.add_excluded_id_prefixes(1);
  liveness.set_grace_period_s(1);
  add_request(samples, liveness);
  add_request(samples, wire::ReportDepartureRequest());

  wire::PutEntryRequest entry;
  entry.set_collection(wire::COLLECTION_VARIANTS);
  entry.set_key(Digest().to_bytes());
  entry.set_value("value");
  add_request(samples, entry);

  wire::SyncCatalogRequest catalog;
  catalog.add_values("record");
  add_request(samples, catalog);

  sim::World& world = tapped.cluster.world;
  const KeyPair new_key = world.generate_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(account_key.to_bytes());
  wire::RotateKeyRequest rotation;
  rotation.set_public_key(new_key.public_key.to_bytes());
  *rotation.mutable_acceptance() =
      StatementCodec(sim::World::get_signatures(), world.get_config()).sign(new_key, acceptance);
  rotation.set_catalog_value("rotation");
  add_request(samples, rotation);
}

void add_team_requests(Samples& samples, TappedCluster& tapped) {
  const auto roster = parse_message<wire::TeamRoster>(tapped.team_roster.body()).value();
  wire::GetTeamRequest team;
  team.set_team_account(roster.team());
  *team.mutable_roster() = tapped.team_roster;
  team.set_joins_team(true);
  add_request(samples, team);

  wire::TransferFundsRequest transfer;
  transfer.set_team(roster.team());
  transfer.set_destination(AccountId{tapped.user->account_key.public_key}.to_text());
  transfer.set_amount(100);
  transfer.set_reference("transfer");
  add_request(samples, transfer);

  wire::ListStatementRequest statement;
  statement.set_team(roster.team());
  statement.set_since_unix_time_s(1);
  statement.set_until_unix_time_s(INT32_MAX);
  statement.set_before_id(100);
  add_request(samples, statement);

  wire::SyncCatalogRequest catalog;
  catalog.set_team(roster.team());
  catalog.set_team_ciphertext("record");
  catalog.set_roster_version(roster.version());
  add_request(samples, catalog);

  wire::AttestAbsenceRequest absence;
  absence.set_team(roster.team());
  absence.mutable_absence()->set_sequence(roster.version());
  absence.mutable_absence()->add_addresses(Digest().to_bytes());
  add_request(samples, absence);

  constexpr MethodId kPayMethod = Rpc<wire::PayRequest>::kMethod;
  const auto recorded = MessageInput::from_bytes(*tapped.tap.requests.at(kPayMethod).begin());
  auto payment = parse_message<wire::PayRequest>(recorded->message.body).value();
  payment.set_team(roster.team());
  payment.add_labels("label");
  payment.mutable_chunks(0)->set_label_number(1);
  add_request(samples, payment);

  wire::UpdateTeamRequest rotation;
  *rotation.mutable_roster() = roster;
  rotation.mutable_roster()->set_earlier_secrets(Digest().to_bytes());
  add_request(samples, rotation);
}

}  // namespace

std::vector<std::string> construct_requests(TappedCluster& tapped) {
  Samples samples;
  add_chunk_requests(samples, tapped);
  add_node_requests(samples, tapped);
  add_team_requests(samples, tapped);
  add_ledger_requests(samples, tapped);
  wire::AppendLogRequest heartbeat;
  heartbeat.set_term(1);
  add_request(samples, heartbeat);
  return samples;
}

}  // namespace larkspur::fuzz
