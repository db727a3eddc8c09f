#pragma once

#include <set>
#include <string>

#include "sql/procedural/parser.h"

namespace tessera::procedural {

// What the syntax of a trigger function proves about its calls.
struct TriggerAnalysis {
  // It has only assignments, IF, RAISE EXCEPTION and RETURN, and its expressions name no table. The
  // other members are complete only if this is true.
  bool has_only_expressions = false;
  // Each is the name of a built-in function without side effects, but can have a stored overload.
  std::set<std::string> unqualified_function_names;
  // The fields that it assigns, of any variable.
  std::set<std::string> assigned_fields;
  // It can return a row other than NEW and OLD, or assign one of them as a whole.
  bool can_replace_row = false;
};

TriggerAnalysis analyze_trigger_function(const Routine& routine);

}  // namespace tessera::procedural
