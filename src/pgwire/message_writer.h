#pragma once

#include <boost/endian/conversion.hpp>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/sql_error.h"
#include "runtime/byte_queue.h"

namespace tessera {

// Appends one backend message to `output`. The destructor stores its length.
class MessageWriter {
 public:
  MessageWriter(ByteQueue& output, char type)
      : output_(output), length_offset_(output.get_size() + 1) {
    *output_.append_uninitialized(1 + sizeof(uint32_t)) = type;
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() {
    boost::endian::store_big_u32(as_unsigned(output_.get_data() + length_offset_),
                                 output_.get_size() - length_offset_);
  }

  MessageWriter& write_byte(char value) {
    *output_.append_uninitialized(1) = value;
    return *this;
  }
  MessageWriter& write_int16(uint16_t value) {
    boost::endian::store_big_u16(as_unsigned(output_.append_uninitialized(sizeof(value))), value);
    return *this;
  }
  MessageWriter& write_int32(uint32_t value) {
    boost::endian::store_big_u32(as_unsigned(output_.append_uninitialized(sizeof(value))), value);
    return *this;
  }
  MessageWriter& write_bytes(std::string_view bytes) {
    output_.append_bytes(bytes);
    return *this;
  }
  // Writes a null-terminated string. It ends at a null byte in `text`, whose remainder would
  // otherwise be read as further fields.
  MessageWriter& write_string(std::string_view text) {
    return write_bytes(text.substr(0, text.find('\0'))).write_byte('\0');
  }

 private:
  static uint8_t* as_unsigned(char* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

  ByteQueue& output_;
  const size_t length_offset_;
};

// Appends a message that has no payload.
inline void write_empty_message(ByteQueue& output, char type) {
  const MessageWriter writer(output, type);
}

// Appends ErrorResponse (`type` 'E') or NoticeResponse ('N').
void write_error_message(ByteQueue& output, char type, std::string_view severity,
                         const SqlError& error);

}  // namespace tessera
