#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "runtime/task.h"
#include "sql/plan/plan.h"

namespace tessera {

struct SessionContext;

// The objects that a portal names in constants and parameters, as in nextval('name') and
// 'name'::regclass. A plan resolves such a name in each call, but the statements between two runs
// of a portal must not change its meaning.
class PortalNames {
 public:
  // A name that cannot be resolved is left to its calls, which report the error.
  Task<> resolve_names(SessionContext& session, const StatementPlan& plan, const Row& parameters);
  // Follows the sequences that have been renamed or dropped since the last call.
  Task<> refresh_sequences(SessionContext& session);

  // Returns the qualified name of the sequence that `text` has meant, or null if that is unknown.
  // Throws 42P01 if the sequence has been dropped.
  [[nodiscard]] const std::string* find_sequence_name(std::string_view text) const;
  // Returns null unless the call is of kAliasResolverName, and its result is known.
  [[nodiscard]] const Value* find_alias(const SessionFunction& function,
                                        std::span<const Value> arguments) const;

 private:
  struct Sequence {
    // Null once it has been dropped.
    std::shared_ptr<const RelationDescriptor> relation;
    std::string qualified_name;
  };

  Task<> resolve_argument(SessionContext& session, const SessionFunction& function,
                          const Value& argument);

  // By the argument.
  std::map<std::string, Sequence, std::less<>> sequences_;
  // By the function's id and the argument.
  std::map<std::pair<uint32_t, std::string>, Value> aliases_;
};

}  // namespace tessera
