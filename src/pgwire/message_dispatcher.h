#pragma once

#include <cstddef>
#include <optional>

#include "pgwire/client_channel.h"
#include "pgwire/message_reader.h"
#include "pgwire/session.h"

namespace tessera {

// Whether `input` starts with a Query, or with messages up to a Sync that request no flush and have
// the same effect if they run again after an abort.
bool has_repeatable_cycle(std::string_view input);

// Runs the simple and extended query protocols of a client that has logged in.
class MessageDispatcher {
 public:
  MessageDispatcher(ClientChannel& channel, Session& session, size_t max_message_size)
      : channel_(channel),
        output_(channel.get_output()),
        session_(session),
        max_message_size_(max_message_size) {}

  // Sends the first ReadyForQuery, with `status`, and handles messages until Terminate or the end
  // of the input. Throws SqlError, to be sent as FATAL, if a message has an invalid type or length.
  Task<> dispatch_messages(BlockStatus status);
  // Makes dispatch_messages throw 57P01 at the next request outside a transaction, or after two
  // calls have found the session idle. libpq takes an error that arrives with ReadyForQuery for a
  // notice, so the client could not tell that its next statement has not run.
  void stop_when_idle();

 private:
  std::optional<FrontendMessage> take_message();
  // `error` can be replaced by that of the output gate.
  Task<> report_error(std::unique_ptr<SqlError> error);
  Task<> wait_for_admission();
  // Returns the remaining work, if the message has any that can suspend.
  std::optional<Task<>> handle_message(FrontendMessage message);
  Task<> handle_parse(MessageReader reader);
  // Returns false if the statement needs handle_large_bind.
  bool try_handle_bind(MessageReader reader);
  Task<> handle_large_bind(MessageReader reader);
  void handle_describe(MessageReader reader);
  Task<> handle_execute(MessageReader reader);
  Task<> handle_flush();
  // Shows the session the statements that follow an Execute in the input buffer.
  Task<> start_group();
  void handle_close(MessageReader reader);
  void send_ready_for_query(BlockStatus status);

  ClientChannel& channel_;
  ByteQueue& output_;
  Session& session_;
  const size_t max_message_size_;
  // No message has been taken since a ReadyForQuery outside a transaction block.
  bool is_idle_ = true;
  bool is_stopping_ = false;
  // At a call of stop_when_idle.
  bool was_idle_ = false;
};

}  // namespace tessera
