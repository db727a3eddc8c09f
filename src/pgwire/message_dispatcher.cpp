#include "pgwire/message_dispatcher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <deque>
#include <string_view>
#include <utility>
#include <vector>

#include "pgwire/message_writer.h"
#include "types/utf8.h"

#include "common/metrics.h"

namespace tessera {
namespace {

enum FrontendType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSync = 'S',
  kTerminate = 'X',
};

constexpr std::string_view kSyncMessage("S\0\0\0\4", 5);

constexpr std::string_view kDescribeUnnamedPortalMessage("D\0\0\0\6P\0", 7);
// Each response wakes all statements of a group.
constexpr size_t kMaxGroupSize = 64;
// Such a message is charged to the budget, and its parameters are not decoded on the event loop.
constexpr size_t kMinLargeMessageSize = size_t{64} << 10;

using FormatList = absl::InlinedVector<WireFormat, 16>;

SqlError make_shutdown_error() {
  return {SqlState::kAdminShutdown, "terminating connection due to administrator command"};
}

bool can_start_transaction(char type) { return type == kQuery || type == kParse || type == kBind; }

std::string_view read_name(MessageReader& reader) {
  const std::string_view name = reader.read_string();
  if (!name.empty()) validate_utf8(name);
  return name;
}

FormatList read_formats(MessageReader& reader) {
  FormatList formats;
  for (auto count = reader.read_integer<uint16_t>(); count > 0; --count) {
    const auto code = reader.read_integer<int16_t>();
    if (code != 0 && code != 1) {
      throw SqlError(SqlState::kInvalidParameterValue, "unsupported format code: {}", code);
    }
    formats.push_back(static_cast<WireFormat>(code));
  }
  return formats;
}

class BindMessage {
 public:
  explicit BindMessage(MessageReader reader)
      : portal_name_(read_name(reader)),
        statement_name_(read_name(reader)),
        parameter_formats_(read_formats(reader)) {
    for (auto count = reader.read_integer<uint16_t>(); count > 0; --count) {
      const auto length = reader.read_integer<int32_t>();
      parameters_.push_back(length == -1 ? WireValue()
                                         : reader.read_bytes(static_cast<uint32_t>(length)));
    }
    result_formats_ = read_formats(reader);
    reader.require_end();
  }

  [[nodiscard]] BindRequest get_request() const {
    return {portal_name_, statement_name_, parameter_formats_, parameters_, result_formats_};
  }

 private:
  std::string_view portal_name_;
  std::string_view statement_name_;
  FormatList parameter_formats_;
  absl::InlinedVector<WireValue, 16> parameters_;
  FormatList result_formats_;
};

// Removes a whole message of `type` from the start of `input`, and returns its payload.
std::optional<std::string_view> take_buffered_message(std::string_view& input, char type) {
  constexpr size_t kHeaderSize = 1 + sizeof(uint32_t);
  if (input.size() < kHeaderSize || input.front() != type) return std::nullopt;
  const size_t size = 1 + size_t{MessageReader(input.substr(1)).read_integer<uint32_t>()};
  if (size < kHeaderSize || size > input.size()) return std::nullopt;
  return std::exchange(input, input.substr(size)).substr(kHeaderSize, size - kHeaderSize);
}

// The subject of a Describe or Close message.
struct NamedObject {
  bool is_statement;
  std::string_view name;
};

NamedObject read_named_object(MessageReader reader, std::string_view message_name) {
  const auto kind = reader.read_integer<uint8_t>();
  const std::string_view name = read_name(reader);
  reader.require_end();
  if (kind != 'S' && kind != 'P') {
    throw SqlError(SqlState::kProtocolViolation, "invalid {} message subtype {}", message_name,
                   kind);
  }
  return {kind == 'S', name};
}

}  // namespace

bool has_repeatable_cycle(std::string_view input) {
  if (input.starts_with(kQuery)) return true;
  bool has_parse = false;
  // The cycle can use the unnamed statement of an earlier one, which a Parse would replace.
  bool uses_earlier_statement = false;
  while (!input.starts_with(kSyncMessage)) {
    if (const auto parse = take_buffered_message(input, kParse)) {
      if (uses_earlier_statement || !parse->starts_with('\0')) return false;
      has_parse = true;
    } else if (const auto bind = take_buffered_message(input, kBind)) {
      uses_earlier_statement |= !has_parse && bind->substr(bind->find('\0') + 1).starts_with('\0');
    } else if (const auto describe = take_buffered_message(input, kDescribe)) {
      uses_earlier_statement |= !has_parse && describe->starts_with('S');
    } else if (!take_buffered_message(input, kExecute)) {
      return false;
    }
  }
  return true;
}

