#pragma once

#include <cstdint>
#include <string>

#include "coordinator/schema/access_control/acl.h"

namespace tessera {

// The options of a schema have one of these for each of its extensions, by name.
struct InstalledExtension {
  uint32_t oid = 0;
  uint32_t owner_oid = kBootstrapRoleOid;
};

inline std::string encode_extension(InstalledExtension extension) {
  return std::to_string(extension.oid) + " " + std::to_string(extension.owner_oid);
}

inline InstalledExtension decode_extension(const std::string& text) {
  size_t oid_size = 0;
  InstalledExtension extension{.oid = static_cast<uint32_t>(std::stoul(text, &oid_size))};
  extension.owner_oid = std::stoul(text.substr(oid_size));
  return extension;
}

// Returns the names of the extensions in `entry` that the role owns.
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
