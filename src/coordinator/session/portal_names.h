#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/task.h"
#include "sql/plan/plan.h"

namespace tessera {

class CatalogReader;
struct SessionContext;

// The objects that a portal names in constants and parameters, as in nextval('name') and
// 'name'::regclass. Plans are shared, so they have the names. Neither concurrent DDL nor the
// statements between two runs of a portal may change their meaning, or the rows of the system
// catalogs that it reads.
class PortalNames {
 public:
  // Counts the calls of sequence functions in `plan` whose argument is such a name.
  static size_t count_sequence_names(const StatementPlan& plan);

  // A name that cannot be resolved is left to its calls, which report the error.
  Task<> resolve_names(SessionContext& session, const StatementPlan& plan, const Row& parameters);

  // Returns the relation that the argument `text` of a sequence function has meant, or 0.
  [[nodiscard]] uint32_t find_sequence_oid(std::string_view text) const;
  // Returns null unless the call is of kAliasResolverName, and its result is known.
  [[nodiscard]] const Value* find_alias(const SessionFunction& function,
                                        std::span<const Value> arguments) const;
  // Returns null if the plan reads no system relation.
  [[nodiscard]] const std::shared_ptr<const CatalogReader>& get_catalog() const { return catalog_; }

 private:
  Task<> resolve_argument(SessionContext& session, const SessionFunction& function,
                          const Value& argument);

  // By the argument.
  std::map<std::string, uint32_t, std::less<>> sequence_oids_;
  // By the function's id and the argument.
  std::map<std::pair<uint32_t, std::string>, Value> aliases_;
  std::shared_ptr<const CatalogReader> catalog_;
};

}  // namespace tessera
