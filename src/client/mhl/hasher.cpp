#include "client/mhl/hasher.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

#include "common/core/bytes.hpp"
#include "common/core/check.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::mhl {
namespace {

struct FormatName {
  const char* name;
  HashFormat format;
  // Some programs print an xxHash as a number, without leading zeros.
  size_t min_length;
  size_t length;
};

// The first name of each format is that of ASC MHL. MHL 1.x defines <xxhash> as a decimal XXH32,
// but some programs put XXH64 there.
constexpr auto kFormatNames = std::to_array<FormatName>({
    {"c4", HashFormat::kC4, 90, 90},
    {"md5", HashFormat::kMd5, 32, 32},
    {"sha1", HashFormat::kSha1, 40, 40},
    {"sha256", HashFormat::kSha256, 64, 64},
    {"sha512", HashFormat::kSha512, 128, 128},
    {"xxh128", HashFormat::kXxh128, 27, 32},
    {"xxh3", HashFormat::kXxh3, 11, 16},
    {"xxh32", HashFormat::kXxh32, 1, 10},
    {"xxh64", HashFormat::kXxh64, 11, 16},
    {"xxhash", HashFormat::kXxh32, 1, 10},
    {"xxhash", HashFormat::kXxh64, 11, 16},
    {"xxhash64", HashFormat::kXxh64, 11, 16},
    {"xxhash64be", HashFormat::kXxh64, 11, 16},
});

// A C4 id (SMPTE ST 2114) is a SHA-512 digest as 88 digits of base 58.
std::string encode_c4(std::string digest) {
  constexpr std::string_view kDigits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
  std::string text(88, '\0');
  for (char& digit : text) {
    size_t remainder = 0;
    for (char& byte : digest) {
      const size_t dividend = remainder * 256 + static_cast<unsigned char>(byte);
      byte = static_cast<char>(dividend / kDigits.size());
      remainder = dividend % kDigits.size();
    }
    digit = kDigits[remainder];
  }
  return "c4" + std::string(text.rbegin(), text.rend());
}

Hasher::Algorithm start_openssl_digest(const EVP_MD* type) {
  const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  check_invariant(EVP_DigestInit(context.get(), type) == 1, "OpenSSL has the digests of ASC MHL");
  return {[context](std::string_view bytes) {
            EVP_DigestUpdate(context.get(), bytes.data(), bytes.size());
          },
          [context, type] {
            std::string digest(EVP_MD_get_size(type), '\0');
            EVP_DigestFinal(context.get(), reinterpret_cast<unsigned char*>(digest.data()),
                            nullptr);
            return digest;
          }};
}

Hasher::Algorithm start_xxh32() {
  const std::shared_ptr<XXH32_state_t> state(XXH32_createState(), XXH32_freeState);
  XXH32_reset(state.get(), 0);
  return {
      [state](std::string_view bytes) { XXH32_update(state.get(), bytes.data(), bytes.size()); },
      [state] { return encode_big_endian(XXH32_digest(state.get())); }};
}

Hasher::Algorithm start_xxh64() {
  const std::shared_ptr<XXH64_state_t> state(XXH64_createState(), XXH64_freeState);
  XXH64_reset(state.get(), 0);
  return {
      [state](std::string_view bytes) { XXH64_update(state.get(), bytes.data(), bytes.size()); },
      [state] { return encode_big_endian(XXH64_digest(state.get())); }};
}

// Both widths of XXH3 have the same streaming state.
Hasher::Algorithm start_xxh3(bool has_128_bits) {
  const std::shared_ptr<XXH3_state_t> state(XXH3_createState(), XXH3_freeState);
  XXH3_64bits_reset(state.get());
  return {[state](std::string_view bytes) {
            XXH3_64bits_update(state.get(), bytes.data(), bytes.size());
          },
          [state, has_128_bits] {
            if (!has_128_bits) return encode_big_endian(XXH3_64bits_digest(state.get()));
            const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
            return encode_big_endian(hash.high64) + encode_big_endian(hash.low64);
          }};
}

Hasher::Algorithm start_algorithm(HashFormat format) {
  switch (format) {
    case HashFormat::kC4:
      return start_openssl_digest(EVP_sha512());
    case HashFormat::kMd5:
      return start_openssl_digest(EVP_md5());
    case HashFormat::kSha1:
      return start_openssl_digest(EVP_sha1());
    case HashFormat::kXxh128:
    case HashFormat::kXxh3:
      return start_xxh3(format == HashFormat::kXxh128);
    case HashFormat::kXxh64:
      return start_xxh64();
    case HashFormat::kSha256:
      return start_openssl_digest(EVP_sha256());
    case HashFormat::kSha512:
      return start_openssl_digest(EVP_sha512());
    case HashFormat::kXxh32:
      return start_xxh32();
  }
  std::unreachable();
}

}  // namespace

const char* get_format_name(HashFormat format) {
  return std::ranges::find(kFormatNames, format, &FormatName::format)->name;
}

std::optional<Hashes::value_type> parse_hash(std::string_view name, std::string_view text) {
  const std::string folded_name = fold_case(name);
  for (const auto& [format_name, format, min_length, length] : kFormatNames) {
    if (folded_name != format_name || text.size() < min_length || text.size() > length) continue;
    if (format == HashFormat::kC4) return Hashes::value_type(format, text);
    const auto digest = decode_hex(std::string(length - text.size(), '0').append(text));
    if (digest) return Hashes::value_type(format, encode_hex(*digest));
  }
  return std::nullopt;
}

bool matches_hash(HashFormat format, const std::string& listed, const std::string& computed) {
  if (format == HashFormat::kXxh32) {
    return listed == "00" + computed ||
           listed == fmt::format("{:010}", std::stoull(computed, nullptr, 16));
  }
  // <xxhash64> of MHL 1.x is little-endian, but programs disagree on that.
  return listed == computed ||
         (format == HashFormat::kXxh64 &&
          listed == fmt::format("{:016x}", std::byteswap(std::stoull(computed, nullptr, 16))));
}

void Hasher::add_format(HashFormat format) { algorithms_.emplace(format, start_algorithm(format)); }

void Hasher::add_bytes(std::string_view bytes) {
  for (const auto& [format, algorithm] : algorithms_) algorithm.add_bytes(bytes);
}

Hashes Hasher::finish_hashes() {
  Hashes hashes;
  for (const auto& [format, algorithm] : std::exchange(algorithms_, {})) {
    const std::string digest = algorithm.finish_digest();
    hashes[format] = format == HashFormat::kC4 ? encode_c4(digest) : encode_hex(digest);
  }
  return hashes;
}

std::string compute_hash(HashFormat format, std::string_view bytes) {
  Hasher hasher;
  hasher.add_format(format);
  hasher.add_bytes(bytes);
  return hasher.finish_hashes().at(format);
}

uint64_t compute_xxh3(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace larkspur::mhl
