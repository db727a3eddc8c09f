#include <cstddef>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "common/check.h"
#include "replication/log/log_format.h"
#include "replication/log/shard_append.h"

// Parses the input as appends, as a segment, and as the body of a frame with valid checksums.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint64_t kSalt = 1;
  const std::string input(reinterpret_cast<const char*>(data), size);
  if (const auto appends = tessera::parse_appends(input)) {
    std::string encoded;
    for (const tessera::ShardAppend& append : *appends) tessera::encode_append(append, encoded);
    TESSERA_CHECK(tessera::parse_appends(encoded) == appends, "the appends did not round-trip");
  }
  tessera::FrameBuffer segment;
  tessera::encode_frame(kSalt, /*sequence=*/1, /*timestamp_ceiling=*/2, {&input, 1}, segment);
  const std::vector<tessera::LogFrame> frames = tessera::parse_segment(kSalt, segment);
  TESSERA_CHECK(frames.size() == 1 && frames[0].body == input, "the frame did not round-trip");
  try {
    tessera::parse_segment(kSalt, input);
    tessera::parse_segment(kSalt, segment.substr(0, size).append(input));
    tessera::split_records(
        input, [](tessera::ShardId, std::string_view record) { tessera::parse_record(record); });
  } catch (const std::runtime_error&) {
    // Invalid input must be rejected with this exception and no other.
  }
  return 0;
}
