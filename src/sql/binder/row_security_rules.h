#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

namespace tessera {

// Which policies apply to one statement, given the roles. A plan is valid only for equal rules.
struct RowSecurityRules {
  // The OIDs of the policies, by those of the view that reads a table, or 0, and of the table. A
  // table without an entry is not restricted.
  std::map<std::pair<uint32_t, uint32_t>, std::vector<uint32_t>> policy_oids;
  // The setting row_security is off, so a restricted table is an error.
  bool rejects_restrictions = false;

  bool operator==(const RowSecurityRules&) const = default;
};

}  // namespace tessera
