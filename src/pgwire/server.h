#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "pgwire/cancel_key.h"
#include "pgwire/scram.h"
#include "pgwire/session.h"
#include "runtime/runtime.h"

namespace tessera {

class TlsContext;

inline constexpr size_t kDefaultMaxConnectionCount = 20000;

struct PgwireOptions {
  // "host:port".
  std::string listen_address;
  // The bootstrap role. Every login uses SCRAM-SHA-256. `password` must be non-empty ASCII.
  std::string user;
  std::string password;
  // Runs on the connection's loop for any other user, and returns nothing if that one has no valid
  // password. It can be null.
  std::function<Task<std::optional<ScramVerifier>>(size_t loop_index, std::string user)>
      find_verifier;
  // Runs on the connection's loop before each login, and throws 57P03 while the node is starting.
  // It can be null.
  std::function<void(size_t loop_index)> check_started;
  // Runs on the connection's loop for a CancelRequest that matches no session here. It can be null.
  std::function<Task<>(size_t loop_index, CancelKey key)> forward_cancel_request;
  // Runs on loop 0, and returns how many of the first loops a new connection can be assigned to.
  // Null selects all loops.
  std::function<size_t()> count_usable_loops;
  // If it is null, SSLRequest is declined.
  std::shared_ptr<const TlsContext> tls_context;
  // Whether a login that does not come over loopback gets 28000 unless it uses TLS.
  bool is_tls_required = false;
  // Further logins get 53300. So does a new connection while this many are waiting to log in.
  size_t max_connection_count = kDefaultMaxConnectionCount;
  // A connection that has not logged in by then is closed.
  Duration authentication_timeout = 60s;
  // A longer message closes the connection with 54000.
  size_t max_message_size = size_t{256} << 20;
  // Fills salts, nonces and cancel keys, from any loop. Null selects OpenSSL's generator. Set it
  // only in a simulation, whose trace must not depend on anything but its seed.
  std::function<void(std::span<char>)> secret_generator;
};

// Serves PostgreSQL's protocol, version 3.0, and assigns each connection to the usable loop that
// has the fewest.
class PgwireServer {
 public:
  virtual ~PgwireServer() = default;
  // Returns the number of logged-in clients. Thread-safe.
  [[nodiscard]] virtual size_t get_connection_count() const = 0;
  // Also accepts clients on `address`; see Network::create_shared_listener. Call it on loop 0.
  virtual void listen_on_shared_address(const std::string& address) = 0;
  // Call it on loop `loop_index`. Returns false if no session of that loop has `key`.
  virtual bool cancel_statement(size_t loop_index, CancelKey key) = 0;
  // Stops listening, and ends each session with 57P01 as soon as it has no open transaction.
  // Returns when none is left, or after 10 s. Run it on loop 0.
  virtual Task<> drain_connections() = 0;
};

// Sessions are owned by spawned tasks, so they are destroyed when the loops stop. Throws
// std::runtime_error if `options.listen_address` cannot be bound or `options.password` is invalid.
std::unique_ptr<PgwireServer> create_pgwire_server(Runtime& runtime, const PgwireOptions& options,
                                                   SessionFactory& session_factory);

}  // namespace tessera
