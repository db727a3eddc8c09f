#include "pgwire/server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <stdexcept>
#include <utility>

#include "pgwire/channel_session_client.h"
#include "pgwire/login_timer.h"
#include "pgwire/message_dispatcher.h"
#include "pgwire/message_writer.h"
#include "pgwire/startup.h"
#include "runtime/descriptor_limit.h"
#include "runtime/tls_acceptor.h"

namespace tessera {
namespace {

constexpr size_t kNonceSize = 18;
// With a small max_connection_count, a few idle sockets must not prevent all logins.
constexpr size_t kMinPendingLoginLimit = 100;
// The time in which a surplus client must send its StartupMessage, or start TLS.
constexpr Duration kRefusalTimeout = 1s;
// The time that a closing connection's last messages may take to be written.
constexpr Duration kCloseTimeout = 5s;
// Messages that arrived before a disconnect still run, as in PostgreSQL, but whatever statement is
// running is canceled at this interval, so that none keeps waiting for a client that is gone.
constexpr Duration kDisconnectCancelInterval = 50ms;
constexpr Duration kDrainTimeout = 10s;
// A login in progress gets this long to receive 57P03. After a closed connection instead, libpq
// would not try its next host.
constexpr Duration kLoginDrainTimeout = 1s;
// Also the time in which an idle client reads its last response, and commit notices are sent.
constexpr Duration kDrainPollInterval = 100ms;

SqlError make_connection_limit_error(size_t limit) {
  return SqlError(SqlState::kTooManyConnections, "sorry, too many clients already")
      .with_detail(fmt::format("The limit is {} connections.", limit));
}

// Sends `refusal`, if there is one, to a client that has not started TLS after kRefusalTimeout.
// Destroying the result cancels that.
[[nodiscard]] auto start_cleartext_timeout(EventLoop& loop, ClientChannel& channel,
                                           std::optional<SqlError> refusal) {
  std::optional<TimerId> timer_id;
  if (refusal) {
    timer_id = loop.start_timer(loop.get_time() + kRefusalTimeout,
                                [&channel, error = *std::move(refusal)] {
                                  if (channel.has_started_tls()) return;
                                  write_error_message(channel.get_output(), 'E', "FATAL", error);
                                  channel.begin_close();
                                });
  }
  return absl::Cleanup([&loop, timer_id] {
    if (timer_id) loop.cancel_timer(*timer_id);
  });
}

struct RegisteredSession {
  uint32_t secret;
  Session* session;
  MessageDispatcher* dispatcher;
  TimerId cancel_timer_id = 0;
};

// Used only on its own event loop, except for `stream_count`.
struct LoopState {
  LoopState(EventLoop& loop, size_t index) : loop(loop), index(index), channels(loop) {}

  void schedule_cancellation(int32_t process_id) {
    sessions.at(process_id).cancel_timer_id =
        loop.start_timer(loop.get_time() + kDisconnectCancelInterval, [this, process_id] {
          schedule_cancellation(process_id);
          sessions.at(process_id).session->cancel_statement();
        });
  }

  bool cancel_statement(CancelKey key) {
    const auto entry = sessions.find(key.process_id);
    if (entry == sessions.end() || entry->second.secret != key.secret) return false;
    entry->second.session->cancel_statement();
    return true;
  }

  EventLoop& loop;
  const size_t index;
  // Includes connections that have not logged in. Loop 0 increments it.
  std::atomic<size_t> stream_count = 0;
  ChannelGroup channels;
  // By process id, which modulo the loop count is `index`.
  absl::flat_hash_map<int32_t, RegisteredSession> sessions;
  // A random start keeps the ids of different coordinators apart.
  size_t process_id_counter = loop.generate_random();
};

// Cancels a statement on loop `target`, and resumes on `source` when that has happened. Clients
// wait for the cancel connection to close before they send their next statement.
struct CancelAwaiter : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    target.loop.post_callback([this, handle] {
      has_found_session = target.cancel_statement(key);
      source.post_callback([&loop = source, handle] { loop.schedule_coroutine(handle); });
    });
  }
  [[nodiscard]] bool await_resume() const { return has_found_session; }

