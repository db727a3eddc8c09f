#include "pgwire/startup.h"

#include <utility>
#include <vector>

#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kCancelRequestCode = (1234 << 16) | 5678;
constexpr uint32_t kSslRequestCode = (1234 << 16) | 5679;
constexpr uint32_t kGssEncryptionRequestCode = (1234 << 16) | 5680;

// The first field of an authentication message ('R').
constexpr uint32_t kAuthenticationOk = 0;
constexpr uint32_t kAuthenticationSasl = 10;
constexpr uint32_t kAuthenticationSaslContinue = 11;
constexpr uint32_t kAuthenticationSaslFinal = 12;

SessionStartup parse_startup_message(uint32_t version, MessageReader reader, ByteQueue& output) {
  if (version >> 16 != kProtocolVersion >> 16) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "unsupported frontend protocol {}.{}: server supports 3.0 to 3.0", version >> 16,
                   version & 0xFFFF);
  }
  SessionStartup startup;
  std::vector<std::string_view> extensions;
  for (std::string_view name = reader.read_string(); !name.empty(); name = reader.read_string()) {
    const std::string_view value = reader.read_string();
    validate_utf8(name);
    validate_utf8(value);
    if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      startup.parameters.emplace_back(name, value);
    }
  }
  reader.require_end();
  if (version != kProtocolVersion || !extensions.empty()) {
    MessageWriter writer(output, 'v');
    writer.write_int32(kProtocolVersion).write_int32(extensions.size());
    for (const std::string_view name : extensions) writer.write_string(name);
  }
  if (find_startup_parameter(startup, "user").empty()) {
    throw SqlError(SqlState::kInvalidAuthorizationSpecification,
                   "no PostgreSQL user name specified in startup packet");
  }
  return startup;
}

Task<std::string_view> read_sasl_response(ClientChannel& channel) {
  channel.request_flush();
  const FrontendMessage message = co_await channel.read_message(kMaxSmallMessageSize);
  if (message.type != 'p') {
    throw SqlError(SqlState::kProtocolViolation, "expected SASL response, got message type {}",
                   static_cast<uint8_t>(message.type));
  }
  co_return message.payload;
}

}  // namespace

Task<std::variant<SessionStartup, CancelKey>> read_startup_request(ClientChannel& channel,
                                                                   TlsAcceptor* tls_acceptor) {
  bool has_requested_ssl = false;
  bool has_requested_gss = false;
  while (true) {
    const std::optional<std::string_view> packet = channel.take_startup_packet();
    if (!packet) {
      if (!co_await channel.wait_for_input()) throw make_disconnect_error();
      continue;
    }
    MessageReader reader(*packet);
    const auto code = reader.read_integer<uint32_t>();
    if (code == kCancelRequestCode) {
      const CancelKey key{reader.read_integer<int32_t>(), reader.read_integer<uint32_t>()};
      reader.require_end();
      co_return key;
    }
    if ((code == kSslRequestCode && !std::exchange(has_requested_ssl, true)) ||
        (code == kGssEncryptionRequestCode && !std::exchange(has_requested_gss, true))) {
      if (code == kSslRequestCode && tls_acceptor != nullptr) {
        channel.get_output().append_bytes("S");
        co_await channel.start_tls(*tls_acceptor);
        continue;
      }
      channel.get_output().append_bytes("N");
      channel.request_flush();
      continue;
    }
    co_return parse_startup_message(code, reader, channel.get_output());
  }
}

std::string_view find_startup_parameter(const SessionStartup& startup, std::string_view name) {
  std::string_view result;
  for (const auto& [parameter_name, value] : startup.parameters) {
    if (parameter_name == name) result = value;
  }
  return result;
}

Task<> authenticate_client(ClientChannel& channel, std::string_view user, bool is_known_user,
                           const ScramVerifier& verifier, std::string server_nonce) {
  ByteQueue& output = channel.get_output();
  MessageWriter(output, 'R')
      .write_int32(kAuthenticationSasl)
      .write_string(kScramMechanism)
      .write_byte('\0');
  MessageReader reader(co_await read_sasl_response(channel));
  if (reader.read_string() != kScramMechanism) {
    throw SqlError(SqlState::kProtocolViolation,
                   "client selected an invalid SASL authentication mechanism");
  }
  const std::string_view first_message = reader.read_bytes(reader.read_integer<uint32_t>());
  reader.require_end();

  ScramExchange exchange(verifier);
  const std::string challenge = exchange.respond_to_first_message(first_message, server_nonce);
  MessageWriter(output, 'R').write_int32(kAuthenticationSaslContinue).write_bytes(challenge);
  const std::string signature =
      exchange.respond_to_final_message(co_await read_sasl_response(channel));
  if (signature.empty() || !is_known_user) {
    throw SqlError(SqlState::kInvalidPassword, "password authentication failed for user \"{}\"",
                   user);
  }
  MessageWriter(output, 'R').write_int32(kAuthenticationSaslFinal).write_bytes(signature);
}

void write_authentication_ok(ClientChannel& channel) {
  MessageWriter(channel.get_output(), 'R').write_int32(kAuthenticationOk);
}

}  // namespace tessera
