// Measures the SlotIndex of a node with 700,000 chunks in a section of 470 nodes, on a real store.
// Each chunk has one byte, because only the index is read.
#include <malloc.h>

#include <fstream>

#include "core/async.hpp"
#include "placement/section_fixture.hpp"
#include "placement/slot_index.hpp"
#include "storage/segment_store.hpp"
#include "testing/support/temporary_directory.hpp"
#include "transport/asio_loop.hpp"

namespace larkspur::placement {
namespace {

constexpr size_t kNodeCount = 470;
constexpr int kSectionDepth = 6;
constexpr size_t kSectionChunkCount = 700'000 * kNodeCount / 7;

// Returns the bytes that this process has read with system calls.
double get_read_bytes() {
  std::ifstream stream("/proc/self/io");
  std::string name;
  double byte_count = 0;
  stream >> name >> byte_count;
  return byte_count;
}

class Benchmark {
 public:
  void run_all() {
    section_.update_view();
    const AddressRange range = section_.history.get_view()->known_range;
    const Position step = (range.get_last() - range.first) / kSectionChunkCount;
    store_own_chunks(kSectionChunkCount, [&](size_t index) {
      return range.first + index * step + section_.random.generate_below(step);
    });
    fmt::print("{} chunks\n{:28}{:>10}{:>12}{:>16}\n", store_->get_usage().chunk_count, "event",
               "CPU ms", "read KiB", "announced peers");
    check_invariant(loop_.run_task(store_->summarize_ranges({AddressRange{}})).has_value(),
                    "the index is readable");

    const size_t heap_bytes = mallinfo2().uordblks;
    measure_event("start", 1, [] {});
    const size_t index_bytes = mallinfo2().uordblks - heap_bytes;
    measure_event("idle comparison", 100,
                  [&] { index_.summarize_lists(section_.records.back()->id.get_prefix()); });
    measure_event("join", 20, [&] {
      section_.add_node({.syncing_mask = 0xffff});
      section_.update_view(10min);
    });
    section_.records.resize(kNodeCount);
    measure_event("20 joiners leave", 1, [&] { section_.update_view(); });
    measure_event("each of 35 failures", 35, [&] {
      section_.records.pop_back();
      section_.update_view();
    });
    measure_event("their standby refill", 1, [&] { section_.update_view(2h); });
    measure_event("35 more failures at once", 1, [&] {
      section_.records.resize(section_.records.size() - 35);
      section_.update_view();
    });
    fmt::print("the index takes {} KiB\n", index_bytes / kKiB);
  }

 private:
  void store_own_chunks(size_t count, const std::function<Position(size_t)>& get_position) {
    const SectionView& view = *section_.history.get_view();
    SlotRanking ranking(view);
    std::vector<Task<Result<>>> puts;
    for (size_t index = 0; index < count; ++index) {
      if (const Position position = get_position(index);
          ranking.assign_address(position).find_duty(view.own_id_prefix) != nullptr) {
        auto address = section_.random.generate_id<ChunkAddress>();
        std::ranges::copy(encode_big_endian(position), address.bytes.begin());
        puts.push_back(store_->put_chunk(address, {Payload::copy_from("c"), "p"}));
      }
      if (puts.size() < 4096 && index + 1 < count) continue;
      for (const Result<>& put : loop_.run_task(gather(loop_, std::exchange(puts, {})))) {
        check_invariant(put.has_value(), "the temporary directory has 3 GB free");
      }
    }
  }

  void measure_event(std::string_view name, int count, const std::function<void()>& cause_event) {
    const std::clock_t start_clock = std::clock();
    const double start_bytes = get_read_bytes();
    size_t peer_count = 0;
    for (int index = 0; index < count; ++index) {
      cause_event();
      std::set<uint64_t> peers;
      check_invariant(
          loop_.run_task(index_.update_slots(section_.history.get_view(), peers)).has_value(),
          "the index is readable");
      peer_count += std::ranges::count_if(
          peers, [&](uint64_t peer) { return index_.get_fingerprint(peer) != 0; });
    }
    fmt::print("{:28}{:10.2f}{:12.0f}{:16.1f}\n", name,
               1e3 * static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC / count,
               (get_read_bytes() - start_bytes) / kKiB / count,
               static_cast<double>(peer_count) / count);
  }

  TestSection section_{kNodeCount, kSectionDepth};
  TemporaryDirectory directory_;
  AsioLoop loop_;
  std::unique_ptr<SegmentStore> store_ =
      SegmentStore::open(loop_, {.directory = directory_.get_path(), .capacity_bytes = kGiB})
          .value();
  SlotIndex index_{*store_};
};

}  // namespace
}  // namespace larkspur::placement

int main() { larkspur::placement::Benchmark().run_all(); }
