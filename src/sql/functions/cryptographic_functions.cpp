// Hashes, random bytes and UUIDs, including those of the extensions pgcrypto and uuid-ossp.

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/bytea.h"

namespace tessera {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kUuidSize = 16;
constexpr int64_t kMaxRandomByteCount = 1024;

std::string compute_digest(string_view bytes, const EVP_MD* algorithm) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned int size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest, &size, algorithm, nullptr) != 1) {
    throw SqlError(SqlState::kInternalError, "could not compute {} hash",
                   EVP_MD_get0_name(algorithm));
  }
  return {reinterpret_cast<const char*>(digest), size};
}

template <const EVP_MD* (*kGetAlgorithm)()>
std::string compute_hash(string_view bytes) {
  // With the result of `kGetAlgorithm`, OpenSSL would look the algorithm up on every call.
  static const EVP_MD* const kAlgorithm =
      EVP_MD_fetch(nullptr, EVP_MD_get0_name(kGetAlgorithm()), nullptr);
  return compute_digest(bytes, kAlgorithm);
}

std::string compute_md5_text(string_view bytes) {
  std::string text;
  append_hex(compute_hash<EVP_md5>(bytes), text);
  return text;
}

const EVP_MD* get_algorithm(string_view name) {
  const EVP_MD* algorithm = EVP_get_digestbyname(std::string(name).c_str());
  if (algorithm != nullptr) return algorithm;
  throw SqlError(SqlState::kInvalidParameterValue, R"(Cannot use "{}": No such hash algorithm)",
                 name);
}

std::string compute_named_digest(string_view bytes, string_view algorithm_name) {
  return compute_digest(bytes, get_algorithm(algorithm_name));
}

std::string compute_hmac(string_view bytes, string_view key, string_view algorithm_name) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned int size = 0;
  if (HMAC(get_algorithm(algorithm_name), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest,
           &size) == nullptr) {
    throw SqlError(SqlState::kInternalError, "could not compute {} HMAC", algorithm_name);
  }
  return {reinterpret_cast<const char*>(digest), size};
}

// Applications use these as secrets, so the bits do not come from the statement's seed, which
// random() reveals.
std::string generate_random_bytes(int64_t count) {
  if (count < 1 || count > kMaxRandomByteCount)
    throw SqlError(SqlState::kInvalidParameterValue,
                   "the number of random bytes must be between 1 and {}, not {}",
                   kMaxRandomByteCount, count);
  std::string bytes(count, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) != 1)
    throw SqlError(SqlState::kInternalError, "could not generate random values");
  return bytes;
}

// Makes a UUID of variant 1 from the first bytes.
std::string make_uuid(std::string bytes, int version) {
  bytes.resize(kUuidSize);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  return bytes;
}

std::string generate_random_uuid() { return make_uuid(generate_random_bytes(kUuidSize), 4); }

template <const EVP_MD* (*kGetAlgorithm)(), int kVersion>
std::string derive_uuid(string_view name_space, string_view name) {
  return make_uuid(compute_hash<kGetAlgorithm>(std::string(name_space).append(name)), kVersion);
}

// The name spaces of RFC 4122 differ in one byte.
template <char kNumber>
std::string get_name_space() {
  std::string bytes = absl::HexStringToBytes("6ba7b8109dad11d180b400c04fd430c8");
  bytes[3] = kNumber;
  return bytes;
}

}  // namespace

void register_cryptographic_functions(RegistryBuilder& builder) {
  for (const TypeId type : {kText, kBytea}) {
    builder.add_function("md5", {type}, kText, kFunction<compute_md5_text>);
    builder.add_function("digest", {type, kText}, kBytea, kFunction<compute_named_digest>);
    builder.add_function("hmac", {type, type, kText}, kBytea, kFunction<compute_hmac>);
  }
  builder.add_function("sha224", {kBytea}, kBytea, kFunction<compute_hash<EVP_sha224>>);
  builder.add_function("sha256", {kBytea}, kBytea, kFunction<compute_hash<EVP_sha256>>);
  builder.add_function("sha384", {kBytea}, kBytea, kFunction<compute_hash<EVP_sha384>>);
  builder.add_function("sha512", {kBytea}, kBytea, kFunction<compute_hash<EVP_sha512>>);
  builder.add_function("gen_random_bytes", {kInt4}, kBytea, kFunction<generate_random_bytes>)
      .volatility = Volatility::kVolatile;
  for (const char* name : {"gen_random_uuid", "uuid_generate_v4"}) {
    builder.add_function(name, {}, kUuid, kFunction<generate_random_uuid>).volatility =
        Volatility::kVolatile;
  }
  builder.add_function("uuid_generate_v3", {kUuid, kText}, kUuid,
                       kFunction<derive_uuid<EVP_md5, 3>>);
  builder.add_function("uuid_generate_v5", {kUuid, kText}, kUuid,
                       kFunction<derive_uuid<EVP_sha1, 5>>);
  builder.add_function("uuid_nil", {}, kUuid, [] { return std::string(kUuidSize, '\0'); });
  builder.add_function("uuid_ns_dns", {}, kUuid, kFunction<get_name_space<0x10>>);
  builder.add_function("uuid_ns_url", {}, kUuid, kFunction<get_name_space<0x11>>);
  builder.add_function("uuid_ns_oid", {}, kUuid, kFunction<get_name_space<0x12>>);
  builder.add_function("uuid_ns_x500", {}, kUuid, kFunction<get_name_space<0x14>>);
}

}  // namespace tessera
