#include "rpc/frame.h"

#include <boost/endian/conversion.hpp>

#include "rpc/transport.pb.h"

namespace tessera {
namespace {

constexpr size_t kSizeOffset = 1;
constexpr size_t kMethodIdOffset = 5;
constexpr size_t kRequestIdOffset = 9;
constexpr size_t kHeaderSize = 17;
constexpr uint64_t kHasEchoedClock = uint64_t{1} << 32;
constexpr int kUtilizationShift = 40;

// Returns the space for the payload.
uint8_t* append_header(ByteQueue& output, const FrameHeader& header, size_t payload_size) {
  auto* bytes = reinterpret_cast<uint8_t*>(output.append_uninitialized(kHeaderSize + payload_size));
  bytes[0] = static_cast<uint8_t>(header.type);
  boost::endian::store_little_u32(bytes + kSizeOffset, payload_size);
  boost::endian::store_little_u32(bytes + kMethodIdOffset, header.method_id);
  boost::endian::store_little_u64(bytes + kRequestIdOffset, header.request_id);
  return bytes + kHeaderSize;
}

}  // namespace

FrameHeader encode_batch_clocks(const BatchClocks& clocks) {
  return {FrameType::kBatchStart, clocks.sender_clock,
          uint64_t{clocks.utilization_percent} << kUtilizationShift |
              (clocks.echoed_clock ? kHasEchoedClock | *clocks.echoed_clock : 0)};
}

BatchClocks decode_batch_clocks(const FrameHeader& header) {
  BatchClocks clocks{
      .sender_clock = header.method_id,
      .utilization_percent = static_cast<uint8_t>(header.request_id >> kUtilizationShift)};
  if ((header.request_id & kHasEchoedClock) != 0) {
    clocks.echoed_clock = static_cast<uint32_t>(header.request_id);
  }
  return clocks;
}

FrameParseStatus parse_frame(std::string_view& input, size_t max_payload_size, Frame& frame) {
  if (input.empty()) return FrameParseStatus::kIncomplete;
  const auto* bytes = reinterpret_cast<const uint8_t*>(input.data());
  const auto type = static_cast<FrameType>(bytes[0]);
  if (type < FrameType::kHandshake || type > FrameType::kChannelClose) {
    return FrameParseStatus::kMalformed;
  }
  if (input.size() < kHeaderSize) return FrameParseStatus::kIncomplete;
  const size_t payload_size = boost::endian::load_little_u32(bytes + kSizeOffset);
  if (payload_size > max_payload_size) return FrameParseStatus::kMalformed;
  if (input.size() < kHeaderSize + payload_size) return FrameParseStatus::kIncomplete;
  frame.header = {type, boost::endian::load_little_u32(bytes + kMethodIdOffset),
                  boost::endian::load_little_u64(bytes + kRequestIdOffset)};
  frame.payload = input.substr(kHeaderSize, payload_size);
  input.remove_prefix(kHeaderSize + payload_size);
  return FrameParseStatus::kComplete;
}

bool append_frame(ByteQueue& output, const FrameHeader& header, const RpcMessage* payload) {
  const size_t payload_size = payload != nullptr ? payload->ByteSizeLong() : 0;
  if (payload_size > kMaxRpcPayloadSize) return false;
  uint8_t* bytes = append_header(output, header, payload_size);
  if (payload != nullptr) payload->SerializeWithCachedSizesToArray(bytes);
  return true;
}

void append_raw_frame(ByteQueue& output, const FrameHeader& header, std::string_view payload) {
  payload.copy(reinterpret_cast<char*>(append_header(output, header, payload.size())),
               payload.size());
}

void append_error_frame(ByteQueue& output, uint64_t request_id, const SqlError& error) {
  proto::RpcError message;
  message.set_sqlstate(static_cast<uint32_t>(error.sqlstate));
  message.set_message(error.message);
  message.set_detail(error.detail);
  message.set_hint(error.hint);
  message.set_context(error.context);
  message.set_schema_name(error.schema_name);
  message.set_table_name(error.table_name);
  message.set_column_name(error.column_name);
  message.set_data_type_name(error.data_type_name);
  message.set_constraint_name(error.constraint_name);
  message.set_routine(error.routine);
  message.set_position(error.position);
  message.set_cause(static_cast<uint32_t>(error.cause));
  message.set_cause_data(error.cause_data);
  message.set_read_timestamp(error.read_timestamp);
  if (error.row_ordinal) message.set_row_ordinal(*error.row_ordinal);
  if (!append_frame(output, {.type = FrameType::kError, .request_id = request_id}, &message)) {
    append_error_frame(output, request_id,
                       SqlError(error.sqlstate, "{}", make_message_size_error(message).message));
  }
}

std::unique_ptr<SqlError> parse_error_payload(std::string_view payload) {
  proto::RpcError message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return nullptr;
  auto error = std::make_unique<SqlError>(
      SqlError(static_cast<SqlState>(message.sqlstate()), "{}", message.message()));
  error->detail = message.detail();
  error->hint = message.hint();
  error->context = message.context();
  error->schema_name = message.schema_name();
  error->table_name = message.table_name();
  error->column_name = message.column_name();
  error->data_type_name = message.data_type_name();
  error->constraint_name = message.constraint_name();
  error->routine = message.routine();
  error->position = message.position();
  error->cause = static_cast<ErrorCause>(message.cause());
  error->cause_data = message.cause_data();
  error->read_timestamp = message.read_timestamp();
  if (message.has_row_ordinal()) error->row_ordinal = message.row_ordinal();
  return error;
}

SqlError make_message_size_error(const RpcMessage& message) {
  return {SqlState::kProgramLimitExceeded, "{} message of {} bytes exceeds the limit of {} bytes",
          message.GetTypeName(), message.ByteSizeLong(), kMaxRpcPayloadSize};
}

}  // namespace tessera
