#pragma once

#include <string>
#include <string_view>

// Unicode's simple case mappings, as in the C.UTF-8 locale. The input is valid UTF-8.
namespace tessera {

std::string convert_to_lowercase(std::string_view text);
std::string convert_to_uppercase(std::string_view text);
// Uppercase for the first character of each run of letters and digits, otherwise lowercase.
std::string convert_to_title_case(std::string_view text);

// Removes the first character of `text`, which is not empty, and returns its code point.
int32_t consume_code_point(std::string_view& text);
void append_code_point(int32_t code_point, std::string& output);

}  // namespace tessera
