#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "pgwire/cancel_key.h"
#include "pgwire/client_channel.h"
#include "pgwire/scram.h"
#include "pgwire/session.h"

namespace tessera {

// Accepts SSLRequest unless `tls_acceptor` is null, declines GSSENCRequest, negotiates the protocol
// version, and returns the StartupMessage, which has a user name, or the CancelRequest. Throws
// SqlError, to be sent as FATAL.
Task<std::variant<SessionStartup, CancelKey>> read_startup_request(ClientChannel& channel,
                                                                   TlsAcceptor* tls_acceptor);

// Returns the last value of parameter `name`, or an empty string.
std::string_view find_startup_parameter(const SessionStartup& startup, std::string_view name);

// Runs a SCRAM exchange up to AuthenticationSASLFinal. Throws SqlError, to be sent as FATAL. The
// exchange does not reveal whether `user` or the password was wrong.
Task<> authenticate_client(ClientChannel& channel, std::string_view user, bool is_known_user,
                           const ScramVerifier& verifier, std::string server_nonce);
void write_authentication_ok(ClientChannel& channel);

}  // namespace tessera
