#pragma once

#include <cstdint>
#include <sstream>
#include <string>

#include "coordinator/schema/access_control/acl.h"

namespace tessera {

// The options of a schema have one of these for each of its extensions, by name, and for each of
// its text search configurations.
struct InstalledExtension {
  uint32_t oid = 0;
  uint32_t owner_oid = kBootstrapRoleOid;
  // For a configuration: SearchMapping::get_code.
  int64_t mapping_code = 0;
};

inline constexpr std::string_view kSearchConfigurationPrefix = "text search configuration ";
inline std::string make_search_configuration_key(const std::string& name) {
  return std::string(kSearchConfigurationPrefix) + name;
}
inline bool is_search_configuration_key(const std::string& key) {
  return key.starts_with(kSearchConfigurationPrefix);
}
// Returns the kind and the name of the object that has this key.
inline std::string describe_schema_option(const std::string& key) {
  return is_search_configuration_key(key) ? key : "extension " + key;
}

inline std::string encode_extension(InstalledExtension extension) {
  return std::to_string(extension.oid) + " " + std::to_string(extension.owner_oid) +
         (extension.mapping_code == 0 ? "" : " " + std::to_string(extension.mapping_code));
}

inline InstalledExtension decode_extension(const std::string& text) {
  InstalledExtension extension;
  std::istringstream(text) >> extension.oid >> extension.owner_oid >> extension.mapping_code;
  return extension;
}

// Returns the keys of the extensions and configurations in `entry` that the role owns.
inline std::vector<std::string> list_owned_extensions(const RelationDescriptor& entry,
                                                      uint32_t role_oid) {
  std::vector<std::string> names;
  if (entry.kind != RelationKind::kSchema) return names;
  for (const auto& [name, text] : entry.options) {
    if (decode_extension(text).owner_oid == role_oid) names.push_back(name);
  }
  return names;
}

}  // namespace tessera
