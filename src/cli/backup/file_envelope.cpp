#include "cli/backup/file_envelope.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>
#include <xxhash.h>

#include <memory>
#include <stdexcept>

#include "common/check.h"
#include "types/byte_order.h"

namespace tessera::backup {
namespace {

constexpr std::string_view kEnvelopeMagic = "Tessera";
constexpr char kEnvelopeVersion = 1;
constexpr size_t kEnvelopeHeaderSize = kEnvelopeMagic.size() + 2;
constexpr size_t kChecksumSize = 8;
// Of the salt, the key check and the tag.
constexpr size_t kCipherFieldSize = 16;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_writable_bytes(std::string& text, size_t offset = 0) {
  return reinterpret_cast<unsigned char*>(text.data() + offset);
}

void check_openssl_result(int result) { TESSERA_CHECK(result == 1, "an OpenSSL call has failed"); }

uint64_t compute_file_checksum(std::string_view name, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(),
                              XXH3_64bits(name.data(), name.size()));
}

// Encrypts or decrypts one file.
class FileCipher {
 public:
  FileCipher(std::string_view name, std::string_view key, std::string_view salt, bool encrypts) {
    const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> derivation(
        EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr), EVP_PKEY_CTX_free);
    size_t secret_size = secrets_.size();
    check_openssl_result(EVP_PKEY_derive_init(derivation.get()));
    check_openssl_result(EVP_PKEY_CTX_set_hkdf_md(derivation.get(), EVP_sha256()));
    check_openssl_result(
        EVP_PKEY_CTX_set1_hkdf_salt(derivation.get(), get_bytes(salt), std::ssize(salt)));
    check_openssl_result(
        EVP_PKEY_CTX_set1_hkdf_key(derivation.get(), get_bytes(key), std::ssize(key)));
    check_openssl_result(
        EVP_PKEY_derive(derivation.get(), get_writable_bytes(secrets_), &secret_size));
    check_openssl_result(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                           get_bytes(secrets_), get_bytes(secrets_) + kKeySize,
                                           encrypts ? 1 : 0));
    convert_bytes(name, nullptr);
  }

  [[nodiscard]] std::string_view get_key_check() const {
    return std::string_view(secrets_).substr(kKeySize + kNonceSize);
  }
  // With a null `output`, it only authenticates `input`.
  void convert_bytes(std::string_view input, unsigned char* output) {
    int size = 0;
    check_openssl_result(EVP_CipherUpdate(context_.get(), output, &size, get_bytes(input),
                                          static_cast<int>(input.size())));
  }
  std::string compute_tag() {
    std::string tag(kCipherFieldSize, '\0');
    int size = 0;
    check_openssl_result(EVP_CipherFinal_ex(context_.get(), nullptr, &size));
    check_openssl_result(
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kCipherFieldSize, tag.data()));
    return tag;
  }
  bool verify_tag(std::string tag) {
    int size = 0;
    check_openssl_result(
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kCipherFieldSize, tag.data()));
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
  }

 private:
  static constexpr size_t kKeySize = 32;
  static constexpr size_t kNonceSize = 12;

  std::string secrets_ = std::string(kKeySize + kNonceSize + kCipherFieldSize, '\0');
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

void require_intact_file(bool is_intact, std::string_view cause) {
  if (!is_intact) throw std::runtime_error(fmt::format("is damaged: {}", cause));
}

std::string decrypt_payload(std::string_view name, std::string_view body, std::string_view key) {
  require_intact_file(body.size() >= 3 * kCipherFieldSize, "it is truncated");
  FileCipher cipher(name, key, body.substr(0, kCipherFieldSize), /*encrypts=*/false);
  if (cipher.get_key_check() != body.substr(kCipherFieldSize, kCipherFieldSize))
    throw std::runtime_error("is encrypted with another key");
  std::string payload(body.size() - 3 * kCipherFieldSize, '\0');
  cipher.convert_bytes(body.substr(2 * kCipherFieldSize, payload.size()),
                       get_writable_bytes(payload));
  require_intact_file(cipher.verify_tag(std::string(body.substr(body.size() - kCipherFieldSize))),
                      "authentication failed");
  return payload;
}

}  // namespace

std::string seal_file(std::string_view name, std::string_view payload, std::string_view key) {
  std::string contents(kEnvelopeMagic);
  contents.reserve(kEnvelopeHeaderSize + payload.size() + 3 * kCipherFieldSize);
  contents += {kEnvelopeVersion, static_cast<char>(!key.empty())};
  if (key.empty()) {
    append_big_endian(compute_file_checksum(name, payload), kChecksumSize,
                      contents.append(payload));
    return contents;
  }
  std::string salt(kCipherFieldSize, '\0');
  check_openssl_result(RAND_bytes(get_writable_bytes(salt), kCipherFieldSize));
  FileCipher cipher(name, key, salt, /*encrypts=*/true);
  const size_t offset = contents.append(salt).append(cipher.get_key_check()).size();
  contents.resize(offset + payload.size());
  cipher.convert_bytes(payload, get_writable_bytes(contents, offset));
  contents += cipher.compute_tag();
  return contents;
}

std::string unseal_file(std::string_view name, std::string_view contents, std::string_view key) {
  require_intact_file(contents.size() >= kEnvelopeHeaderSize + kChecksumSize &&
                          contents.starts_with(kEnvelopeMagic),
                      "it has no header");
  if (const int version = static_cast<uint8_t>(contents[kEnvelopeMagic.size()]);
      version != kEnvelopeVersion) {
    throw std::runtime_error(
        fmt::format("has format version {}; expected {}", version, int{kEnvelopeVersion}));
  }
  const char mode = contents[kEnvelopeHeaderSize - 1];
  require_intact_file(mode == 0 || mode == 1, "it has an unknown mode");
  if ((mode == 0) != key.empty()) {
    throw std::runtime_error(key.empty() ? "is encrypted; pass its key with --key-file"
                                         : "is not encrypted, but --key-file is set");
  }
  const std::string_view body = contents.substr(kEnvelopeHeaderSize);
  if (!key.empty()) return decrypt_payload(name, body, key);
  const std::string_view payload = body.substr(0, body.size() - kChecksumSize);
  require_intact_file(
      read_big_endian(body.substr(payload.size())) == compute_file_checksum(name, payload),
      "checksum mismatch");
  return std::string(payload);
}

}  // namespace tessera::backup
