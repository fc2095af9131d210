#include "common/transport/send_queue.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace larkspur::transport {

void SendQueue::add_message(OutgoingMessage& message) {
  (message.body_.size() <= kMaxShortBodySize ? short_bodies_ : long_bodies_).push_back(message);
}

void SendQueue::add_credit(OutgoingMessage& message, size_t byte_count) {
  message.credit_ = std::min(message.credit_ + byte_count, kMaxPayloadSize);
  if (!message.is_linked()) enqueue_payload(message);
}

bool SendQueue::has_bulk_payload() const {
  // A shorter one may be a block, which its sender cancels if another connection is faster.
  constexpr size_t kMaxShortPayloadSize = 64 * kKiB;
  return std::ranges::any_of(
      std::array{Priority::kClient, Priority::kUrgentRepair}, [&](Priority priority) {
        const MessageList& messages = payloads_.get_list(priority);
        return !messages.empty() && messages.front().payload_size_ > kMaxShortPayloadSize;
      });
}

SendItem SendQueue::take_urgent() {
  if (!control_frames_.empty()) return {.prefix = std::exchange(control_frames_, {})};
  return take_body(short_bodies_.front(), kMaxShortBodySize);
}

SendItem SendQueue::take_long_body(size_t max_size) {
  return take_body(long_bodies_.front(), max_size);
}

SendItem SendQueue::take_payload(size_t max_size) {
  OutgoingMessage& message = payloads_.take_turn();

  SendItem item;
  take_content(message, message.payload_, std::min(max_size, message.credit_), item);
  message.has_started_payload_ = true;
  message.credit_ -= item.content.size();
  if (message.credit_ == 0 || message.payload_.empty()) message.unlink();
  return item;
}

SendItem SendQueue::take_body(OutgoingMessage& message, size_t max_size) {
  SendItem item;
  if (!std::exchange(message.has_started_, true)) append_frame(message.head_, item.prefix);
  take_content(message, message.body_, max_size, item);
  if (message.body_.empty()) {
    message.unlink();
    enqueue_payload(message);
  }
  return item;
}

void SendQueue::take_content(OutgoingMessage& message, std::string_view& source, size_t max_size,
                             SendItem& item) {
  const StreamId stream_id = get_stream_id(message.head_);
  item.content = source.substr(0, max_size);
  source.remove_prefix(item.content.size());
  if (!item.content.empty()) append_frame(DataFrame{stream_id, item.content}, item.prefix);
  if (message.body_.empty() && message.payload_.empty()) item.completed_stream_id = stream_id;
}

void SendQueue::enqueue_payload(OutgoingMessage& message) {
  if (message.credit_ == 0 || message.payload_.empty()) return;
  MessageList& list = payloads_.get_list(message.priority_);
  // A payload that ran out of credit continues before those that have not begun.
  list.insert(message.has_started_payload_ ? list.begin() : list.end(), message);
}

}  // namespace larkspur::transport
