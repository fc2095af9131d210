#pragma once

#include "client/s3/bucket_store.hpp"
#include "client/s3/byte_source.hpp"

namespace larkspur::s3 {

// A file that is saved, but in no bucket yet.
struct SavedContent {
  Entry file;
  std::shared_ptr<StreamSink> upload;
};

// Saves `source` in the chunks that `put` would store for the same bytes. `on_piece_saved` gets its
// pieces in order, each once the nodes have it. `logs` gets its record in the home, also if it
// fails.
Task<Outcome<SavedContent>> save_content(BucketStore& store, std::string bucket_name, ObjectKey key,
                                         ByteSource source, SliceObserver on_piece_saved = {},
                                         std::vector<UploadLog>* logs = nullptr);

}  // namespace larkspur::s3
