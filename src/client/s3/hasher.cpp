#include "client/s3/hasher.hpp"

#include <openssl/evp.h>
#include <zlib.h>

#include <boost/crc.hpp>

#include "common/core/async.hpp"
#include "common/core/bytes.hpp"

namespace larkspur::s3 {
namespace {

class OpensslHasher final : public Hasher {
 public:
  bool select_algorithm(const std::string& name) {
    return EVP_DigestInit(context_.get(), EVP_get_digestbyname(name.c_str())) == 1;
  }
  void add_bytes(std::string_view bytes) override {
    EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size());
  }
  std::string compute_digest() const override {
    const OpensslHasher copy;
    EVP_MD_CTX_copy(copy.context_.get(), context_.get());
    std::string digest(EVP_MD_CTX_get_size(context_.get()), '\0');
    EVP_DigestFinal(copy.context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

class Crc32Hasher final : public Hasher {
 public:
  void add_bytes(std::string_view bytes) override {
    // A null pointer would reset the value.
    if (!bytes.empty()) value_ = crc32_z(value_, get_unsigned_data(bytes), bytes.size());
  }
  std::string compute_digest() const override { return encode_big_endian(value_); }

 private:
  uint32_t value_ = 0;
};

template <typename Value, Value kPolynomial>
class ReflectedCrcHasher final : public Hasher {
 public:
  void add_bytes(std::string_view bytes) override {
    crc_.process_bytes(bytes.data(), bytes.size());
  }
  std::string compute_digest() const override { return encode_big_endian<Value>(crc_.checksum()); }

 private:
  boost::crc_optimal<8 * sizeof(Value), kPolynomial, ~Value{0}, ~Value{0}, true, true> crc_;
};

}  // namespace

std::shared_ptr<Hasher> Hasher::create(std::string_view algorithm) {
  if (algorithm == "crc32") return std::make_shared<Crc32Hasher>();
  if (algorithm == "crc32c") return std::make_shared<ReflectedCrcHasher<uint32_t, 0x1edc6f41>>();
  if (algorithm == "crc64nvme")
    return std::make_shared<ReflectedCrcHasher<uint64_t, 0xad93d23594c93659>>();
  if (algorithm != "md5" && algorithm != "sha1" && algorithm != "sha256") return nullptr;
  auto hasher = std::make_shared<OpensslHasher>();
  return hasher->select_algorithm(std::string(algorithm)) ? hasher : nullptr;
}

Task<> hash_payload(EventLoop& loop, Hashers hashers, Payload payload) {
  std::vector<Task<bool>> tasks;
  for (const auto& [algorithm, hasher] : hashers) {
    tasks.push_back(run_offloaded(loop, WorkKind::kCompute, [hasher, payload] {
      hasher->add_bytes(payload.get_bytes());
      return true;
    }));
  }
  co_await gather(loop, std::move(tasks));
}

}  // namespace larkspur::s3
