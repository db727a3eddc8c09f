#include "pgwire/scram.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr size_t kDigestSize = SHA256_DIGEST_LENGTH;

const uint8_t* as_input(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}
uint8_t* as_output(std::string& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

std::string compute_sha256(std::string_view data) {
  std::string digest(kDigestSize, '\0');
  TESSERA_CHECK(SHA256(as_input(data), data.size(), as_output(digest)) != nullptr, "SHA256 failed");
  return digest;
}

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(kDigestSize, '\0');
  TESSERA_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_input(data),
                     data.size(), as_output(digest), nullptr) != nullptr,
                "HMAC failed");
  return digest;
}

[[noreturn]] void throw_malformed(std::string detail) {
  throw SqlError(SqlState::kProtocolViolation, "malformed SCRAM message")
      .with_detail(std::move(detail));
}

// Removes "<name>=<value>" and a following comma from the start of `input`, and returns the value.
std::string_view take_attribute(std::string_view& input, char name) {
  if (input.size() < 2 || input[0] != name || input[1] != '=') {
    throw_malformed(fmt::format("Expected attribute \"{}\".", name));
  }
  const std::string_view attribute = input.substr(0, input.find(','));
  input.remove_prefix(std::min(attribute.size() + 1, input.size()));
  return attribute.substr(2);
}

}  // namespace

ScramVerifier derive_scram_verifier(std::string_view password, std::string salt,
                                    int iteration_count) {
  std::string salted_password(kDigestSize, '\0');
  TESSERA_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                                  as_input(salt), static_cast<int>(salt.size()), iteration_count,
                                  EVP_sha256(), kDigestSize, as_output(salted_password)) == 1,
                "PKCS5_PBKDF2_HMAC failed");
  return {std::move(salt), compute_sha256(compute_hmac(salted_password, "Client Key")),
          compute_hmac(salted_password, "Server Key"), iteration_count};
}

ScramVerifier make_mock_verifier(std::string_view user, std::string_view secret) {
  const std::string key(kDigestSize, '\0');
  return {compute_hmac(secret, user).substr(0, kScramSaltSize), key, key};
}

std::string format_scram_verifier(const ScramVerifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

std::optional<ScramVerifier> parse_scram_verifier(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid =
      fields.size() == 5 && fields[0] == kScramMechanism &&
      absl::SimpleAtoi(fields[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
      absl::Base64Unescape(fields[2], &verifier.salt) &&
      absl::Base64Unescape(fields[3], &verifier.stored_key) &&
      absl::Base64Unescape(fields[4], &verifier.server_key) &&
      verifier.stored_key.size() == kDigestSize && verifier.server_key.size() == kDigestSize;
  return is_valid ? std::optional(verifier) : std::nullopt;
}

std::string generate_secure_bytes(size_t size) {
  std::string bytes(size, '\0');
  TESSERA_CHECK(RAND_bytes(as_output(bytes), static_cast<int>(size)) == 1, "RAND_bytes failed");
  return bytes;
}

std::string ScramExchange::respond_to_first_message(std::string_view message,
                                                    std::string_view server_nonce) {
  if (message.starts_with("n,a=") || message.starts_with("y,a=")) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "SCRAM authorization identities are not supported");
  }
  if (!message.starts_with("n,,") && !message.starts_with("y,,")) {
    throw_malformed("Expected a GS2 header without channel binding.");
  }
  gs2_header_ = message.substr(0, 3);
  const std::string_view bare_message = message.substr(gs2_header_.size());
  if (bare_message.starts_with("m=")) {
    throw SqlError(SqlState::kFeatureNotSupported, "mandatory SCRAM extensions are not supported");
  }
  std::string_view attributes = bare_message;
  // The user name of the startup message counts instead of this one.
  take_attribute(attributes, 'n');
  const std::string_view client_nonce = take_attribute(attributes, 'r');
  if (client_nonce.empty() || !std::ranges::all_of(client_nonce, absl::ascii_isgraph)) {
    throw_malformed("The nonce must consist of printable characters.");
  }
  nonce_ = fmt::format("{}{}", client_nonce, server_nonce);
  std::string reply = fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt),
                                  verifier_.iteration_count);
  authentication_prefix_ = fmt::format("{},{},", bare_message, reply);
  return reply;
}

std::string ScramExchange::respond_to_final_message(std::string_view message) {
  const size_t proof_offset = message.rfind(",p=");
  std::string client_key;
  if (proof_offset == std::string_view::npos ||
      !absl::Base64Unescape(std::string(message.substr(proof_offset + 3)), &client_key) ||
      client_key.size() != kDigestSize) {
    throw_malformed(fmt::format("Expected a proof of {} bytes.", kDigestSize));
  }
  std::string_view attributes = message.substr(0, proof_offset);
  const std::string authentication_message = authentication_prefix_ + std::string(attributes);
  if (take_attribute(attributes, 'c') != absl::Base64Escape(gs2_header_)) {
    throw_malformed("The channel binding attribute differs from the GS2 header.");
  }
  if (take_attribute(attributes, 'r') != nonce_) throw_malformed("The nonce does not match.");

  // ClientKey is ClientProof XOR ClientSignature.
  const std::string signature = compute_hmac(verifier_.stored_key, authentication_message);
  std::ranges::transform(client_key, signature, client_key.begin(), std::bit_xor<char>());
  if (CRYPTO_memcmp(compute_sha256(client_key).data(), verifier_.stored_key.data(), kDigestSize) !=
      0) {
    return "";
  }
  return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, authentication_message));
}

}  // namespace tessera
