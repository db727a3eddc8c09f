#pragma once

#include <openssl/types.h>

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
  // Returns one side of a session in which both need a certificate of the authority. ALPN selects
  // `protocol` if both sides pass the same nonempty value. It must outlive the handshake.
  [[nodiscard]] TlsSession create_node_session(bool is_server, std::string& protocol) const;
  [[nodiscard]] SSL_CTX* get_native_handle() const { return context_.get(); }

 private:
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// Returns the reason of this thread's first OpenSSL error, and clears its error queue.
std::string take_openssl_error();

}  // namespace tessera
