#pragma once

#include <string>
#include <string_view>

#include "types/data_type.h"

namespace tessera {

// `type_id` is kFloat4 or kFloat8.
double parse_float_text(std::string_view text, TypeId type_id);
void append_float_text(double number, TypeId type_id, int extra_float_digits, std::string& output);

}  // namespace tessera
