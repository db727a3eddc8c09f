#include "runtime/tls_context.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <ctime>
#include <stdexcept>
#include <string_view>
#include <system_error>

#include "common/check.h"
#include "runtime/socket_address.h"

namespace tessera {
namespace {

// ALPN prefixes each protocol name with its length.
std::string encode_protocol_list(const std::string& protocol) {
  return static_cast<char>(protocol.size()) + protocol;
}

int select_protocol(SSL* session, const uint8_t** selected, uint8_t* selected_size,
                    const uint8_t* offered, unsigned offered_size, void* /*argument*/) {
  const auto* protocol = static_cast<const std::string*>(SSL_get_app_data(session));
  if (protocol == nullptr || protocol->empty()) return SSL_TLSEXT_ERR_NOACK;
  const std::string supported = encode_protocol_list(*protocol);
  // A match points into the first list, which outlives this call.
  uint8_t* match = nullptr;
  if (SSL_select_next_proto(&match, selected_size, offered, offered_size,
                            reinterpret_cast<const uint8_t*>(supported.data()),
                            supported.size()) != OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *selected = match;
  return SSL_TLSEXT_ERR_OK;
}

// Returns the host of `address` as certificates list it: without an IPv6 scope or a final dot.
std::string get_certificate_host(const std::string& address) {
  std::string host = parse_socket_address(address).host;
  host = host.substr(0, host.find('%'));
  if (host.ends_with('.')) host.pop_back();
  // `tessera certificates` adds localhost and 127.0.0.1 to every certificate, but not ::1. The
  // resolver takes an empty host for localhost too, and OpenSSL would skip the check for it.
  return host == "::1" || host.empty() ? "localhost" : host;
}

void set_expected_host(X509_VERIFY_PARAM* parameters, const std::string& host) {
  X509_VERIFY_PARAM_set_hostflags(parameters, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  const bool is_set = X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1 ||
                      X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), 0) == 1;
  TESSERA_CHECK(is_set, "could not set the expected host {}: {}", host, take_openssl_error());
}

// Returns why other nodes would reject the certificate of `context`, or null. An empty `host` is
// not checked.
const char* find_certificate_error(SSL_CTX* context, const std::string& host = "") {
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> verification(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                      SSL_CTX_get0_certificate(context), chain);
  if (!host.empty()) set_expected_host(X509_STORE_CTX_get0_param(verification.get()), host);
  if (X509_verify_cert(verification.get()) == 1) return nullptr;
  return X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get()));
}

TlsSession create_session(SSL_CTX* context) {
  TlsSession session(SSL_new(context), SSL_free);
  TESSERA_CHECK(session != nullptr, "SSL_new failed: {}", take_openssl_error());
  return session;
}

}  // namespace

TlsContext::TlsContext(const std::filesystem::path& directory)
    : context_(std::shared_ptr<SSL_CTX>(SSL_CTX_new(TLS_method()), SSL_CTX_free)) {
  SSL_CTX* context = context_.load().get();
  TESSERA_CHECK(context != nullptr, "SSL_CTX_new failed: {}", take_openssl_error());
  const auto load_file = [&](const char* name, int (*load)(SSL_CTX*, const char*)) {
    const std::string path = directory / name;
    if (load(context, path.c_str()) == 1) return;
    throw std::runtime_error(fmt::format("could not load \"{}\": {}", path, take_openssl_error()));
  };
  load_file(kAuthorityCertificateFileName, SSL_CTX_load_verify_file);
  load_file(kNodeCertificateFileName, SSL_CTX_use_certificate_chain_file);
  load_file(kNodeKeyFileName, [](SSL_CTX* target, const char* path) {
    const int result = SSL_CTX_use_PrivateKey_file(target, path, SSL_FILETYPE_PEM);
    return result == 1 ? SSL_CTX_check_private_key(target) : result;
  });
  if (const char* error = find_certificate_error(context)) {
    throw std::runtime_error(fmt::format("could not verify \"{}\" with {}: {}",
                                         (directory / kNodeCertificateFileName).string(),
                                         kAuthorityCertificateFileName, error));
  }
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
}

TlsSession TlsContext::create_sql_session() const {
  TlsSession session = create_session(context_.load().get());
  SSL_set_verify(session.get(), SSL_VERIFY_NONE, nullptr);
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::create_server_session(std::string& protocol) const {
  TlsSession session = create_session(context_.load().get());
  SSL_set_min_proto_version(session.get(), TLS1_3_VERSION);
  SSL_set_app_data(session.get(), &protocol);
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::create_client_session(const std::string& server_address,
                                             const std::string& protocol) const {
  TlsSession session = create_session(context_.load().get());
  // TLS 1.2 stays enabled, because it is the latest version of etcd 3.4.
  set_expected_host(SSL_get0_param(session.get()), get_certificate_host(server_address));
  if (!protocol.empty()) {
    const std::string list = encode_protocol_list(protocol);
    SSL_set_alpn_protos(session.get(), reinterpret_cast<const uint8_t*>(list.data()), list.size());
  }
  SSL_set_connect_state(session.get());
  return session;
}

void TlsContext::require_certified_address(const std::string& address) const {
  const std::string host = get_certificate_host(address);
  if (const char* error = find_certificate_error(context_.load().get(), host)) {
    throw std::runtime_error(fmt::format(
        "{} is not valid for the address {} ({}); run `tessera certificates` with {} among the "
        "hosts of this machine",
        kNodeCertificateFileName, address, error, host));
  }
}

int64_t TlsContext::get_expiry_time() const {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context_.load().get())), &time);
  return timegm(&time);
}

std::string take_handshake_error(const SSL* session) {
  std::string error = take_openssl_error();
  const auto code = SSL_get_verify_result(session);
  if (code == X509_V_OK) return error;
  const bool is_other_host =
      code == X509_V_ERR_HOSTNAME_MISMATCH || code == X509_V_ERR_IP_ADDRESS_MISMATCH;
  return fmt::format("its certificate is not valid {} ({})",
                     is_other_host ? "for that address" : "in this cluster",
                     X509_verify_cert_error_string(code));
}

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason == nullptr ? fmt::format("OpenSSL error {}", code) : reason;
}

}  // namespace tessera