Task<> MessageDispatcher::dispatch_messages(BlockStatus status) {
  send_ready_for_query(status);
  bool is_skipping_until_sync = false;
  bool needs_admission = true;
  bool is_rewound = false;
  while (true) {
    // A termination interrupts a flush. An Execute that precedes a Sync can have committed, and
    // drivers report an error before ReadyForQuery as that statement's.
    if (channel_.is_output_full() && !channel_.peek_input().starts_with(kSyncMessage) &&
        !co_await channel_.flush_output())
      co_return;
    if (is_stopping_ && is_idle_ && !channel_.peek_input().empty()) throw make_shutdown_error();
    if (is_idle_) channel_.mark_cycle();
    std::optional<FrontendMessage> message = take_message();
    std::exception_ptr refusal;
    // CopyData remains from a failed COPY or a refused message, so it must get no response. The
    // channel bounds its buffer.
    if (message && message->type == kCopyData) continue;
    if (!message && channel_.peek_input().size() >= kMinLargeMessageSize &&
        !channel_.peek_input().starts_with(kCopyData)) {
      try {
        session_.set_message_size(channel_.peek_input().size());
      } catch (const SqlError&) {
        refusal = std::current_exception();
        message = channel_.split_message();
      }
    }
    if (!message) {
      if (co_await channel_.wait_for_input()) continue;
      if (is_stopping_ && is_idle_) throw make_shutdown_error();
      co_return;
    }
    is_idle_ = false;
    const absl::Cleanup release_charge = [&] {
      if (message->payload.size() >= kMinLargeMessageSize) session_.set_message_size(0);
    };
    if (message->type == kTerminate) co_return;
    if (is_skipping_until_sync && message->type != kSync) continue;
    const bool ends_cycle =
        message->type == kSync || message->type == kQuery || message->type == kFunctionCall;
    is_skipping_until_sync = false;
    std::unique_ptr<SqlError> failure;
    channel_.mark_released_output();
    try {
      if (refusal) {
        // As after any other error, a later Bind must not find the previous unnamed statement.
        if (message->type == kQuery ||
            (message->type == kParse && message->payload.starts_with('\0')))
          session_.close_statement("");
        std::rethrow_exception(refusal);
      }
      if (std::exchange(is_rewound, false)) co_await session_.wait_before_rerun();
      if (can_start_transaction(message->type) && std::exchange(needs_admission, false) &&
          !channel_.get_admission_queue().try_admit()) {
        co_await wait_for_admission();
      }
      if (std::optional<Task<>> task = handle_message(*message)) co_await *task;
      if (channel_.is_output_full()) co_await session_.acquire_deferred_snapshots();
      // The statements of a pipeline share one wait.
      if (!channel_.is_gate_open() && (ends_cycle || message->type == kFlush ||
                                       channel_.is_output_full() || !channel_.has_input()))
        co_await channel_.wait_for_gate();
    } catch (const SqlError& error) {
      if (session_.is_termination(error)) {
        channel_.discard_withheld_output();
        co_return write_error_message(output_, 'E', "FATAL", error);
      }
      // The undo releases the channel's own mark.
      if (const auto mark = channel_.get_cycle_mark();
          mark.is_held && session_.try_undo_cycle(error)) {
        channel_.rewind_cycle(mark);
        channel_.mark_cycle();
        is_rewound = true;
        continue;
      }
      failure = std::make_unique<SqlError>(error);
      is_skipping_until_sync = !ends_cycle;
    }
    if (failure) co_await report_error(std::move(failure));
    if (!ends_cycle) continue;
    status = session_.enter_idle_state();
    needs_admission = is_idle_ = status == BlockStatus::kIdle;
    send_ready_for_query(status);
  }
}

Task<> MessageDispatcher::report_error(std::unique_ptr<SqlError> error) {
  session_.fail_transaction();
  try {
    if (!channel_.is_gate_open()) co_await channel_.wait_for_gate();
  } catch (SqlError& gate_error) {
    channel_.discard_withheld_output();
    if (error->sqlstate != SqlState::kTransactionResolutionUnknown) *error = std::move(gate_error);
  }
  get_counter("errors_total", "Errors sent to clients.",
              {{"sqlstate", format_sqlstate(error->sqlstate)}})
      .Increment();
  write_error_message(output_, 'E', "ERROR", *error);
  // A Flush that the client is waiting for would be skipped.
  channel_.request_flush();
  co_await session_.wait_for_releases();
}

Task<> MessageDispatcher::wait_for_admission() {
  try {
    co_await channel_.get_admission_queue().wait_for_admission();
  } catch (const SqlError& error) {
    session_.report_overload(error);
  }
}

void MessageDispatcher::stop_when_idle() {
  is_stopping_ = true;
  session_.prepare_shutdown();
  if (is_idle_ && std::exchange(was_idle_, true)) channel_.stop_input();
}

std::optional<FrontendMessage> MessageDispatcher::take_message() {
  const std::string_view input = channel_.peek_input();
  if (input.empty()) return std::nullopt;
  switch (input.front()) {
    case kBind:
    case kCopyData:
    case kFunctionCall:
    case kParse:
    case kQuery:
      return channel_.take_message(max_message_size_);
    case kClose:
    case kCopyDone:
    case kCopyFail:
    case kDescribe:
    case kExecute:
    case kFlush:
    case kSync:
    case kTerminate:
      return channel_.take_message(kMaxSmallMessageSize);
    default:
      throw SqlError(SqlState::kProtocolViolation, "invalid frontend message type {}",
                     static_cast<uint8_t>(input.front()));
  }
}

