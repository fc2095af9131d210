#pragma once

#include "client/chunk_transfer/types.hpp"

namespace larkspur::chunk_transfer {

// What the ledger needs to charge all variants of one content once.
struct ContentIdentity {
  ChunkAddress base_address;  // Of variant 0.
  Digest tag;
  // The links of release 0.1.0 name a later variant then, even if variant 0 is paid too.
  bool is_base_abandoned = false;
  bool is_tag_abandoned = false;  // A team's writer has bound it to other content.
};

// One content as one of its variants. Only the current variant's bytes are in memory.
class VariantCursor {
 public:
  // `payload` is variant 0. Starts at the first variant that `policy` has not abandoned.
  VariantCursor(const ChunkAddress& address, Payload payload, const VariantPolicy& policy);

  const ContentIdentity& get_identity() const { return identity_; }
  const ChunkReference& get_reference() const { return reference_; }
  const Payload& get_payload() const { return payload_; }

  // Moves to the next variant that is not abandoned. Returns false at the last one.
  bool advance_variant();
  // Moves to the variant with `address`. Returns false, and stays, if there is none.
  bool select_address(const ChunkAddress& address);
  // Returns false if it has been called before.
  bool abandon_tag() { return !std::exchange(identity_.is_tag_abandoned, true); }

 private:
  void select_variant(uint8_t variant);
  void skip_abandoned_variants();

  const VariantPolicy& policy_;
  ContentIdentity identity_;
  ChunkReference reference_;
  Payload payload_;
};

}  // namespace larkspur::chunk_transfer
