#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/core/payload.hpp"

// A systematic Reed-Solomon code over GF(2^8) with a Cauchy matrix. A short or absent data chunk
// counts as padded with zeros, so a stripe is encoded before its length is known.
namespace larkspur {

inline constexpr size_t kStripeDataCount = 200;
inline constexpr size_t kStripeParityCount = 4;

// The parity of the data chunks that were added so far, in any order. Its memory does not depend on
// their number. Calls take milliseconds and must not overlap.
class ParityAccumulator {
 public:
  // Adds consecutive data chunks, each index at most once. A batch is faster than single chunks.
  void add_chunks(size_t first_index, std::span<const Payload> chunks);
  // Has the size of the largest chunk.
  std::string_view get_parity(size_t row) const { return rows_[row]; }
  // Returns the chunks at `indexes`, padded to the size of the parity. All other chunks were added,
  // and `parity` has as many of the stripe's rows, none of them shorter than an added chunk.
  std::vector<Payload> decode_chunks(const std::vector<size_t>& indexes,
                                     const std::map<size_t, Payload>& parity) const;

 private:
  std::vector<std::string> rows_{kStripeParityCount};
};

}  // namespace larkspur
