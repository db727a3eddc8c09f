#include "cli/certificates.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <re2/re2.h>

#include <memory>
#include <stdexcept>
#include <vector>

#include "cli/local_files.h"
#include "runtime/posix_file_system.h"
#include "runtime/tls_context.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityKeyFileName = "ca.key";
constexpr int kAuthorityValidityDayCount = 30 * 365;
constexpr int kNodeValidityDayCount = 10 * 365;
constexpr int kSerialNumberBitCount = 127;

template <typename Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

struct Identity {
  Owned<EVP_PKEY> key{nullptr, EVP_PKEY_free};
  Owned<X509> certificate{nullptr, X509_free};
};

struct Extension {
  int id;
  std::string value;
};

void require_success(bool has_succeeded, std::string_view action) {
  if (has_succeeded) return;
  throw std::runtime_error(fmt::format("could not {}: {}", action, take_openssl_error()));
}

// A null `issuer` makes the certificate self-signed.
Identity create_identity(std::string_view title, int day_count, const Identity* issuer,
                         const std::vector<Extension>& extensions) {
  Identity identity;
  identity.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  identity.certificate.reset(X509_new());
  const Owned<BIGNUM> serial_number(BN_new(), BN_free);
  require_success(identity.key && identity.certificate && serial_number &&
                      BN_rand(serial_number.get(), kSerialNumberBitCount, 0, 0) == 1,
                  "generate a key");
  if (issuer == nullptr) issuer = &identity;
  X509* certificate = identity.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate));
  // A node whose clock is behind must accept the certificate too.
  ASN1_TIME_set(X509_getm_notBefore(certificate), 0);
  X509_time_adj_ex(X509_getm_notAfter(certificate), day_count, 0, nullptr);
  const std::string name =
      fmt::format("{} {:08x}", title, BN_mod_word(serial_number.get(), UINT32_MAX));
  X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                             reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, identity.key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                          X509_EXTENSION_free);
    require_success(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                    fmt::format("add the certificate extension \"{}\"", value));
  }
  require_success(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0,
                  "sign a certificate");
  return identity;
}

template <typename Writer>
void write_pem_file(const fs::path& path, Writer write_object) {
  const Owned<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  require_success(write_object(buffer.get()) == 1, fmt::format("encode \"{}\"", path.string()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  replace_file(path, {data, size});
}

// The certificate is written last, so its existence implies that of the key.
void save_identity(const Identity& identity, const fs::path& key_path,
                   const fs::path& certificate_path) {
  write_pem_file(key_path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
  write_pem_file(certificate_path, [&](BIO* output) {
    return PEM_write_bio_X509(output, identity.certificate.get());
  });
}

template <typename Object>
Object* read_pem_file(const fs::path& path,
                      Object* (*read_object)(BIO*, Object**, pem_password_cb*, void*)) {
  const Owned<BIO> file(BIO_new_file(path.c_str(), "r"), BIO_free_all);
  Object* object = file ? read_object(file.get(), nullptr, nullptr, nullptr) : nullptr;
  require_success(object != nullptr, fmt::format("load \"{}\"", path.string()));
  return object;
}

Identity load_or_create_authority(const fs::path& directory) {
  const fs::path key_path = directory / kAuthorityKeyFileName;
  const fs::path certificate_path = directory / kAuthorityCertificateFileName;
  Identity authority;
  if (fs::exists(certificate_path)) {
    authority.key.reset(read_pem_file(key_path, PEM_read_bio_PrivateKey));
    require_private_file(key_path, "key file");
    authority.certificate.reset(read_pem_file(certificate_path, PEM_read_bio_X509));
    return authority;
  }
  authority = create_identity("Tessera cluster", kAuthorityValidityDayCount, nullptr,
                              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                               {NID_key_usage, "critical,keyCertSign,cRLSign"},
                               {NID_subject_key_identifier, "hash"}});
  save_identity(authority, key_path, certificate_path);
  return authority;
}

std::string format_alternative_name(const std::string& host) {
  if (Owned<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free)) {
    return "IP:" + host;
  }
  if (RE2::FullMatch(host, R"((\*\.)?([\w-]+\.)*[\w-]*[A-Za-z][\w-]*)")) return "DNS:" + host;
  throw std::runtime_error(
      fmt::format("invalid host \"{}\": expected an IP address or a DNS name", host));
}

}  // namespace

fs::path issue_node_certificate(const fs::path& directory, const std::string& host_list) {
  const std::vector<std::string> hosts = absl::StrSplit(host_list, ',');
  // etcd's JSON gateway connects to its own member over loopback.
  std::string alternative_names = "DNS:localhost,IP:127.0.0.1";
  for (const std::string& host : hosts) alternative_names += "," + format_alternative_name(host);

  fs::path node_directory = directory / hosts.front();
  create_private_directory(directory);
  create_private_directory(node_directory);
  const Identity authority = load_or_create_authority(directory);
  replace_file(node_directory / kAuthorityCertificateFileName,
               read_file(directory / kAuthorityCertificateFileName));
  save_identity(create_identity("Tessera node", kNodeValidityDayCount, &authority,
                                {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_authority_key_identifier, "keyid"},
                                 {NID_subject_alt_name, alternative_names}}),
                node_directory / kNodeKeyFileName, node_directory / kNodeCertificateFileName);
  return node_directory;
}

}  // namespace tessera
