#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tessera {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr size_t kScramSaltSize = 16;
inline constexpr int kScramIterationCount = 4096;

// What a server stores instead of a password (RFC 5802). The fields are raw bytes.
struct ScramVerifier {
  std::string salt;
  std::string stored_key;
  std::string server_key;
  int iteration_count = kScramIterationCount;
  // Changes when the role's earlier logins become invalid. Not a part of the text form.
  uint64_t login_generation = 0;
};

// `password` must be ASCII, which SASLprep leaves unchanged.
ScramVerifier derive_scram_verifier(std::string_view password, std::string salt,
                                    int iteration_count = kScramIterationCount);

// Returns a verifier that matches no password. Its salt depends only on the arguments, so a client
// cannot tell it from that of an existing `user`.
ScramVerifier make_mock_verifier(std::string_view user, std::string_view secret);

// The text has the format of pg_authid.rolpassword. Any other text yields nothing.
std::string format_scram_verifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> parse_scram_verifier(const std::string& text);

// Returns `size` bytes from OpenSSL's cryptographic generator.
std::string generate_secure_bytes(size_t size);

// The server side of one SCRAM-SHA-256 exchange, without channel binding. The methods throw
// SqlError: 08P01 for a malformed message, 0A000 for an unsupported extension.
class ScramExchange {
 public:
  // `verifier` must outlive this object.
  explicit ScramExchange(const ScramVerifier& verifier) : verifier_(verifier) {}

  // Returns server-first-message. `server_nonce` must be printable and must not contain a comma.
  std::string respond_to_first_message(std::string_view message, std::string_view server_nonce);
  // Returns server-final-message, or an empty string if the client's proof is wrong.
  std::string respond_to_final_message(std::string_view message);

 private:
  const ScramVerifier& verifier_;
  std::string gs2_header_;
  std::string nonce_;
  // The first two of the three parts of AuthMessage.
  std::string authentication_prefix_;
};

}  // namespace tessera
