#include "runtime/tls_acceptor.h"

#include <openssl/ssl.h>

#include "common/sql_error.h"
#include "runtime/tls_stream.h"

namespace tessera {
namespace {

// Runs `work` on `pool`, and then resumes the coroutine on `loop`.
struct PoolAwaiter : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    pool.submit_callback([&loop = loop, work = std::move(work), handle]() mutable {
      work();
      loop.post_callback([&loop, handle] { loop.schedule_coroutine(handle); });
    });
  }

  BlockingThreadPool& pool;
  EventLoop& loop;
  Callback work;
};

}  // namespace

struct TlsAcceptor::Handshake::State {
  void run_step(const TlsContext& context) {
    if (!session) {
      session = context.create_sql_session();
      SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    }
    BIO_write(SSL_get_rbio(session.get()), records.get_data(),
              static_cast<int>(records.get_size()));
    const int result = SSL_do_handshake(session.get());
    is_complete = result == 1;
    if (!is_complete && SSL_get_error(session.get(), result) != SSL_ERROR_WANT_READ)
      error = take_openssl_error();
    records = {};
    move_buffered_records(SSL_get_wbio(session.get()), records);
  }

  TlsSession session{nullptr, SSL_free};
  // The input before a step, and the output after it.
  ByteQueue records;
  std::string error;
  bool is_complete = false;
};

Task<bool> TlsAcceptor::Handshake::process_records(EventLoop& loop, ByteQueue& input,
                                                   ByteQueue& output) {
  if (!state_) state_ = std::make_shared<State>();
  state_->records = std::exchange(input, {});
  co_await PoolAwaiter{{}, acceptor_.pool_, loop, [state = state_, &context = *acceptor_.context_] {
                         state->run_step(context);
                       }};
  output.append_bytes(state_->records.get_bytes());
  if (!state_->error.empty())
    throw SqlError(SqlState::kConnectionFailure, "TLS handshake failed: {}", state_->error);
  co_return state_->is_complete;
}

std::unique_ptr<Stream> TlsAcceptor::Handshake::create_stream(std::unique_ptr<Stream> transport,
                                                              std::string_view input) {
  // A TLS 1.3 client sends its first data directly after its last handshake message.
  ByteQueue records;
  move_buffered_records(SSL_get_rbio(state_->session.get()), records);
  records.append_bytes(input);
  return create_tls_stream(std::move(transport), std::move(state_->session), std::move(records));
}

}  // namespace tessera