std::optional<Task<>> MessageDispatcher::handle_message(FrontendMessage message) {
  MessageReader reader(message.payload);
  switch (message.type) {
    case kQuery: {
      const std::string_view text = reader.read_string();
      reader.require_end();
      return session_.execute_query(text);
    }
    case kParse:
      return handle_parse(reader);
    case kBind:
      if (message.payload.size() >= kMinLargeMessageSize || !try_handle_bind(reader))
        return handle_large_bind(reader);
      break;
    case kDescribe:
      handle_describe(reader);
      break;
    case kExecute:
      return handle_execute(reader);
    case kClose:
      handle_close(reader);
      break;
    case kFlush:
      reader.require_end();
      return handle_flush();
    case kSync:
      reader.require_end();
      return session_.synchronize_pipeline();
    case kFunctionCall:
      throw SqlError(SqlState::kFeatureNotSupported, "the FunctionCall message is not supported");
    default:
      // The remaining messages of a failed COPY are discarded.
      break;
  }
  return std::nullopt;
}

Task<> MessageDispatcher::handle_parse(MessageReader reader) {
  const std::string_view name = read_name(reader);
  const std::string_view text = reader.read_string();
  std::vector<uint32_t> type_oids;
  for (auto count = reader.read_integer<uint16_t>(); count > 0; --count) {
    type_oids.push_back(reader.read_integer<uint32_t>());
  }
  reader.require_end();
  co_await session_.parse_statement(name, text, type_oids);
  write_empty_message(output_, '1');
}

bool MessageDispatcher::try_handle_bind(MessageReader reader) {
  const BindMessage message(reader);
  const BindRequest request = message.get_request();
  if (session_.is_statement_evicted(request.statement_name)) return false;
  session_.bind_portal(request);
  write_empty_message(output_, '2');
  return true;
}

Task<> MessageDispatcher::handle_large_bind(MessageReader reader) {
  const BindMessage message(reader);
  co_await session_.bind_large_portal(message.get_request());
  write_empty_message(output_, '2');
}

void MessageDispatcher::handle_describe(MessageReader reader) {
  const NamedObject object = read_named_object(reader, "DESCRIBE");
  if (object.is_statement) {
    session_.describe_statement(object.name);
  } else {
    session_.describe_portal(object.name);
  }
}

Task<> MessageDispatcher::handle_execute(MessageReader reader) {
  const std::string_view name = read_name(reader);
  const int32_t max_row_count = std::max(reader.read_integer<int32_t>(), 0);
  reader.require_end();
  const auto execute_portal = [=, this] {
    return session_.execute_portal(name, max_row_count,
                                   channel_.peek_input().starts_with(kSyncMessage));
  };
  if (!name.empty() || !channel_.peek_input().starts_with(kBind) ||
      !session_.can_start_group(max_row_count > 0)) {
    return execute_portal();
  }
  return [](Task<> group, auto execute) -> Task<> {
    co_await group;
    co_await execute();
  }(start_group(), execute_portal);
}

// Some drivers send Flush after every message. If Execute has arrived too, running it first saves
// a snapshot of all shards.
Task<> MessageDispatcher::handle_flush() {
  std::string_view input = channel_.peek_input();
  if (const std::optional<std::string_view> payload = take_buffered_message(input, kExecute);
      payload && session_.can_execute_before_flush(payload->substr(0, payload->find('\0')))) {
    if (const std::optional<FrontendMessage> execute = take_message())
      co_await handle_execute(MessageReader(execute->payload));
  }
  co_await session_.acquire_deferred_snapshots();
  channel_.request_flush();
}

Task<> MessageDispatcher::start_group() {
  std::deque<BindMessage> binds;
  std::vector<PipelinedStatement> statements;
  try {
    for (std::string_view input = channel_.peek_input(); statements.size() + 1 < kMaxGroupSize;) {
      const std::optional<std::string_view> bind = take_buffered_message(input, kBind);
      if (input.starts_with(kDescribeUnnamedPortalMessage))
        input.remove_prefix(kDescribeUnnamedPortalMessage.size());
      const std::optional<std::string_view> execute = take_buffered_message(input, kExecute);
      if (!bind || !execute) break;
      const BindRequest request = binds.emplace_back(MessageReader(*bind)).get_request();
      MessageReader reader(*execute);
      if (!request.portal_name.empty() || !reader.read_string().empty()) break;
      statements.push_back({request, reader.read_integer<int32_t>() > 0});
    }
  } catch (const SqlError&) {  // NOLINT(bugprone-empty-catch)
    // The message fails again in its turn.
  }
  co_await session_.start_group(statements);
}

void MessageDispatcher::handle_close(MessageReader reader) {
  const NamedObject object = read_named_object(reader, "CLOSE");
  if (object.is_statement) {
    session_.close_statement(object.name);
  } else {
    session_.close_portal(object.name);
  }
  write_empty_message(output_, '3');
}

void MessageDispatcher::send_ready_for_query(BlockStatus status) {
  MessageWriter(output_, 'Z').write_byte(static_cast<char>(status));
  channel_.mark_released_output();
  channel_.request_flush();
}

}  // namespace tessera
