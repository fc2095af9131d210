#pragma once

#include "client/archive/writer.hpp"
#include "client/source_upload/upload_sinks.hpp"

namespace larkspur {

// A SavingSink with a record of its own in the home, for content without a path to resume from.
class StreamSink final : public ChunkSink {
 public:
  // Gets each saved chunk, with the bytes of its variant 0 if `is_manifest`. That is false for a
  // manifest chunk that precedes the end of the data.
  using Observer = std::function<void(const ChunkReference&, const Payload&, bool is_manifest)>;

  // A project's commits take turns, so each takes over the cost of the interrupted ones.
  enum class Purpose { kFile, kCommit };

  // Statements show both names.
  static Task<Result<std::shared_ptr<StreamSink>>> open(Job& job, std::string project_name,
                                                        std::string name, Observer on_saved,
                                                        Purpose purpose = Purpose::kFile);
  StreamSink(Job& job, VariantPolicy variants, UploadLog log, Observer on_saved);

  Task<Semaphore::Permit> reserve_chunk() override { return sink_.reserve_chunk(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override;
  void end_input() override;

  WriteContext make_write_context();
  const UploadLog& get_log() const { return sink_.get_log(); }
  const UploadSummary& get_summary() const { return *summary_; }

 private:
  Job& job_;
  VariantPolicy variants_;
  std::shared_ptr<UploadSummary> summary_ = std::make_shared<UploadSummary>();
  SavingSink sink_;
  Observer on_saved_;
  bool has_input_ended_ = false;
};

}  // namespace larkspur
