#include "client/chunk_transfer/variant_cursor.hpp"

namespace larkspur::chunk_transfer {

VariantCursor::VariantCursor(const ChunkAddress& address, Payload payload,
                             const VariantPolicy& policy)
    : policy_(policy),
      identity_{address, compute_hmac(policy.tag_key.get_view(), address.get_view())},
      reference_{address},
      payload_(std::move(payload)) {
  skip_abandoned_variants();
  identity_.is_base_abandoned = reference_.variant > 0;
}

bool VariantCursor::advance_variant() {
  if (reference_.variant + 1 == kVariantCount) return false;
  select_variant(reference_.variant + 1);
  skip_abandoned_variants();
  return true;
}

bool VariantCursor::select_address(const ChunkAddress& address) {
  const uint8_t previous_variant = reference_.variant;
  for (uint8_t variant = 0; variant < kVariantCount && reference_.address != address; ++variant) {
    select_variant(variant);
  }
  if (reference_.address == address) return true;
  select_variant(previous_variant);
  return false;
}

void VariantCursor::select_variant(uint8_t variant) {
  payload_ = apply_variant(apply_variant(payload_, reference_.variant), variant);
  reference_ = {compute_chunk_address(payload_.get_bytes()), variant};
  if (policy_.on_selected) policy_.on_selected(payload_, variant);
}

void VariantCursor::skip_abandoned_variants() {
  while (reference_.variant + 1 < kVariantCount && policy_.is_abandoned &&
         policy_.is_abandoned(reference_.address)) {
    select_variant(reference_.variant + 1);
  }
}

}  // namespace larkspur::chunk_transfer
