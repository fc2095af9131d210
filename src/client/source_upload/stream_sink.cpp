#include "client/source_upload/stream_sink.hpp"

#include "client/source_upload/source_upload.hpp"

namespace larkspur {

Task<Result<std::shared_ptr<StreamSink>>> StreamSink::open(Job& job, std::string project_name,
                                                           std::string name, Observer on_saved,
                                                           Purpose purpose) {
  CO_ASSIGN_OR_RETURN(VariantPolicy variants, co_await load_variant_policy(job));
  Source source{.path = "-", .name = std::move(name)};
  if (purpose == Purpose::kCommit) source.card_id = project_name;
  source.options.set_project_path(project_name);
  CO_ASSIGN_OR_RETURN(UploadLog log, co_await begin_upload(job, source));
  co_return std::make_shared<StreamSink>(job, std::move(variants), std::move(log),
                                         std::move(on_saved));
}

StreamSink::StreamSink(Job& job, VariantPolicy variants, UploadLog log, Observer on_saved)
    : job_(job),
      variants_(std::move(variants)),
      sink_(job, variants_, std::move(log), summary_),
      on_saved_(std::move(on_saved)) {}

Task<Result<ChunkReference>> StreamSink::store_chunk(ChunkAddress address, Payload chunk,
                                                     ReferenceCallback on_paid) {
  const bool is_manifest = has_input_ended_;
  const Payload reported = is_manifest ? chunk : Payload();
  CO_ASSIGN_OR_RETURN(const ChunkReference reference,
                      co_await sink_.store_chunk(address, std::move(chunk), std::move(on_paid)));
  if (on_saved_) on_saved_(reference, reported, is_manifest);
  co_return reference;
}

void StreamSink::end_input() {
  has_input_ended_ = true;
  sink_.end_input();
}

WriteContext StreamSink::make_write_context() {
  return {job_.get_loop(), *this, job_.get_secret().derive_archive_key()};
}

}  // namespace larkspur
