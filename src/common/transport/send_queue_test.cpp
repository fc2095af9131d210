#include "common/transport/send_queue.hpp"

#include <gtest/gtest.h>

#include <list>

namespace larkspur::transport {
namespace {

class SendQueueTest : public testing::Test {
 protected:
  OutgoingMessage& add_message(std::string body, std::string_view payload, Priority priority,
                               size_t credit = kMaxPayloadSize) {
    const Message& message = messages.emplace_back(std::move(body), Payload::copy_from(payload));
    const RequestFrame head{.stream_id = static_cast<StreamId>(messages.size())};
    queue.add_message(outgoing.emplace_back(head, message, priority, credit));
    return outgoing.back();
  }

  // Sends all short bodies, and returns the payload bytes in the order in which they follow.
  std::string take_payload_bytes(size_t max_byte_count = 100) {
    while (queue.has_urgent()) queue.take_urgent();
    std::string bytes;
    while (queue.has_payload() && bytes.size() < max_byte_count) {
      bytes.append(queue.take_payload(1).content);
    }
    return bytes;
  }

  SendQueue queue;
  std::list<Message> messages;
  std::list<OutgoingMessage> outgoing;
};

TEST_F(SendQueueTest, SendsPayloadsOfOneClassInSequence) {
  add_message("", "aaa", Priority::kClient);
  add_message("", "bbb", Priority::kClient);
  EXPECT_EQ(take_payload_bytes(), "aaabbb");
}

TEST_F(SendQueueTest, AlternatesClientAndUrgentRepairBeforeBackground) {
  add_message("", "bb", Priority::kBackground);
  add_message("", "cccc", Priority::kClient);
  add_message("", "uu", Priority::kUrgentRepair);
  EXPECT_EQ(take_payload_bytes(), "ucucccbb");
}

TEST_F(SendQueueTest, SkipsPayloadWithoutCreditAndResumesItFirst) {
  OutgoingMessage& throttled = add_message("", "aaaa", Priority::kClient, 2);
  add_message("", "xxx", Priority::kClient, 0);
  add_message("", "bb", Priority::kClient);
  add_message("", "cc", Priority::kClient);
  EXPECT_EQ(take_payload_bytes(4), "aabb");
  queue.add_credit(throttled, 2);
  EXPECT_EQ(take_payload_bytes(), "aacc");
}

TEST_F(SendQueueTest, SendsShortBodyInsideLongBody) {
  add_message(std::string(kMaxBodySize, 'l'), "", Priority::kClient);
  EXPECT_FALSE(queue.take_long_body(kKiB).completed_stream_id);
  add_message("heartbeat", "", Priority::kControl);
  ASSERT_TRUE(queue.has_urgent());
  EXPECT_EQ(queue.take_urgent().completed_stream_id, 2);
  EXPECT_EQ(queue.take_long_body(kMaxBodySize).completed_stream_id, 1);
}

TEST_F(SendQueueTest, ForgetsDestroyedMessage) {
  add_message("", "aaa", Priority::kClient);
  add_message("", "bbb", Priority::kClient);
  EXPECT_EQ(take_payload_bytes(1), "a");
  outgoing.pop_front();
  EXPECT_EQ(take_payload_bytes(), "bbb");
}

}  // namespace
}  // namespace larkspur::transport
