#pragma once

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <string>

#include "pgwire/server.h"
#include "simulation/runtime/test_stream.h"
#include "unit/pgwire/fake_session.h"

namespace tessera {

using namespace std::string_literals;  // NOLINT(google-build-using-namespace)

inline std::string encode_int32(uint32_t value) {
  return {static_cast<char>(value >> 24), static_cast<char>(value >> 16),
          static_cast<char>(value >> 8), static_cast<char>(value)};
}
inline std::string encode_packet(const std::string& payload) {
  return encode_int32(payload.size() + 4) + payload;
}
inline std::string encode_message(char type, const std::string& payload = "") {
  return type + encode_packet(payload);
}

// A PgwireServer with FakeSessions in a simulation. Every byte of its secrets is 'x', so a login is
// a constant byte string.
class SimulatedServer {
 public:
  explicit SimulatedServer(PgwireOptions options = {})
      : server_process(simulator.add_process("server", 2)),
        client_process(simulator.add_process("client")),
        factory(server_process.own_object(std::make_unique<FakeSessionFactory>(server_process))) {
    options.listen_address = kAddress;
    options.user = "user";
    options.password = "password";
    options.secret_generator = [](std::span<char> bytes) { std::ranges::fill(bytes, 'x'); };
    server_process.own_object(create_pgwire_server(server_process, options, factory));
  }

  std::unique_ptr<TestStream> connect_stream() {
    return std::make_unique<TestStream>(simulator, client_process, kAddress);
  }

  // Returns StartupMessage and both SASL messages.
  static const std::string& get_login_bytes() {
    static const std::string kBytes =
        encode_packet(encode_int32(3 << 16) + "user\0user\0\0"s) +
        encode_message('p', "SCRAM-SHA-256\0"s + encode_int32(9) + "n,,n=,r=c") +
        encode_message('p', make_final_message());
    return kBytes;
  }

  Simulator simulator{1};
  SimulatedProcess& server_process;
  SimulatedProcess& client_process;
  FakeSessionFactory& factory;

 private:
  static constexpr const char* kAddress = "server:5432";

  static std::string make_final_message() {
    const auto as_bytes = [](const char* text) { return reinterpret_cast<const uint8_t*>(text); };
    const std::string salt(16, 'x');
    const std::string nonce = "c" + absl::Base64Escape(std::string(18, 'x'));
    const std::string prefix = "c=biws,r=" + nonce;
    const std::string transcript =
        "n=,r=c,r=" + nonce + ",s=" + absl::Base64Escape(salt) + ",i=4096," + prefix;
    std::array<uint8_t, 32> salted_password;
    std::array<uint8_t, 32> client_key;
    std::array<uint8_t, 32> stored_key;
    std::array<uint8_t, 32> signature;
    PKCS5_PBKDF2_HMAC("password", 8, as_bytes(salt.data()), 16, 4096, EVP_sha256(), 32,
                      salted_password.data());
    HMAC(EVP_sha256(), salted_password.data(), 32, as_bytes("Client Key"), 10, client_key.data(),
         nullptr);
    SHA256(client_key.data(), 32, stored_key.data());
    HMAC(EVP_sha256(), stored_key.data(), 32, as_bytes(transcript.data()), transcript.size(),
         signature.data(), nullptr);
    std::string proof(32, '\0');
    std::ranges::transform(client_key, signature, proof.begin(), std::bit_xor());
    return prefix + ",p=" + absl::Base64Escape(proof);
  }
};

}  // namespace tessera
