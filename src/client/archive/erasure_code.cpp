#include "client/archive/erasure_code.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <functional>

#include "common/core/check.hpp"

namespace larkspur {
namespace {

using Matrix = std::vector<unsigned char>;

// Returns the coefficients of the parity rows.
const Matrix& get_parity_matrix() {
  static const Matrix matrix = [] {
    Matrix whole((kStripeDataCount + kStripeParityCount) * kStripeDataCount);
    gf_gen_cauchy1_matrix(whole.data(), kStripeDataCount + kStripeParityCount, kStripeDataCount);
    return Matrix(whole.begin() + kStripeDataCount * kStripeDataCount, whole.end());
  }();
  return matrix;
}

Matrix make_multiplication_tables(Matrix matrix, size_t row_count) {
  constexpr size_t kTableSize = 32;
  Matrix tables(kTableSize * matrix.size());
  ec_init_tables(static_cast<int>(matrix.size() / row_count), static_cast<int>(row_count),
                 matrix.data(), tables.data());
  return tables;
}

// ISA-L takes its inputs as pointers to mutable bytes too.
unsigned char* get_pointer(std::span<const char> bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
}

std::vector<unsigned char*> get_pointers(std::vector<std::string>& buffers) {
  std::vector<unsigned char*> pointers(buffers.size());
  std::ranges::transform(buffers, pointers.begin(), get_pointer);
  return pointers;
}

}  // namespace

void ParityAccumulator::add_chunks(size_t first_index, std::span<const Payload> chunks) {
  static Matrix tables = make_multiplication_tables(get_parity_matrix(), kStripeParityCount);
  check_invariant(first_index + chunks.size() <= kStripeDataCount,
                  "data chunks lie within their stripe");
  for (const Payload& chunk : chunks) {
    for (std::string& row : rows_) row.resize(std::max(row.size(), chunk.get_size()));
  }
  // This much of each row stays in the processor's cache while the chunks are added.
  constexpr size_t kBlockSize = size_t{32} * 1024;
  for (size_t offset = 0; offset < rows_[0].size(); offset += kBlockSize) {
    std::vector<unsigned char*> blocks = get_pointers(rows_);
    for (unsigned char*& block : blocks) block += offset;
    for (size_t index = 0; index < chunks.size(); ++index) {
      if (offset >= chunks[index].get_size()) continue;
      const std::string_view bytes = chunks[index].get_bytes().substr(offset, kBlockSize);
      ec_encode_data_update(static_cast<int>(bytes.size()), kStripeDataCount, kStripeParityCount,
                            static_cast<int>(first_index + index), tables.data(),
                            get_pointer(bytes), blocks.data());
    }
  }
}

std::vector<Payload> ParityAccumulator::decode_chunks(
    const std::vector<size_t>& indexes, const std::map<size_t, Payload>& parity) const {
  check_invariant(indexes.size() == parity.size(), "each missing chunk has one parity row");
  if (indexes.empty()) return {};
  // A syndrome is the parity of the missing chunks alone.
  std::vector<std::string> syndromes;
  Matrix matrix;
  for (const auto& [row, bytes] : parity) {
    std::string& syndrome = syndromes.emplace_back(bytes.get_bytes());
    std::ranges::transform(rows_[row], syndrome, syndrome.begin(), std::bit_xor<char>());
    for (const size_t index : indexes) {
      matrix.push_back(get_parity_matrix()[row * kStripeDataCount + index]);
    }
  }
  const auto count = static_cast<int>(indexes.size());
  Matrix inverse(matrix.size());
  check_invariant(gf_invert_matrix(matrix.data(), inverse.data(), count) == 0,
                  "every square part of a Cauchy matrix is invertible");
  const size_t size = syndromes.front().size();
  std::vector<std::string> outputs(count, std::string(size, '\0'));
  ec_encode_data(static_cast<int>(size), count, count,
                 make_multiplication_tables(inverse, count).data(), get_pointers(syndromes).data(),
                 get_pointers(outputs).data());
  std::vector<Payload> chunks(count);
  std::ranges::transform(outputs, chunks.begin(), Payload::copy_from);
  return chunks;
}

}  // namespace larkspur
