#pragma once

#include <memory>
#include <span>
#include <string_view>

namespace larkspur {

// Immutable bulk bytes. Copies share the buffer and may be used on any thread.
class Payload {
 public:
  Payload() = default;
  // `owner` keeps `bytes` valid.
  Payload(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes), size_(bytes.size()) {}

  static Payload copy_from(std::string_view bytes);
  // For simulations: a payload whose content is `bytes` but that occupies `size` bytes on links,
  // in buffer pools and on disks.
  static Payload make_size_only(std::string_view bytes, size_t size);

  // Returns a copy that also keeps `resource`, such as a pool permit, alive.
  Payload attach_resource(std::shared_ptr<const void> resource) const;

  std::string_view get_bytes() const { return bytes_; }
  // Returns the size for accounting. It exceeds get_bytes().size() only in simulations.
  size_t get_size() const { return size_; }
  // Returns a part of the bytes that shares their buffer.
  Payload get_slice(size_t offset, size_t size) const {
    return {owner_, bytes_.substr(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
  size_t size_ = 0;
};

// An uninitialized, writable buffer that becomes a Payload without a copy.
class PayloadBuffer {
 public:
  // `alignment` is a power of two.
  explicit PayloadBuffer(size_t size, size_t alignment = 1);
  std::span<char> get_span() { return {data_.get(), size_}; }
  Payload to_payload() &&;

 private:
  std::shared_ptr<char[]> data_;
  size_t size_;
};

}  // namespace larkspur
