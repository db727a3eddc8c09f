#pragma once

#include <optional>
#include <string_view>

namespace tessera {

// Returns the text of a file of console/assets, which the build embeds.
std::optional<std::string_view> find_console_asset(std::string_view file_name);

}  // namespace tessera
