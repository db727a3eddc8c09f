#include "pgwire/channel_session_client.h"

#include "pgwire/message_dispatcher.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// The length field of a NULL value: -1.
constexpr uint32_t kNullLength = UINT32_MAX;

}  // namespace

void ChannelSessionClient::send_parameter_description(std::span<const uint32_t> type_oids) {
  MessageWriter writer(output_, 't');
  writer.write_int16(type_oids.size());
  for (const uint32_t type_oid : type_oids) writer.write_int32(type_oid);
}

void ChannelSessionClient::send_row_description(std::span<const FieldDescription> fields) {
  MessageWriter writer(output_, 'T');
  writer.write_int16(fields.size());
  for (const FieldDescription& field : fields) {
    writer.write_string(field.name)
        .write_int32(field.table_oid)
        .write_int16(field.column_number)
        .write_int32(field.type_oid)
        .write_int16(field.type_size)
        .write_int32(field.type_modifier)
        .write_int16(static_cast<uint16_t>(field.format));
  }
}

void ChannelSessionClient::send_no_data() { write_empty_message(output_, 'n'); }

void ChannelSessionClient::send_data_row(std::span<const WireValue> values) {
  MessageWriter writer(output_, 'D');
  writer.write_int16(values.size());
  for (const WireValue& value : values) {
    if (value) {
      writer.write_int32(value->size()).write_bytes(*value);
    } else {
      writer.write_int32(kNullLength);
    }
  }
}

void ChannelSessionClient::send_command_complete(std::string_view command_tag) {
  MessageWriter(output_, 'C').write_string(command_tag);
  // It can acknowledge a commit, which a later error must not hide.
  channel_.mark_released_output();
}

void ChannelSessionClient::send_empty_query_response() { write_empty_message(output_, 'I'); }

void ChannelSessionClient::send_portal_suspended() { write_empty_message(output_, 's'); }

void ChannelSessionClient::send_parameter_status(std::string_view name, std::string_view value) {
  MessageWriter(output_, 'S').write_string(name).write_string(value);
}

void ChannelSessionClient::send_notice(NoticeSeverity severity, const SqlError& notice) {
  constexpr std::string_view kNames[] = {"DEBUG", "LOG", "NOTICE", "WARNING", "INFO"};
  write_error_message(output_, 'N', kNames[static_cast<size_t>(severity)], notice);
  channel_.request_flush();
}

void ChannelSessionClient::send_notification(int32_t process_id, std::string_view channel,
                                             std::string_view payload) {
  // A rerun of the next cycle would discard the message.
  channel_.release_cycle();
  MessageWriter(output_, 'A').write_int32(process_id).write_string(channel).write_string(payload);
  channel_.request_flush();
}

Task<> ChannelSessionClient::flush_output() {
  if (channel_.get_cycle_mark().is_held) throw make_rerun_error();
  if (!co_await channel_.flush_output()) throw make_disconnect_error();
}

// With a `deadline`, a closed connection also gives false.
Task<bool> ChannelSessionClient::try_flush_output(TimePoint deadline) {
  if (co_await channel_.flush_output(deadline, /*ends_at_input=*/true)) co_return true;
  if (deadline == TimePoint::max() && !has_input()) throw make_disconnect_error();
  co_return false;
}

bool ChannelSessionClient::try_hold_cycle() {
  return has_repeatable_cycle(channel_.get_cycle_mark().input) && channel_.try_hold_cycle();
}

void ChannelSessionClient::send_copy_in_response(WireFormat format, size_t column_count) {
  send_copy_response('G', format, column_count);
}

Task<std::optional<std::string_view>> ChannelSessionClient::read_copy_data() {
  if (!channel_.is_gate_open()) co_await channel_.wait_for_gate();
  if (!output_.is_empty()) channel_.request_flush();
  while (true) {
    const FrontendMessage message = co_await channel_.read_message(max_message_size_);
    switch (message.type) {
      case 'd':
        co_return message.payload;
      case 'c':
        co_return std::nullopt;
      case 'f': {
        const std::string_view reason = MessageReader(message.payload).read_string();
        validate_utf8(reason);
        throw SqlError(SqlState::kQueryCanceled, "COPY from stdin failed: {}", reason);
      }
      case 'H':
      case 'S':
        break;
      default:
        throw SqlError(SqlState::kProtocolViolation,
                       "unexpected message type 0x{:02X} during COPY from stdin",
                       static_cast<uint8_t>(message.type));
    }
  }
}

void ChannelSessionClient::send_copy_out_response(WireFormat format, size_t column_count) {
  send_copy_response('H', format, column_count);
}

void ChannelSessionClient::send_copy_data(std::string_view data) {
  MessageWriter(output_, 'd').write_bytes(data);
}

void ChannelSessionClient::send_copy_done() { write_empty_message(output_, 'c'); }

void ChannelSessionClient::terminate_connection(const SqlError& error) {
  channel_.discard_withheld_output();
  write_error_message(output_, 'E', "FATAL", error);
  channel_.begin_close();
}

void ChannelSessionClient::send_copy_response(char type, WireFormat format, size_t column_count) {
  MessageWriter writer(output_, type);
  writer.write_byte(static_cast<char>(format)).write_int16(column_count);
  for (size_t index = 0; index < column_count; ++index) {
    writer.write_int16(static_cast<uint16_t>(format));
  }
}

}  // namespace tessera
