#pragma once

#include <functional>
#include <memory>
#include <string>

#include "metadata/cluster_client.h"
#include "pgwire/server.h"

namespace tessera {

class TlsContext;
namespace proto {
class BackupRequest;
class BackupResponse;
}  // namespace proto

struct CoordinatorOptions {
  NodeOptions node;
  // The "host:port" for PostgreSQL clients. Empty: sessions only come from create_session.
  std::string sql_listen_address;
  // If not empty, a further address for them, on which the machine's other coordinators listen too.
  std::string shared_sql_listen_address;
  // The bootstrap superuser and the first database.
  std::string user = "tessera";
  std::string password;
  std::string database = "tessera";
  // See PgwireOptions.
  std::function<size_t()> count_usable_loops;
  std::shared_ptr<const TlsContext> tls_context;
  bool is_tls_required = false;
  size_t max_connection_count = kDefaultMaxConnectionCount;
  // The bytes that all running statements share.
  size_t statement_memory_size = SIZE_MAX;
  // The default of that setting.
  std::string log_min_duration_statement = "1s";
};

// The coordinator role: client sessions, planning, and the driving side of transactions. Runtime
// describes when it is constructed and destroyed.
class Coordinator : public SessionFactory {
 public:
  // Throws std::runtime_error if a port cannot be opened.
  Coordinator(Runtime& runtime, const CoordinatorOptions& options);
  ~Coordinator() override;

  // Needs no socket and no login, and ignores "user" and "database". Throws 57P03 until the loop
  // has a cluster map. The result must be destroyed before this object.
  std::unique_ptr<Session> create_session(size_t loop_index, const SessionStartup& startup,
                                          SessionClient& client) override;
  // Call it on loop `loop_index`. See PgwireOptions::find_verifier. Throws like create_session.
  Task<std::optional<ScramVerifier>> find_verifier(size_t loop_index, std::string user);

  // Call it on loop `loop_index`. See handle_backup_request. Throws like create_session.
  Task<> run_backup_request(size_t loop_index, const proto::BackupRequest& request,
                            proto::BackupResponse& response);

  // Drains the clients if `mode` is graceful; see PgwireServer. Run it on loop 0.
  Task<> prepare_exit(ShutdownMode mode);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tessera
