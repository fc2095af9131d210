#pragma once

#include <set>

#include "client/s3/content_writer.hpp"
#include "client/s3/part.hpp"
#include "client/s3/spool_directory.hpp"

namespace larkspur::s3 {

// Saves the parts 1, 2, 3 and so on as one stream while later ones arrive, and replaces the file of
// a saved part by references to its chunks. If the object turns out to have other parts, or the
// process restarts, the stream starts again, and pays only for chunks that differ.
class MultipartUpload {
 public:
  using PartPointer = std::shared_ptr<Part>;

  struct Services {
    BucketStore& store;
    SpoolSpace& space;
    Semaphore& stream_slots;
  };

  MultipartUpload(Services services, SpoolDirectory directory, SpoolDirectory::Content content);

  std::string get_id() const { return directory_.path.filename().string(); }
  const wire::SpooledUpload& get_record() const { return record_; }
  const std::map<uint32_t, PartPointer>& get_parts() const { return parts_; }

  bool is_removed() const { return is_removed_; }

  // Returns once the part is durable in the spool. `compute_md5` follows the end of `source`.
  Task<Outcome<>> add_part(uint32_t number, uint64_t size, ByteSource source,
                           std::function<std::string()> compute_md5);
  // Saves the concatenation of `parts`. That continues if the Task is cancelled.
  Task<Outcome<SavedContent>> save_parts(std::vector<PartPointer> parts);
  // Durably adds `link` to the record's `base_links`.
  Task<Result<>> record_base_link(std::string link);
  // Starts the stream unless this process has done so before.
  void resume_stream();
  Task<Result<>> remove_files();

 private:
  struct Stream {
    std::vector<PartPointer> read_parts;
    std::optional<std::vector<PartPointer>> final_parts;
    std::optional<PartReader> reader;
    // The saved pieces from the one in which read_parts[released_count] starts, at `first_offset`.
    std::deque<Slice> pieces;
    size_t released_count = 0;
    uint64_t first_offset = 0;
    size_t checked_count = 0;  // Of the parts that were read to their end.
    bool has_slot = false;
    std::optional<Outcome<SavedContent>> result;
  };

  // Returns the bytes of the spool that must be free besides the new part `number` of `size` bytes.
  uint64_t compute_headroom(uint32_t number, uint64_t size) const;
  // Returns the index of `part` in a stream that has not failed, if that has begun to read it.
  std::optional<size_t> find_read_index(const Part& part) const;
  Task<Result<>> write_base_link(std::string link);

  void restart_stream();
  void stop_stream();
  Task<> run_stream(std::shared_ptr<Stream> stream);
  Task<Outcome<Payload>> read_stream(Stream& stream);
  // Returns null at the end of the object.
  Task<Outcome<PartPointer>> wait_for_next_part(Stream& stream);
  Task<> release_parts(std::shared_ptr<Stream> stream);
  // Changes the files and then `parts_`. It runs to its end even if the Task is cancelled.
  Task<Result<>> run_in_turn(Task<Result<>> change);
  // Removes the part's file unless it records the part.
  Task<Result<>> record_part(PartPointer part);
  Task<Result<bool>> replace_part(PartPointer part);
  Task<Result<>> release_part(PartPointer part, wire::SpooledPart record);
  Task<Result<>> write_record(uint32_t number, wire::SpooledPart record, std::string obsolete_name);

  Services services_;
  EventLoop& loop_;
  SpoolDirectory directory_;
  wire::SpooledUpload record_;
  std::map<uint32_t, PartPointer> parts_;
  std::multiset<uint32_t> arriving_numbers_;  // Of the running calls of add_part.
  std::shared_ptr<Stream> stream_;
  std::vector<UploadLog> logs_;  // Of all streams.
  bool is_removed_ = false;
  TimePoint last_part_time_;  // When a part last began or ended to arrive.
  Condition changed_;
  Semaphore file_mutex_;
  TaskScope file_tasks_;
  TaskScope stream_tasks_;
};

}  // namespace larkspur::s3
