#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace tessera {

// Everything apart from the catalog that determines how a session resolves names.
struct NameScope {
  uint32_t database_oid = 0;
  uint64_t temporary_schema_id = 0;
  std::vector<std::string> search_path;
  // The role's privileges select the schemas, and its name replaces "$user".
  uint32_t role_oid = 0;
  std::string role_name;

  auto operator<=>(const NameScope&) const = default;
};

// Assigns the ids by which one event loop's caches compare scopes.
class NameScopeRegistry {
 public:
  // Never returns 0, or the same id for different scopes.
  uint64_t intern_scope(const NameScope& scope) {
    if (ids_.size() == kMaxScopeCount) ids_.clear();
    return ids_.try_emplace(scope, ++last_id_).first->second;
  }

 private:
  static constexpr size_t kMaxScopeCount = 4096;

  std::map<NameScope, uint64_t> ids_;
  uint64_t last_id_ = 0;
};

}  // namespace tessera
