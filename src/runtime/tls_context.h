#pragma once

#include <openssl/types.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

namespace tessera {

// The files of a node's TLS directory.
inline constexpr const char* kAuthorityCertificateFileName = "ca.crt";
inline constexpr const char* kNodeCertificateFileName = "node.crt";
inline constexpr const char* kNodeKeyFileName = "node.key";

using TlsSession = std::unique_ptr<SSL, void (*)(SSL*)>;

// A node's certificate and key, and the certificate authority of its cluster. Thread-safe.
class TlsContext {
 public:
  // Throws std::runtime_error that names the file and the cause.
  explicit TlsContext(const std::filesystem::path& directory);

  // Returns the server side of a session with an SQL client, which needs no certificate.
  [[nodiscard]] TlsSession create_sql_session() const;
  // These two return a side of a session in which both need a certificate of the authority. ALPN
  // selects `protocol` if both sides pass the same nonempty value.
  //
  // `protocol` must outlive the handshake.
  [[nodiscard]] TlsSession create_server_session(std::string& protocol) const;
  // The server's certificate must also be for the host of `server_address`, which is "host:port".
  [[nodiscard]] TlsSession create_client_session(const std::string& server_address,
                                                 const std::string& protocol = "") const;
  // Throws std::runtime_error if nodes that connect to `address` would refuse this certificate.
  void require_certified_address(const std::string& address) const;
  // Returns the seconds since 1970 at which the node's certificate expires.
  [[nodiscard]] int64_t get_expiry_time() const;
  // Later sessions use the certificates of `other`.
  void adopt_certificates(const TlsContext& other) { context_ = other.context_.load(); }

 private:
  std::atomic<std::shared_ptr<SSL_CTX>> context_;
};

// Returns the reason of this thread's first OpenSSL error, and clears its error queue.
std::string take_openssl_error();
// The same for the failed handshake of `session`, with the defect of the peer's certificate.
std::string take_handshake_error(const SSL* session);

}  // namespace tessera
