// Measures the SlotIndex of a node with 700,000 chunks in a section of 470 nodes, on a real store.
// Only the index is read, so all of its rows name one block.
// Usage: slots_benchmark [FACTOR_OF_CHUNK_COUNT OWN_BANDS SIBLING_BANDS SLOT_COUNT]
#include <malloc.h>

#include <fstream>

#include "common/transport/asio_loop.hpp"
#include "node/placement/section_fixture.hpp"
#include "node/placement/slot_index.hpp"
#include "node/storage/chunk_index.hpp"
#include "node/storage/segment_store.hpp"
#include "testing/support/temporary_directory.hpp"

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
  Benchmark(double factor, size_t own_band_count, size_t sibling_band_count, uint32_t slot_count)
      : address_count_(static_cast<size_t>(factor * kSectionChunkCount)) {
    section_.parameters.slot_count = slot_count;
    for (size_t index = 0; index < kNodeCount; ++index)
      section_.set_bands(index,
                         {make_position_mask(index == 0 ? own_band_count : sibling_band_count)});
  }

  void run_all() {
    section_.update_view();
    const AddressRange range = section_.history.get_view()->known_range;
    const Position step = (range.get_last() - range.first) / address_count_;
    store_own_chunks(address_count_, [&](size_t index) {
      return range.first + index * step + section_.random.generate_below(step);
    });
    fmt::print("{} chunks\n{:28}{:>10}{:>12}{:>16}\n", store_->get_usage().chunk_count, "event",
               "CPU ms", "read KiB", "announced peers");

    const size_t heap_bytes = mallinfo2().uordblks;
    measure_event("start", 1, [] {});
    const size_t index_bytes = mallinfo2().uordblks - heap_bytes;
    const std::string snapshot = encode_snapshot(index_->take_snapshot());
    measure_event("restart", 1, [&] {
      open_store();
      index_->restore_snapshot(decode_snapshot(snapshot, section_.parameters).value());
    });
    const RecordPtr sibling = section_.records.back();
    measure_event("first failure", 1, [&] {
      section_.records.pop_back();
      section_.update_view();
    });
    measure_event("its return", 1, [&] {
      section_.records.push_back(sibling);
      section_.update_view();
    });
    measure_event("idle comparison", 100,
                  [&] { index_->summarize_lists(section_.records.back()->id.get_prefix()); });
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
    fmt::print("the index takes {} KiB, and {} KiB when saved\n", index_bytes / kKiB,
               snapshot.size() / kKiB);
  }

 private:
  void store_own_chunks(size_t count, const std::function<Position(size_t)>& get_position) {
    const SectionView& view = *section_.history.get_view();
    SlotRanking ranking(view);
    auto rows = storage::ChunkIndex::open(directory_.get_path() / "index.sqlite").value();
    std::vector<storage::RecordLocation> records;
    for (size_t index = 0; index < count; ++index) {
      if (const Position position = get_position(index);
          ranking.assign_address(position).find_duty(view.own_id_prefix) != nullptr) {
        auto address = section_.random.generate_id<ChunkAddress>();
        std::ranges::copy(encode_big_endian(position), address.bytes.begin());
        records.push_back({address, storage::SegmentId{1ULL << 60}, 0, 170, 200, 1'700'000'000});
      }
      if (records.size() == 65'536 || index + 1 == count)
        rows->load_records(std::exchange(records, {})).value();
    }
    rows->finish_build({{storage::SegmentId{1ULL << 60}, storage::kBlockSize}}).value();
    rows.reset();
    write_file(directory_.get_path() / "1000000000000000.segment",
               std::string(storage::kBlockSize, 'x'), Overwrite::kNo)
        .value();
    open_store();
  }

  void open_store() {
    store_.reset();
    store_ = SegmentStore::open(loop_, {.directory = directory_.get_path(), .capacity_bytes = kGiB})
                 .value();
    index_ = std::make_unique<SlotIndex>(*store_);
  }

  void measure_event(std::string_view name, int count, const std::function<void()>& cause_event) {
    const std::clock_t start_clock = std::clock();
    const double start_bytes = get_read_bytes();
    size_t peer_count = 0;
    for (int index = 0; index < count; ++index) {
      cause_event();
      std::set<uint64_t> peers;
      check_invariant(
          loop_.run_task(index_->update_slots(section_.history.get_view(), peers)).has_value(),
          "the index is readable");
      peer_count += std::ranges::count_if(
          peers, [&](uint64_t peer) { return index_->get_fingerprint(peer) != 0; });
    }
    fmt::print("{:28}{:10.2f}{:12.0f}{:16.1f}\n", name,
               1e3 * static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC / count,
               (get_read_bytes() - start_bytes) / kKiB / count,
               static_cast<double>(peer_count) / count);
  }

  size_t address_count_;
  TestSection section_{kNodeCount, kSectionDepth};
  TemporaryDirectory directory_;
  AsioLoop loop_;
  std::unique_ptr<SegmentStore> store_;
  std::unique_ptr<SlotIndex> index_;
};

}  // namespace
}  // namespace larkspur::placement

int main(int argument_count, char** arguments) {
  const auto get_argument = [&](int index, const char* default_value) {
    return index < argument_count ? arguments[index] : default_value;
  };
  larkspur::placement::Benchmark(std::stod(get_argument(1, "1")), std::stoul(get_argument(2, "16")),
                                 std::stoul(get_argument(3, "16")),
                                 std::stoul(get_argument(4, "1024")))
      .run_all();
}
