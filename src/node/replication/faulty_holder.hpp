#pragma once

#include <map>

#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/network_context.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "node/placement/chunk_list.hpp"

namespace larkspur::replication {

// How a dishonest node answers the requests of repair. Its routing stays honest.
enum class Misbehavior {
  kNone,
  kWrongBytes,
  kRefusal,
  kEndlessBusy,
  kSilentFetch,
  kSilence,
  kFalseKeys,      // Adds chunks that do not exist to its lists, and refuses them.
  kFalseKeysBusy,  // The same, but answers kBusy for them.
  kHugeCounts,
  kEndlessFalseKeys,  // kHugeCounts and kFalseKeysBusy, with the same endless lists on each node.
  kFalsePossession,
};

// What a test sets and observes about the requests that one node serves.
struct HolderControl {
  Misbehavior misbehavior = Misbehavior::kNone;
  std::map<MethodId, size_t> request_counts;
};

// Counts a node's incoming requests, and falsifies its answers to those of repair.
class FaultyHolderTransport final : public ForwardingTransport, private RequestHandler {
 public:
  FaultyHolderTransport(NetworkContext context, HolderControl& control)
      : ForwardingTransport(context.transport), context_(context), control_(control) {}

  void set_handler(RequestHandler* handler) override {
    context_.transport.set_handler(handler != nullptr ? this : nullptr);
    handler_ = handler;
  }

 private:
  static constexpr MethodId kFetchMethod = Rpc<wire::FetchChunkRequest>::kMethod;

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    ++control_.request_counts[request.method];
    const bool is_repair_request = request.method >= kFetchMethod;
    return is_repair_request && control_.misbehavior != Misbehavior::kNone
               ? misbehave(request, control_.misbehavior)
               : handler_->handle_request(request);
  }

  Task<Result<Message>> misbehave(IncomingRequest& request, Misbehavior misbehavior) {
    using enum Misbehavior;
    const bool is_fetch = request.method == kFetchMethod;
    const bool is_endless = misbehavior == kEndlessFalseKeys;
    if (misbehavior == kSilence || (is_fetch && misbehavior == kSilentFetch)) {
      co_await sleep_for(context_.loop, 24h);
    }
    if (is_fetch && (misbehavior == kEndlessBusy || misbehavior == kFalseKeysBusy || is_endless)) {
      co_return make_error(ErrorCode::kBusy, "busy");
    }
    if (is_endless && request.method == Rpc<wire::ListChunksRequest>::kMethod) {
      co_return Message{list_false_keys(request.body).SerializeAsString(), {}};
    }
    if (is_fetch && misbehavior == kRefusal) co_return make_error(ErrorCode::kNotFound, "refused");
    CO_ASSIGN_OR_RETURN(Message response, co_await handler_->handle_request(request));
    if (is_fetch && misbehavior == kWrongBytes) {
      response.payload = Payload::make_size_only("wrong", kMiB);
    }
    if (misbehavior == kFalseKeys || misbehavior == kFalseKeysBusy) {
      falsify_lists(request.method, 1, response.body);
    } else if (misbehavior == kHugeCounts || is_endless) {
      falsify_lists(request.method, 1'000'000, response.body);
    }
    if (misbehavior == kFalsePossession &&
        request.method == Rpc<wire::ProveHoldingsRequest>::kMethod) {
      auto proofs = *parse_message<wire::ProveHoldingsResponse>(response.body);
      for (std::string& digest : *proofs.mutable_digests()) digest.assign(Digest::kSize, 'x');
      response.body = proofs.SerializeAsString();
    }
    co_return response;
  }

  // Returns a full page of addresses at the start of the first requested slot.
  static wire::ListChunksResponse list_false_keys(std::string_view body) {
    const auto request = *parse_message<wire::ListChunksRequest>(body);
    const uint32_t slot = placement::ListKey{request.keys(0)}.get_slot();
    const std::string prefix =
        encode_big_endian(placement::SectionView().get_slot_range(slot).first) + std::string(16, 0);
    const auto after = ChunkAddress::from_bytes(request.after_address()).value_or(ChunkAddress());
    wire::ListChunksResponse response;
    for (uint64_t offset = 1; offset <= kMaxListedAddressCount; ++offset) {
      response.add_addresses(
          prefix + encode_big_endian(decode_big_endian<uint64_t>(&after.bytes[24]) + offset));
      response.add_sizes(kMiB);
    }
    return response;
  }

  static void falsify_lists(MethodId method, uint32_t extra_count, std::string& body) {
    if (method == Rpc<wire::CompareListsRequest>::kMethod) {
      auto response = *parse_message<wire::CompareListsResponse>(body);
      for (wire::ListSummary& summary : *response.mutable_summaries()) {
        summary.set_chunk_count(summary.chunk_count() + extra_count);
        summary.set_fingerprint(summary.fingerprint() + 1);
      }
      body = response.SerializeAsString();
    } else if (method == Rpc<wire::ListChunksRequest>::kMethod) {
      auto response = *parse_message<wire::ListChunksResponse>(body);
      if (response.addresses().empty()) return;
      response.add_addresses(response.addresses().rbegin()->substr(0, 8) + std::string(24, '\xff'));
      response.add_sizes(kMiB);
      body = response.SerializeAsString();
    }
  }

  NetworkContext context_;
  HolderControl& control_;
  RequestHandler* handler_ = nullptr;
};

}  // namespace larkspur::replication
