#include "runtime/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

// The plaintext that one write to the transport carries at most.
constexpr size_t kMaxWriteSize = size_t{64} << 10;
constexpr size_t kMaxIdleBufferCapacity = size_t{4} << 10;

class TlsStream : public Stream, private StreamObserver {
 public:
  TlsStream(std::unique_ptr<Stream> transport, TlsSession session, ByteQueue received_records)
      : transport_(std::move(transport)),
        received_records_(std::move(received_records)),
        session_(std::move(session)) {
    static const BIO_METHOD* const kMethod = create_bio_method();
    BIO* bio = BIO_new(kMethod);
    BIO_set_data(bio, this);
    SSL_set_bio(session_.get(), bio, bio);
    // Otherwise each record takes two system calls.
    SSL_set_read_ahead(session_.get(), 1);
  }
  ~TlsStream() override {
    if (!is_attached_ || is_closed_ || !output_.is_empty()) return;
    // Without close_notify, clients report a truncated connection instead of a closed one.
    if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
    flush_records();
  }

  void attach_to_loop(EventLoop& loop, StreamObserver& observer) override {
    observer_ = &observer;
    is_attached_ = true;
    transport_->attach_to_loop(loop, *this);
  }
  void detach_from_loop() override {
    is_attached_ = false;
    transport_->detach_from_loop();
  }

  IoResult read_bytes(std::span<char> buffer) override {
    size_t total_size = 0;
    while (!has_input_ended_ && total_size < buffer.size()) {
      size_t size = 0;
      is_awaiting_input_ = false;
      if (SSL_read_ex(session_.get(), &buffer[total_size], buffer.size() - total_size, &size) !=
          1) {
        has_input_ended_ = !is_awaiting_input_;
        if (has_input_ended_) ERR_clear_error();
        break;
      }
      total_size += size;
      if (SSL_has_pending(session_.get()) == 0) break;
    }
    // Handshake messages and alerts.
    if (unconfirmed_size_ == 0) flush_records();
    return {total_size, has_input_ended_ && total_size == 0};
  }

  IoResult write_bytes(std::string_view data) override {
    size_t accepted_size = 0;
    while (flush_records()) {
      accepted_size += std::exchange(unconfirmed_size_, 0);
      const std::string_view part = data.substr(accepted_size, kMaxWriteSize);
      if (part.empty()) break;
      if (SSL_write_ex(session_.get(), part.data(), part.size(), &unconfirmed_size_) != 1) {
        ERR_clear_error();
        is_closed_ = true;
      }
    }
    output_.release_memory(kMaxIdleBufferCapacity);
    return {is_closed_ ? 0 : accepted_size, is_closed_};
  }

  void set_writable_events_enabled(bool is_enabled) override {
    transport_->set_writable_events_enabled(is_enabled);
  }
  void limit_unsent_bytes(size_t byte_count) override {
    transport_->limit_unsent_bytes(byte_count);
  }

 private:
  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "Stream");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* size) {
      auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      const IoResult result = stream.read_records({data, capacity});
      stream.is_awaiting_input_ = result.byte_count == 0 && !result.is_closed;
      *size = result.byte_count;
      BIO_clear_retry_flags(bio);
      if (result.byte_count > 0) return 1;
      BIO_set_retry_read(bio);
      return 0;
    });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* data, size_t size, size_t* written_size) {
          static_cast<TlsStream*>(BIO_get_data(bio))->output_.append_bytes({data, size});
          *written_size = size;
          return 1;
        });
    BIO_meth_set_ctrl(method, [](BIO*, int command, auto argument, void*) {
      return static_cast<decltype(argument)>(command == BIO_CTRL_FLUSH);
    });
    return method;
  }

  void handle_readable() override { observer_->handle_readable(); }
  void handle_writable() override {
    if (unconfirmed_size_ == 0) flush_records();
    observer_->handle_writable();
  }

  IoResult read_records(std::span<char> buffer) {
    if (received_records_.is_empty()) return transport_->read_bytes(buffer);
    const size_t size = received_records_.get_bytes().copy(buffer.data(), buffer.size());
    received_records_.consume_bytes(size);
    received_records_.release_memory(0);
    return {size, false};
  }

  // Returns true if the transport has accepted all records.
  bool flush_records() {
    if (!is_closed_ && !output_.write_to_stream(*transport_)) is_closed_ = true;
    return !is_closed_ && output_.is_empty();
  }

  std::unique_ptr<Stream> transport_;
  ByteQueue received_records_;
  ByteQueue output_;
  TlsSession session_;
  StreamObserver* observer_ = nullptr;
  // The size of the plaintext whose records are in `output_`. It counts as accepted only once they
  // have left, so that destroying the stream loses no accepted byte.
  size_t unconfirmed_size_ = 0;
  bool is_attached_ = false;
  bool is_awaiting_input_ = false;
  bool has_input_ended_ = false;
  bool is_closed_ = false;
};

}  // namespace

std::unique_ptr<Stream> create_tls_stream(std::unique_ptr<Stream> transport, TlsSession session,
                                          ByteQueue received_records) {
  return std::make_unique<TlsStream>(std::move(transport), std::move(session),
                                     std::move(received_records));
}

void move_buffered_records(BIO* source, ByteQueue& target) {
  if (const size_t size = BIO_ctrl_pending(source))
    BIO_read(source, target.append_uninitialized(size), static_cast<int>(size));
}

}  // namespace tessera
