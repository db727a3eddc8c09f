#pragma once

#include <string_view>

namespace tessera {

// Whether `name`, in any letter case, is a setting of PostgreSQL 15 that has no SettingDefinition.
bool is_unsupported_setting(std::string_view name);

}  // namespace tessera
