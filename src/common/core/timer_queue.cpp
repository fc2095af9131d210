#include "common/core/timer_queue.hpp"

namespace larkspur {

TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  sift_entry(heap_.size() - 1, {deadline, next_sequence_++, slot_index});
  return TimerId{uint64_t{slots_[slot_index].generation} << 32 | slot_index};
}

void TimerQueue::cancel_timer(TimerId id) {
  const uint64_t value = std::to_underlying(id);
  const auto slot_index = static_cast<uint32_t>(value);
  if (slot_index < slots_.size() && slots_[slot_index].generation == value >> 32) {
    remove_entry(slots_[slot_index].heap_index);
  }
}

std::optional<TimePoint> TimerQueue::get_next_deadline() const {
  return heap_.empty() ? std::nullopt : std::optional(heap_.front().deadline);
}

Callback TimerQueue::pop_callback() { return remove_entry(0); }

Callback TimerQueue::remove_entry(size_t heap_index) {
  const uint32_t slot_index = heap_[heap_index].slot_index;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) sift_entry(heap_index, last);

  Slot& slot = slots_[slot_index];
  // Generation 0 is skipped so that no id equals TimerId::kNone.
  if (++slot.generation == 0) slot.generation = 1;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::sift_entry(size_t heap_index, Entry entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    store_entry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    store_entry(heap_index, heap_[child]);
    heap_index = child;
  }
  store_entry(heap_index, entry);
}

void TimerQueue::store_entry(size_t heap_index, Entry entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace larkspur
