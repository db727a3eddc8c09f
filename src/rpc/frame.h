#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "rpc/rpc_node.h"
#include "runtime/byte_queue.h"

namespace tessera {

// Nodes of different values cannot communicate, so a change needs a ClusterVersion instead.
// Releases 0.8 and earlier have lower values.
inline constexpr uint32_t kRpcProtocolVersion = 4;
inline constexpr size_t kMaxRpcPayloadSize = size_t{256} << 20;
// The limit before the handshake has succeeded.
inline constexpr size_t kMaxHandshakePayloadSize = 4096;

// The connecting side sends kHandshake and waits for kAccept or kError. A request is therefore
// certainly undelivered if its connection fails before kAccept.
enum class FrameType : uint8_t {
  kHandshake = 1,
  kAccept = 2,
  kRequest = 3,
  kResponse = 4,
  kError = 5,
  kKeepalive = 6,
  // Replaces an oversized message that has no response. The receiver closes the connection, because
  // a connection never skips a message.
  kAbort = 7,
  // The frames of a SharedLink, which starts with kBatchStart. The payloads of a channel's
  // kChannelData frames form a stream of the frames above. `request_id` identifies the channel.
  kBatchStart = 8,
  kChannelOpen = 9,
  kChannelData = 10,
  kChannelClose = 11,
};

// On the wire: type (1 byte), payload size (4), method_id (4), request_id (8), payload. Integers
// are little-endian.
struct FrameHeader {
  FrameType type = FrameType::kKeepalive;
  MethodId method_id = 0;
  uint64_t request_id = 0;
};

struct Frame {
  FrameHeader header;
  std::string_view payload;
};

// The contents of a kBatchStart frame. The clocks are in microseconds.
struct BatchClocks {
  uint32_t sender_clock = 0;
  // The receiver's last `sender_clock` plus the time since it arrived, so that the receiver can
  // measure the round trip without the time for which this batch was held.
  std::optional<uint32_t> echoed_clock;
  // Network::get_utilization_percent of the sender.
  uint8_t utilization_percent = 0;
};
FrameHeader encode_batch_clocks(const BatchClocks& clocks);
BatchClocks decode_batch_clocks(const FrameHeader& header);

enum class FrameParseStatus : uint8_t { kComplete, kIncomplete, kMalformed };

// If `input` starts with a complete frame, stores it in `frame` and removes it from `input`.
FrameParseStatus parse_frame(std::string_view& input, size_t max_payload_size, Frame& frame);

// Serializes `payload`, which can be null, directly into `output`. Returns false, without
// appending, if it exceeds kMaxRpcPayloadSize.
bool append_frame(ByteQueue& output, const FrameHeader& header, const RpcMessage* payload);

void append_raw_frame(ByteQueue& output, const FrameHeader& header, std::string_view payload);

// Appends a kError frame.
void append_error_frame(ByteQueue& output, uint64_t request_id, const SqlError& error);
// Returns null if `payload` is malformed.
std::unique_ptr<SqlError> parse_error_payload(std::string_view payload);
// Returns the error for a message that append_frame has refused.
SqlError make_message_size_error(const RpcMessage& message);

}  // namespace tessera
