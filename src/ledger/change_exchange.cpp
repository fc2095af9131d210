#include "ledger/change_exchange.hpp"

#include <set>

#include "core/hash.hpp"
#include "core/keystream.hpp"
#include "ledger/accounting/change_replay.hpp"
#include "rpc/checkpoint_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kCallOptions{.timeout = 10s};
constexpr int kMaxConflictCount = 8;
// Small, so that payments do not wait for the write lock.
constexpr size_t kReplayBatchSize = 64;

// The tag authenticates `content`, and is the nonce of its encryption.
std::string compute_tag(const KeySeed& secret, const std::string& content) {
  return compute_hmac(secret.get_view(), "change tag" + content).to_bytes();
}

std::string apply_cipher(const KeySeed& secret, const std::string& tag, std::string bytes) {
  const CipherKey key{compute_hmac(secret.get_view(), "change key" + tag).bytes};
  apply_keystream(key, bytes, bytes.data());
  return bytes;
}

std::string seal_change(const KeySeed& secret, const std::string& content) {
  const std::string tag = compute_tag(secret, content);
  return tag + apply_cipher(secret, tag, content);
}

Result<wire::Change> open_change(const KeySeed& secret, const std::string& sealed_change) {
  const std::string tag = sealed_change.substr(0, Digest::kSize);
  const std::string content = apply_cipher(secret, tag, sealed_change.substr(tag.size()));
  if (compute_tag(secret, content) == tag) return parse_message<wire::Change>(content);
  return make_error(ErrorCode::kProtocolError, "a change was not sealed by this ledger");
}

// Returns the sealed changes of `node`, or none once the books know its `cursor` from a faster one.
Task<Result<std::set<std::string>>> fetch_changes(const Context& context, RecordPtr node,
                                                  std::string cursor) {
  std::set<std::string> sealed_changes;
  wire::ListChangesRequest request;
  for (uint64_t page_count = 0; page_count <= kFullChangePageCount; ++page_count) {
    CO_ASSIGN_OR_RETURN(
        const auto reply,
        co_await call_rpc(context.transport, get_destination(*node), request, kCallOptions));
    CO_ASSIGN_OR_RETURN(const auto sequence,
                        co_await context.read_books(accounting::find_change_cursor, cursor));
    if (sequence) co_return std::set<std::string>();
    const wire::ChangePage& page = reply.body.page();
    sealed_changes.insert(page.sealed_changes().begin(), page.sealed_changes().end());
    const uint64_t number = request.has_page_number() ? request.page_number() : page.number();
    if (number == 0) break;
    request.set_page_number(number - 1);
  }
  co_return sealed_changes;
}

Task<Result<>> replay_changes(const Context& context, const std::set<std::string>& sealed_changes) {
  std::vector<wire::Change> changes;
  for (const std::string& sealed_change : sealed_changes) {
    CO_ASSIGN_OR_RETURN(changes.emplace_back(), open_change(context.key_pair.seed, sealed_change));
  }
  std::ranges::sort(changes, {}, &wire::Change::version);
  for (std::span remaining(changes); !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kReplayBatchSize));
    remaining = remaining.subspan(batch.size());
    CO_RETURN_IF_ERROR(co_await context.write_books(accounting::replay_changes,
                                                    std::vector(batch.begin(), batch.end())));
  }
  co_return {};
}

}  // namespace

Task<Result<>> exchange_changes(const Context& context, RecordPtr node, std::string cursor,
                                bool sends_changes) {
  std::set<std::string> stored_changes;
  for (int conflict_count = 0; conflict_count < kMaxConflictCount;) {
    CO_ASSIGN_OR_RETURN(auto sequence,
                        co_await context.read_books(accounting::find_change_cursor, cursor));
    if (!sequence) {
      CO_ASSIGN_OR_RETURN(stored_changes, co_await fetch_changes(context, node, cursor));
      CO_RETURN_IF_ERROR(co_await replay_changes(context, stored_changes));
      CO_ASSIGN_OR_RETURN(sequence,
                          co_await context.read_books(accounting::find_change_cursor, cursor));
    }
    if (!sends_changes) co_return {};
    // Books that have diverged have the node's changes in another order, and start over.
    CO_ASSIGN_OR_RETURN(const auto batch, co_await context.read_books(accounting::list_changes,
                                                                      sequence.value_or(0)));
    if (batch.contents.empty()) co_return {};
    wire::AppendChangesRequest request;
    request.set_expected_cursor(cursor);
    request.set_cursor(batch.cursor);
    for (const std::string& content : batch.contents) {
      std::string sealed_change = seal_change(context.key_pair.seed, content);
      if (!stored_changes.contains(sealed_change))
        request.add_sealed_changes(std::move(sealed_change));
    }
    CO_ASSIGN_OR_RETURN(
        const auto reply,
        co_await call_rpc(context.transport, get_destination(*node), request, kCallOptions));
    cursor = reply.body.cursor();
    if (cursor != batch.cursor) {
      ++conflict_count;
    } else if (batch.is_last) {
      co_return {};
    }
  }
  co_return make_busy_error("the node's cursor of changes keeps changing");
}

}  // namespace larkspur::ledger
