#pragma once

#include <memory>

#include "client/chunk_transfer/delay_log.hpp"
#include "client/chunk_transfer/stage_times.hpp"
#include "client/chunk_transfer/types.hpp"
#include "common/core/payload.hpp"
#include "common/core/semaphore.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur {

// Saves, fetches and probes single chunks. All methods may run concurrently, may be cancelled, and
// end in bounded time. The Client must outlive their Tasks and permits.
class Client {
 public:
  // `ledger` calls under the account key. Reads do not need it to answer. `context.transport`
  // should have an unrelated key, so that nodes cannot link chunks to the account.
  Client(NetworkContext context, LedgerClient& ledger, ClientOptions options);
  ~Client();

  // Optional. Connects to the first nodes, which a caller can overlap with its other preparations.
  // Returns whether any node answered.
  Task<bool> connect_to_nodes();
  // For an error after the ledger has answered. A running ledger refuses requests while the nodes
  // are down, so kLedgerUnavailable becomes kNetworkUnreachable if no node answers.
  Task<Error> classify_outage(Error error);
  // Optional. Saves the first save_chunk two round trips to the ledger.
  Task<> prefetch_beacon();

  // Back-pressure for the producer: acquire a permit before producing a chunk of `byte_count`
  // bytes, and keep it until save_chunk has returned.
  Task<Semaphore::Permit> acquire_upload_permit(uint64_t byte_count);

  // A producer holds this until it has acquired the permit of its last chunk, and renews it if it
  // can estimate how many remain. The last chunks use the link's spare capacity to finish early.
  Semaphore::Permit announce_input(std::optional<uint64_t> remaining_chunk_count = {});

  // Returns once a majority of the group of one of the chunk's variants has signed receipts.
  // `payload` is variant 0, and `address` its SHA-256. A chunk that is already paid, as any
  // variant, is not paid again, nor a saved one sent again. After a failure, a repeated call
  // keeps the address that it has passed to SaveOptions::on_final_address.
  //
  // kNoAgreement means that the chunk is unpaid, and that no variant's group can take it. The other
  // errors are kOverloaded, kNetworkFull, kNetworkUnreachable, kUnavailable, kLedgerUnavailable,
  // kInsufficientFunds, kAccountFrozen, kPriceTooHigh and kSpendingLimit.
  Task<Result<SavedChunk>> save_chunk(ChunkAddress address, Payload payload,
                                      SaveOptions options = {});
  // The same for exactly `address`, under an existing payment of any account. Without `proof` it
  // asks the group and the ledger for one, and fails with kNotFound if the address is unpaid.
  Task<Result<SavedChunk>> save_paid_chunk(ChunkAddress address, Payload payload,
                                           std::optional<wire::Signed> proof = {});
  // Asks once, and fails unless a majority of the close group signs a quote or a receipt.
  Task<Result<>> check_group(ChunkAddress address);

  // Waits until `budget` has no unconfirmed payment.
  Task<> settle_payments(const Budget& budget, Duration timeout);
  // Tells the ledger of the saved chunks that no payment has reported yet, so that it can tell
  // their loss from a cancelled upload. If that fails, its next census finds them.
  Task<> report_saved_chunks(Duration timeout);

  // Estimates the cost of `chunk_count` unpaid chunks from free quotes. Fails with kPriceTooHigh if
  // all sampled groups exceed the price cap.
  Task<Result<CostEstimate>> estimate_cost(uint64_t chunk_count, const Budget& budget = {});
  // Asks the ledger whether any variant of a chunk is paid. It costs nothing.
  Task<Result<PaymentStatus>> find_payment(ChunkAddress address, Payload payload,
                                           VariantPolicy policy = {});

  // Returns bytes that hash to `address`, or kUnavailable, kOverloaded or kNetworkUnreachable.
  // Never kNotFound: only a link or a manifest supplies an address, so the chunk was saved, and no
  // node can know that its absent holders will not return.
  //
  // Transfers of one rank start in call order as the link allows, so a caller keeps calls for
  // get_read_ahead_bytes() pending.
  //
  // An error for `may_retry` has Error::is_answer if most of the nodes that were asked have
  // answered that they lack the chunk.
  Task<Result<Payload>> fetch_chunk(ChunkAddress address, RetryFilter may_retry = {});
  // Transfers with a lower rank start first. A chunk has the lowest of its ranks, or 0 without any.
  // The caller may change the rank through the result, which removes it when destroyed and must
  // not outlive this Client.
  std::shared_ptr<size_t> add_fetch_rank(const ChunkAddress& address, size_t rank);
  uint64_t get_read_ahead_bytes() const;

  // Hashes `payload`, so that a probe need not keep it in memory.
  Task<ChunkChallenge> prepare_challenge(Payload payload);
  // Challenges the group and its standbys. Without `challenge` it fetches the chunk to check their
  // answers. A result has no holders only if every member and standby has answered; if one could
  // not be asked, that is kUnavailable or kOverloaded. Thousands of concurrent probes share their
  // calls. `may_retry` applies to the fetch.
  Task<Result<ChunkProbe>> probe_chunk(ChunkAddress address,
                                       std::optional<ChunkChallenge> challenge = {},
                                       RetryFilter may_retry = {});
  // Returns whether a member or standby says that its copy has the hash `address`. That is no
  // proof, but needs no bytes of the chunk, and only one node reads it. Any error gives false.
  Task<bool> is_chunk_claimed(ChunkAddress address);

  // Once no operation has finished for seconds, returns the latest error of the one that has been
  // delayed longest, or else the low rate of the running transfers.
  std::optional<Error> get_delay_reason() const;
  // Makes a ledger call outside this class a delay reason for the lifetime of the result.
  chunk_transfer::DelayLog::Entry record_ledger_wait();
  // The delay reason for a caller that sees no progress. Returns nothing if no chunk is pending.
  std::optional<Error> describe_pending_chunks() const;
  ClientStatistics get_statistics() const;
  // For the stages that the caller runs, such as reading the source or writing the output.
  chunk_transfer::StageTimes& get_stages(Direction direction);
  // Returns that of the uploads, else that of the downloads, or nothing if no chunk is pending.
  std::optional<Bottleneck> get_present_bottleneck() const;
  TransferReport get_transfer_report(Direction direction) const;

  // The cache is only a hint: import ignores whatever it cannot verify.
  std::string export_peer_cache() const;
  void import_peer_cache(std::string_view encoded);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace larkspur
