#include "client/verify/probed_files.hpp"

namespace larkspur {

Digest compute_file_fingerprint(const std::vector<Slice>& pieces) {
  std::string ranges;
  for (const Slice& piece : pieces) {
    ranges += piece.chunk.address.to_bytes() + encode_big_endian(piece.offset) +
              encode_big_endian(piece.length);
  }
  return compute_sha256({ranges});
}

ChunkCounts& ChunkCounts::operator+=(const ChunkCounts& other) {
  chunk_count += other.chunk_count;
  checked_count += other.checked_count;
  under_replicated_count += other.under_replicated_count;
  missing_count += other.missing_count;
  if (other.min_copy_count)
    min_copy_count = std::min(*other.min_copy_count, min_copy_count.value_or(SIZE_MAX));
  is_complete = is_complete && other.is_complete;
  return *this;
}

std::string_view ChunkCounts::get_result() const {
  if (is_damaged()) return "damaged";
  if (under_replicated_count > 0) return "under_replicated";
  return checked_count > 0 || chunk_count == 0 ? "intact" : "not_checked";
}

void ChunkCounts::add_chunk(const std::optional<ChunkCopies>& copies) {
  ++chunk_count;
  if (!copies) return;
  *this += {.checked_count = 1, .min_copy_count = copies->count};
  if (!copies->is_replicated) ++(copies->count == 0 ? missing_count : under_replicated_count);
}

void ProbedFiles::add_file(const TreeEntry& item, const std::vector<Slice>& pieces) {
  std::set<ChunkAddress> addresses;
  std::vector<Chunk> chunks;
  uint64_t listed_size = 0;
  for (const Slice& piece : pieces) {
    if (addresses.insert(piece.chunk.address).second) chunks.push_back({piece.chunk.address});
    listed_size += piece.length;
  }
  const uint64_t size = item.entry.get_totals().size;
  append_file({.fingerprint = compute_file_fingerprint(pieces),
               .size = size,
               .is_complete = listed_size == size},
              item.path.empty() ? item.entry.metadata.name : item.path, chunks);
}

void ProbedFiles::append_file(File file, std::string_view path, std::span<const Chunk> chunks) {
  const std::string_view directory = path.substr(0, path.rfind('/') + 1);
  const std::string_view name = path.substr(directory.size());
  if (directories_.empty() || directories_.back() != directory)
    directories_.emplace_back(directory);
  file.directory_index = directories_.size() - 1;
  file.name_offset = names_.size();
  file.name_size = name.size();
  names_.insert(names_.end(), name.begin(), name.end());

  file.chunk_count = chunks.size();
  if (!chunks.empty() && !chunks_.empty() && chunks_.back().address == chunks.front().address)
    chunks = chunks.subspan(1);
  chunks_.insert(chunks_.end(), chunks.begin(), chunks.end());
  file.first_chunk_index = chunks_.size() - file.chunk_count;
  files_.push_back(file);
}

void ProbedFiles::copy_results(const ChunkProber& prober) {
  for (Chunk& chunk : chunks_) chunk.copies = prober.find_result(chunk.address);
}

std::vector<ProbedFiles::Chunk> ProbedFiles::list_chunks(const File& file) const {
  const auto first = chunks_.begin() + file.first_chunk_index;
  return {first, first + file.chunk_count};
}

ProbedFile ProbedFiles::get_file(size_t index) const {
  const File& file = files_[index];
  ProbedFile result{directories_[file.directory_index],
                    file.size,
                    file.fingerprint,
                    {.is_complete = file.is_complete}};
  const auto name = names_.begin() + static_cast<ptrdiff_t>(file.name_offset);
  result.path.append(name, name + file.name_size);
  for (const Chunk& chunk : list_chunks(file)) result.chunks.add_chunk(chunk.copies);
  return result;
}

bool ProbedFiles::has_chunk(size_t index, const ChunkAddress& address) const {
  return std::ranges::count(list_chunks(files_[index]), address, &Chunk::address) > 0;
}

ProbedFiles ProbedFiles::select_damaged_files() const {
  ProbedFiles damaged;
  for (size_t index = 0; index < files_.size(); ++index) {
    const ProbedFile file = get_file(index);
    if (file.chunks.is_damaged())
      damaged.append_file(files_[index], file.path, list_chunks(files_[index]));
  }
  return damaged;
}

}  // namespace larkspur
