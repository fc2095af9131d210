#include "client/chunk_transfer/client.hpp"

#include <spdlog/spdlog.h>

#include "client/chunk_transfer/fallback_transport.hpp"
#include "client/chunk_transfer/prober.hpp"
#include "client/chunk_transfer/relaying_transport.hpp"
#include "client/chunk_transfer/uploader.hpp"
#include "common/core/units.hpp"
#include "common/rpc/peer_transport.hpp"

namespace larkspur {

struct Client::Components {
  Components(NetworkContext network_context, LedgerClient& ledger, ClientOptions client_options)
      : options(std::move(client_options)),
        delays(network_context.loop),
        peer_transport(network_context),
        fallback_transport(peer_transport.make_context()),
        transport(
            {network_context, network_context.network, fallback_transport, network_context.records},
            statistics),
        context{{network_context, network_context.network, transport, network_context.records},
                options,
                ledger,
                delays,
                statistics} {
    peer_transport.list_known_records = [this] { return finder.sample_cached(); };
    peer_transport.is_revoked = std::bind_front(&GroupFinder::is_revoked_key, &finder);
  }

  chunk_transfer::TransferWindow& get_window(Direction direction) {
    return direction == Direction::kUpload ? upload_window : download_window;
  }

  ClientOptions options;
  chunk_transfer::DelayLog delays;
  ClientStatistics statistics;
  PeerTransport peer_transport;
  chunk_transfer::FallbackTransport fallback_transport;
  chunk_transfer::RelayingTransport transport;
  chunk_transfer::ClientContext context;
  chunk_transfer::QueueProbe queue_probe{context};
  chunk_transfer::TransferWindow upload_window{context, options, queue_probe, Direction::kUpload};
  chunk_transfer::TransferWindow download_window{context, options, queue_probe,
                                                 Direction::kDownload};
  GroupFinder finder{context};
  chunk_transfer::GroupLocator locator{context, finder, queue_probe};
  chunk_transfer::BeaconSource beacons{context, finder};
  chunk_transfer::UploadScheduler scheduler{context, upload_window};
  chunk_transfer::GroupCaller caller{context, locator, scheduler};
  chunk_transfer::Quoter quoter{context, locator, caller, beacons, scheduler.get_table()};
  chunk_transfer::ChunkSender sender{context, caller, scheduler, upload_window};
  chunk_transfer::Uploader uploader{context, beacons, quoter, sender};
  chunk_transfer::ChunkReader reader{context, locator, download_window, queue_probe};
  chunk_transfer::Prober prober{context, locator, reader, beacons};
};

Client::Client(NetworkContext context, LedgerClient& ledger, ClientOptions options)
    : components_(std::make_unique<Components>(context, ledger, std::move(options))) {}

Client::~Client() = default;

Task<bool> Client::connect_to_nodes() {
  const auto address = components_->context.random.generate_id<ChunkAddress>();
  components_->locator.prefetch_routes(address);
  const auto nodes = co_await components_->finder.find_nearest(address.get_prefix(), 1);
  co_return nodes || nodes.error().code != ErrorCode::kNetworkUnreachable;
}

Task<Error> Client::classify_outage(Error error) {
  if (error.code != ErrorCode::kLedgerUnavailable || co_await connect_to_nodes()) co_return error;
  co_return make_error(ErrorCode::kNetworkUnreachable, "no node answers, and {}", error.message)
      .error();
}

Task<> Client::prefetch_beacon() { std::ignore = co_await components_->beacons.get_beacon(); }

Task<Semaphore::Permit> Client::acquire_upload_permit(uint64_t byte_count) {
  // Bounds the number of small chunks too, each of which has its attestations and coroutines.
  constexpr uint64_t kMinChargedSize = 256 * kKiB;
  return components_->upload_window.acquire_memory(std::max(byte_count, kMinChargedSize));
}

Semaphore::Permit Client::announce_input(std::optional<uint64_t> remaining_chunk_count) {
  return components_->upload_window.announce_chunks(remaining_chunk_count);
}

Task<Result<SavedChunk>> Client::save_chunk(ChunkAddress address, Payload payload,
                                            SaveOptions options) {
  auto saved =
      co_await components_->uploader.save_chunk(address, std::move(payload), std::move(options));
  if (saved || get_statistics().paid_amount == Amount{}) co_return saved;
  co_return std::unexpected(co_await classify_outage(saved.error()));
}

Task<Result<SavedChunk>> Client::save_paid_chunk(ChunkAddress address, Payload payload,
                                                 std::optional<wire::Signed> proof) {
  return components_->uploader.save_paid_chunk(address, std::move(payload), std::move(proof));
}

Task<Result<>> Client::check_group(ChunkAddress address) {
  return components_->quoter.check_group(address);
}

Task<> Client::settle_payments(const Budget& budget, Duration timeout) {
  return components_->uploader.get_payer().settle_payments(budget, timeout);
}

Task<> Client::report_saved_chunks(Duration timeout) {
  return components_->uploader.get_payer().report_saved_chunks(timeout);
}

Task<Result<CostEstimate>> Client::estimate_cost(uint64_t chunk_count, const Budget& budget) {
  return components_->uploader.get_estimator(budget).estimate_cost(chunk_count);
}

Task<Result<PaymentStatus>> Client::find_payment(ChunkAddress address, Payload payload,
                                                 VariantPolicy policy) {
  return components_->uploader.find_payment(address, std::move(payload), std::move(policy));
}

Task<Result<Payload>> Client::fetch_chunk(ChunkAddress address, RetryFilter may_retry) {
  return components_->reader.fetch_chunk(address, std::move(may_retry));
}

std::shared_ptr<size_t> Client::add_fetch_rank(const ChunkAddress& address, size_t rank) {
  return components_->reader.add_fetch_rank(address, rank);
}

uint64_t Client::get_read_ahead_bytes() const { return components_->reader.get_read_ahead_bytes(); }

Task<ChunkChallenge> Client::prepare_challenge(Payload payload) {
  return components_->prober.prepare_challenge(std::move(payload));
}

Task<Result<ChunkProbe>> Client::probe_chunk(ChunkAddress address,
                                             std::optional<ChunkChallenge> challenge,
                                             RetryFilter may_retry) {
  return components_->prober.probe_chunk(address, challenge, std::move(may_retry));
}

Task<bool> Client::is_chunk_claimed(ChunkAddress address) {
  return components_->prober.is_chunk_claimed(address);
}

chunk_transfer::DelayLog::Entry Client::record_ledger_wait() {
  return {components_->delays, chunk_transfer::make_ledger_delay_reason()};
}

std::optional<Error> Client::get_delay_reason() const {
  const chunk_transfer::DelayLog& delays = components_->delays;
  if (auto reason = delays.get_reason(); reason || delays.has_recent_progress()) return reason;
  return describe_pending_chunks();
}

std::optional<Error> Client::describe_pending_chunks() const {
  const bool is_uploading = components_->uploader.has_running_upload();
  const auto& window = is_uploading ? components_->upload_window : components_->download_window;
  if (!is_uploading && !window.has_pending_chunk()) return std::nullopt;
  return Error{ErrorCode::kBusy,
               fmt::format("the link or the nodes are slow: {} transfers run at {}/s",
                           window.get_transfer_count(),
                           format_size(static_cast<uint64_t>(window.get_rate())))};
}

chunk_transfer::StageTimes& Client::get_stages(Direction direction) {
  return components_->get_window(direction).get_stages();
}

std::optional<Bottleneck> Client::get_present_bottleneck() const {
  const auto bottleneck = components_->upload_window.get_present_bottleneck();
  return bottleneck ? bottleneck : components_->download_window.get_present_bottleneck();
}

TransferReport Client::get_transfer_report(Direction direction) const {
  return components_->get_window(direction).make_report();
}

ClientStatistics Client::get_statistics() const { return components_->statistics; }

std::string Client::export_peer_cache() const { return components_->finder.export_cache(); }

void Client::import_peer_cache(std::string_view encoded) {
  if (const Result<> result = components_->finder.import_cache(encoded); !result) {
    spdlog::debug("ignoring the peer cache: {}", result.error().message);
  }
}

}  // namespace larkspur
