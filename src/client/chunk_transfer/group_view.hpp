#pragma once

#include <map>
#include <set>

#include "client/chunk_transfer/beacon_source.hpp"
#include "common/protocol/agreement.hpp"

namespace larkspur::chunk_transfer {

struct Payment {
  Amount price;
  wire::Signed proof;
};

// The parts of a wire::Attestation whose signatures are valid.
struct VerifiedAttestation {
  RecordPtr signer;
  std::optional<VerifiedQuote> quote;
  std::optional<NodeStatement> receipt;
  std::optional<Payment> payment;
};

// What the client knows about one chunk and the nodes near it. It decides which nodes are the
// group, what they agree on, and whether the chunk is saved. It does no I/O.
class GroupView {
 public:
  GroupView(const ChunkAddress& address, const NetworkParameters& parameters, VerifiedBeacon beacon)
      : address_(address), parameters_(parameters), beacon_(std::move(beacon)) {}

  const ChunkAddress& get_address() const { return address_; }
  const VerifiedBeacon& get_beacon() const { return beacon_; }
  void set_beacon(VerifiedBeacon beacon) { beacon_ = std::move(beacon); }
  // Only receipts with this nonce are accepted.
  const std::string& get_nonce() const { return nonce_; }
  void set_nonce(std::string nonce) { nonce_ = std::move(nonce); }
  const std::optional<Payment>& get_payment() const { return payment_; }
  void set_payment(Payment payment) { payment_ = std::move(payment); }

  // Makes every other candidate unconfirmed. An unconfirmed node may have been evicted only for
  // being slow, or rightly revoked, so it keeps its rank but its attestations do not count.
  void set_candidates(const std::vector<RecordPtr>& records);
  // Adds the unknown ones of `records` as unconfirmed.
  void add_unconfirmed_nodes(const std::vector<RecordPtr>& records);
  void remove_unconfirmed_nodes();
  // Makes the signer a candidate.
  void add_attestation(VerifiedAttestation attestation);
  // Records the error of the client's own call to a candidate.
  void add_error(const NodeId& id, Error error);
  void clear_quotes();

  // Returns the nearest candidates at a plausible distance. A candidate is skipped only if the
  // client's own call to it failed, other than by being slow, and if it is unconfirmed or the
  // quotes of a majority omit it.
  std::vector<RecordPtr> list_ranked_nodes() const {
    return rank_candidates(parameters_.group_size);
  }
  // Returns the ranked nodes that are not unconfirmed.
  std::vector<RecordPtr> list_members() const;
  std::vector<RecordPtr> list_unconfirmed_nodes() const;
  // Returns the nodes that follow the ranked ones, and are not unconfirmed.
  std::vector<RecordPtr> list_standbys() const;
  // Returns the members without an attestation, which are likely slow or dead.
  std::vector<RecordPtr> list_silent_members() const;
  bool has_majority_of_quotes() const;
  // Returns whether a member's last answer was kSyncing.
  bool has_syncing_member() const;
  bool has_attestation(const NodeId& id) const {
    return candidates_.at(id).quote || candidates_.at(id).receipt;
  }
  bool has_receipt(const NodeId& id) const;
  // Returns whether a call to the node, which need not be a candidate, has failed since it last
  // sent a quote or its first receipt.
  bool has_failed(const NodeId& id) const { return failed_ids_.contains(id); }
  bool is_responsive(const NodeId& id) const { return has_attestation(id) && !has_failed(id); }

  // Returns whether a majority has quoted, and each member's quote lists exactly list_members().
  bool is_confirmed() const;
  // Without an agreement, the error has the code of a majority of the members, or kUnavailable.
  // `is_final` says that the missing quotes are not expected any more.
  Result<Agreement> compute_agreement(bool is_final = false) const;
  std::vector<NodeStatement> list_quotes(const Agreement& agreement) const;
  // Returns the members' receipts for the paid price.
  std::vector<NodeStatement> list_receipts() const;
  // Returns "; " and the message for each kind of refusal by the members without a receipt.
  std::string describe_refusals() const;
  bool is_saved() const { return list_receipts().size() >= parameters_.get_majority(); }

 private:
  struct Candidate {
    RecordPtr record;
    std::optional<VerifiedQuote> quote;
    std::optional<VerifiedQuote> refusal;  // It counts only for the price.
    std::optional<NodeStatement> receipt;
    std::optional<Error> error;
    std::optional<Error> error_answer;  // The last error that the node itself has sent.
    bool is_unconfirmed = false;
  };

  Candidate& add_candidate(const RecordPtr& record);
  std::vector<RecordPtr> rank_candidates(size_t count) const;
  bool is_dropped(const Candidate& candidate) const;
  bool is_omitted_by_majority(const NodeId& id) const;

  ChunkAddress address_;
  const NetworkParameters& parameters_;
  VerifiedBeacon beacon_;
  std::string nonce_;
  std::optional<Payment> payment_;
  std::set<NodeId> failed_ids_;
  std::map<NodeId, Candidate> candidates_;
};

}  // namespace larkspur::chunk_transfer
