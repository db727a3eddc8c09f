#pragma once

#include <string>
#include <string_view>

// The text encodings of bytea and uuid. Decoders throw SqlError for invalid input.
namespace tessera {

void append_hex(std::string_view bytes, std::string& output);
// Allows whitespace between pairs of digits.
std::string decode_hex(std::string_view text);
// Decodes bytea's escape format: \\ and \ooo.
std::string decode_escapes(std::string_view text);

std::string parse_uuid_text(std::string_view text);
void append_uuid_text(std::string_view bytes, std::string& output);

}  // namespace tessera