  EventLoop& source;
  LoopState& target;
  CancelKey key;
  bool has_found_session = false;
};

class StreamPgwireServer : public PgwireServer {
 public:
  StreamPgwireServer(Runtime& runtime, PgwireOptions options, SessionFactory& session_factory)
      : options_(std::move(options)),
        session_factory_(session_factory),
        verifier_(derive_scram_verifier(options_.password, generate_secret(kScramSaltSize))) {
    for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
      loop_states_.emplace_back(runtime.get_loop(index), index);
    }
    if (options_.tls_context) {
      tls_acceptor_ = std::make_unique<TlsAcceptor>(options_.tls_context, runtime.get_loop_count());
    }
    if (const size_t limit = get_sql_session_limit(); limit < options_.max_connection_count) {
      spdlog::info("the limit of {} open files allows {} sessions; --max-connections is {}",
                   get_descriptor_limit(), limit, options_.max_connection_count);
    }
    listener_ = runtime.get_loop(0).get_network().create_client_listener(
        options_.listen_address, std::bind_front(&StreamPgwireServer::assign_connection, this),
        [this] { return has_free_descriptor(); });
  }

  [[nodiscard]] size_t get_connection_count() const override { return connection_count_; }
  void listen_on_shared_address(const std::string& address) override {
    if (is_draining_) return;
    shared_listener_ = loop_states_[0].loop.get_network().create_shared_listener(
        address, std::bind_front(&StreamPgwireServer::assign_connection, this),
        [this] { return has_free_descriptor(); });
  }
  bool cancel_statement(size_t loop_index, CancelKey key) override {
    return loop_states_[loop_index].cancel_statement(key);
  }
  Task<> drain_connections() override {
    is_draining_ = true;
    listener_.reset();
    shared_listener_.reset();
    EventLoop& loop = loop_states_[0].loop;
    const TimePoint deadline = loop.get_time() + kDrainTimeout;
    const TimePoint login_deadline = loop.get_time() + kLoginDrainTimeout;
    for (bool has_sessions = true; has_sessions && loop.get_time() < deadline;) {
      has_sessions =
          (pending_login_count_ > 0 && loop.get_time() < login_deadline) || connection_count_ > 0;
      for (LoopState& state : loop_states_) {
        state.loop.post_callback([&state] {
          for (const auto& [id, entry] : state.sessions) entry.dispatcher->stop_when_idle();
        });
      }
      co_await loop.sleep_for(kDrainPollInterval);
    }
  }

 private:
  // The last descriptors are held by surplus clients, so one is free again soon.
  [[nodiscard]] bool has_free_descriptor() const {
    size_t stream_count = 0;
    for (const LoopState& state : loop_states_) stream_count += state.stream_count;
    return stream_count < get_sql_connection_limit();
  }

  // Loops with equally many connections take turns.
  LoopState& select_loop() {
    const size_t loop_count =
        options_.count_usable_loops ? options_.count_usable_loops() : loop_states_.size();
    LoopState* selected = &loop_states_[next_loop_index_ % loop_count];
    for (size_t offset = 1; offset < loop_count; ++offset) {
      LoopState& state = loop_states_[(next_loop_index_ + offset) % loop_count];
      if (state.stream_count < selected->stream_count) selected = &state;
    }
    next_loop_index_ = selected->index + 1;
    return *selected;
  }

  void assign_connection(std::unique_ptr<Stream> stream) {
    LoopState& state = select_loop();
    ++state.stream_count;
    state.loop.post_callback([this, &state, stream = std::move(stream)]() mutable {
      state.loop.spawn_task(serve_connection(state, std::move(stream)));
    });
  }

  Task<> serve_connection(LoopState& state, std::unique_ptr<Stream> stream) {
    const absl::Cleanup release_count = [&state] { --state.stream_count; };
    ClientChannel channel(state.channels, std::move(stream));
    try {
      co_await serve_client(state, channel);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kConnectionFailure) {
        write_error_message(channel.get_output(), 'E', "FATAL", error);
      }
    } catch (const std::exception& error) {
      // The transaction's outcome is unknown, which only a closed connection expresses.
      spdlog::error("closing a client connection after an exception: {}", error.what());
      write_error_message(channel.get_output(), 'E', "FATAL",
                          SqlError(SqlState::kInternalError, "{}", error.what()));
    }
    co_await channel.flush_output(state.loop.get_time() + kCloseTimeout);
  }

  // Returns the 53300 unless `session_count` sessions are within the limit of open files.
  static std::optional<SqlError> check_descriptor_capacity(size_t session_count) {
    const size_t limit = get_sql_session_limit();
    if (session_count <= limit) return std::nullopt;
    return make_connection_limit_error(limit).with_hint(
        "Raise the coordinator's limit of open files.");
  }

  Task<> serve_client(LoopState& state, ClientChannel& channel) {
    absl::Cleanup release_pending_login = [this] { --pending_login_count_; };
    const size_t pending_count = ++pending_login_count_;
    if (pending_count > std::max(options_.max_connection_count, kMinPendingLoginLimit)) {
      std::move(release_pending_login).Invoke();
      const SqlError refusal(SqlState::kTooManyConnections,
                             "too many clients are waiting to log in");
      const auto cleartext_timeout = start_cleartext_timeout(state.loop, channel, refusal);
      const LoginTimer timer(state.loop, channel, kCrowdedLoginTimeout, [] { return true; });
      // Drivers discard an error that answers their SSLRequest. A CancelRequest is served.
      if (co_await read_startup_message(state, channel)) throw SqlError(refusal);
      co_return;
    }
    std::optional<SessionStartup> startup =
        co_await run_login(state, channel, connection_count_ + pending_count);
    std::move(release_pending_login).Invoke();
    channel.finish_login();
    if (startup) co_await run_session(state, channel, *std::move(startup));
  }

  // Serves a CancelRequest and returns nothing, if the client sends that instead.
  Task<std::optional<SessionStartup>> read_startup_message(LoopState& state,
                                                           ClientChannel& channel) {
    auto request = co_await read_startup_request(channel, tls_acceptor_.get());
    const CancelKey* key = std::get_if<CancelKey>(&request);
    if (key == nullptr) co_return std::get<SessionStartup>(std::move(request));
    const size_t loop_index = static_cast<uint32_t>(key->process_id) % loop_states_.size();
    const bool has_found_session =
        co_await CancelAwaiter{{}, state.loop, loop_states_[loop_index], *key};
    if (!has_found_session && options_.forward_cancel_request) {
      co_await options_.forward_cancel_request(state.index, *key);
    }
    co_return std::nullopt;
  }

  // Returns nothing after a CancelRequest. `client_count` is that of the sessions and the logins. A
  // login reserves no session, because it can stall, so a surplus client can overtake it.
  Task<std::optional<SessionStartup>> run_login(LoopState& state, ClientChannel& channel,
                                                size_t client_count) {
    const LoginTimer timer(state.loop, channel, options_.authentication_timeout,
                           [this] { return !has_free_descriptor(); });
    SocketAddress client_address = channel.get_endpoint(/*is_peer=*/true);
    SocketAddress server_address = channel.get_endpoint(/*is_peer=*/false);
    std::optional<SessionStartup> startup;
    {
      const auto cleartext_timeout =
          start_cleartext_timeout(state.loop, channel, check_descriptor_capacity(client_count));
      startup = co_await read_startup_message(state, channel);
    }
    if (!startup) co_return std::nullopt;
    if (auto refusal = check_descriptor_capacity(connection_count_ + 1)) throw *std::move(refusal);
    startup->client_address = std::move(client_address);
    startup->server_address = std::move(server_address);
    if (options_.is_tls_required && !channel.is_confidential()) {
      throw SqlError(SqlState::kInvalidAuthorizationSpecification,
                     "connections from other machines must use TLS")
          .with_hint("Connect with sslmode=verify-full or sslmode=require.");
    }
    if (options_.check_started) options_.check_started(state.index);
    const std::string_view user = find_startup_parameter(*startup, "user");
    std::optional<ScramVerifier> verifier;
    if (user == options_.user) {
      verifier = verifier_;
    } else if (options_.find_verifier) {
      verifier = co_await options_.find_verifier(state.index, std::string(user));
    }
    co_await authenticate_client(
        channel, user, verifier.has_value(),
        verifier ? *verifier : make_mock_verifier(user, verifier_.server_key),
        absl::Base64Escape(generate_secret(kNonceSize)));
    // libpq tries its next host only if 57P03 precedes AuthenticationOk.
    if (is_draining_) {
      throw SqlError(SqlState::kCannotConnectNow, "the database system is shutting down");
    }
    write_authentication_ok(channel);
    co_return startup;
  }

  Task<> run_session(LoopState& state, ClientChannel& channel, SessionStartup startup) {
    const absl::Cleanup release_count = [this] { --connection_count_; };
    const size_t session_count = ++connection_count_;
    if (auto refusal = check_descriptor_capacity(session_count)) throw *std::move(refusal);
    if (session_count > options_.max_connection_count)
      throw make_connection_limit_error(options_.max_connection_count);
    const CancelKey key{allocate_process_id(state),
                        MessageReader(generate_secret(sizeof(uint32_t))).read_integer<uint32_t>()};
    startup.process_id = key.process_id;
    ChannelSessionClient client(channel, options_.max_message_size);
    const std::unique_ptr<Session> session =
        session_factory_.create_session(state.index, startup, client);
    const std::string_view database = find_startup_parameter(startup, "database");
    co_await session->select_database(
        std::string(database.empty() ? find_startup_parameter(startup, "user") : database));

    MessageDispatcher dispatcher(channel, *session, options_.max_message_size);
    state.sessions.emplace(key.process_id,
                           RegisteredSession{key.secret, session.get(), &dispatcher});
    channel.set_disconnect_handler([&state, key] { state.schedule_cancellation(key.process_id); });
    const absl::Cleanup unregister_session = [&] {
      channel.set_disconnect_handler(nullptr);
      state.loop.cancel_timer(state.sessions.extract(key.process_id).mapped().cancel_timer_id);
    };

    const BlockStatus status = session->enter_idle_state();
    MessageWriter(channel.get_output(), 'K').write_int32(key.process_id).write_int32(key.secret);
    co_await dispatcher.dispatch_messages(status);
  }

  int32_t allocate_process_id(LoopState& state) const {
    const size_t loop_count = loop_states_.size();
    while (true) {
      state.process_id_counter = state.process_id_counter % (INT32_MAX / loop_count - 1) + 1;
      const auto id = static_cast<int32_t>(state.process_id_counter * loop_count + state.index);
      if (!state.sessions.contains(id)) return id;
    }
  }

  [[nodiscard]] std::string generate_secret(size_t size) const {
    if (!options_.secret_generator) return generate_secure_bytes(size);
    std::string secret(size, '\0');
    options_.secret_generator(secret);
    return secret;
  }

  const PgwireOptions options_;
  SessionFactory& session_factory_;
  const ScramVerifier verifier_;
  std::unique_ptr<TlsAcceptor> tls_acceptor_;
  std::deque<LoopState> loop_states_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<size_t> pending_login_count_ = 0;
  std::atomic<bool> is_draining_ = false;
  // Used only on loop 0.
  size_t next_loop_index_ = 0;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> shared_listener_;
};

}  // namespace

std::unique_ptr<PgwireServer> create_pgwire_server(Runtime& runtime, const PgwireOptions& options,
                                                   SessionFactory& session_factory) {
  if (options.password.empty() || !std::ranges::all_of(options.password, absl::ascii_isascii)) {
    throw std::runtime_error("password must consist of one or more ASCII characters");
  }
  return std::make_unique<StreamPgwireServer>(runtime, options, session_factory);
}

}  // namespace tessera
