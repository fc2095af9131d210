#pragma once

#include <optional>
#include <string>

#include "common/transport/frame.hpp"
#include "common/transport/priority_queue.hpp"

namespace larkspur::transport {

// The progress of one request or response that is being sent. Destroying it stops the sending.
class OutgoingMessage : public ListHook {
 public:
  // `head` is a RequestFrame or a ResponseFrame. `message` must outlive this object.
  OutgoingMessage(Frame head, const Message& message, Priority priority, size_t credit)
      : head_(head),
        body_(message.body),
        payload_(message.payload.get_bytes()),
        payload_size_(payload_.size()),
        priority_(priority),
        credit_(credit) {}

  bool has_started() const { return has_started_; }
  bool has_unsent_payload() const { return !payload_.empty(); }

 private:
  friend class SendQueue;

  Frame head_;
  // The bytes that remain to be sent.
  std::string_view body_;
  std::string_view payload_;
  size_t payload_size_;
  Priority priority_;
  size_t credit_;
  bool has_started_ = false;
  bool has_started_payload_ = false;
};

// Bytes to send next: `prefix`, then `content`.
struct SendItem {
  std::string prefix;
  std::string_view content;
  // Set if these are the last bytes of a message.
  std::optional<StreamId> completed_stream_id;
};

// Decides the order in which one connection sends, without I/O. Within each class messages are sent
// one after another, so that each finishes as early as it can.
class SendQueue {
 public:
  static constexpr size_t kMaxShortBodySize = 16 * kKiB;

  void add_control_frame(const Frame& frame) { append_frame(frame, control_frames_); }
  void add_message(OutgoingMessage& message);
  void add_credit(OutgoingMessage& message, size_t byte_count);

  size_t get_control_size() const { return control_frames_.size(); }
  // Urgent items are control frames and messages' short bodies.
  bool has_urgent() const { return !control_frames_.empty() || !short_bodies_.empty(); }
  bool has_long_body() const { return !long_bodies_.empty(); }
  bool has_payload() const { return !payloads_.is_empty(); }
  Priority get_top_payload_priority() const { return payloads_.get_top_priority(); }
  // Returns whether the next foreground payload is longer than a block.
  bool has_bulk_payload() const;

  // Each requires that the corresponding predicate holds, and that `max_size` is positive.
  SendItem take_urgent();
  SendItem take_long_body(size_t max_size);
  SendItem take_payload(size_t max_size);

 private:
  using MessageList = IntrusiveList<OutgoingMessage>;

  SendItem take_body(OutgoingMessage& message, size_t max_size);
  static void take_content(OutgoingMessage& message, std::string_view& source, size_t max_size,
                           SendItem& item);
  void enqueue_payload(OutgoingMessage& message);

  std::string control_frames_;
  MessageList short_bodies_;
  MessageList long_bodies_;
  PriorityQueue<OutgoingMessage> payloads_;
};

}  // namespace larkspur::transport
