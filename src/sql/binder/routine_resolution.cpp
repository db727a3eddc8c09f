#include "sql/binder/routine_resolution.h"

#include <fmt/ranges.h>

#include "sql/functions/resolution.h"

namespace tessera {
namespace {

// Returns RoutineMatch::parameter_indexes, or nothing if the count or the names do not fit.
std::optional<std::vector<size_t>> match_call_arguments(const ast::CallStatement& call,
                                                        const RelationDescriptor& routine) {
  const size_t parameter_count = routine.columns.size();
  std::vector<size_t> indexes;
  for (const ast::Expression& argument : call.arguments) {
    const size_t index = argument.kind == ast::ExpressionKind::kNamedArgument
                             ? routine.find_column(argument.text).value_or(parameter_count)
                             : indexes.size();
    if (index >= parameter_count || std::ranges::count(indexes, index) > 0) return std::nullopt;
    indexes.push_back(index);
  }
  for (size_t index = 0; index < parameter_count; ++index) {
    if (!routine.get_routine().has_default(index) && std::ranges::count(indexes, index) == 0)
      return std::nullopt;
  }
  return indexes;
}

SqlError make_procedure_error(const ast::CallStatement& call, std::span<const DataType> types,
                              bool is_ambiguous) {
  std::vector<std::string> arguments;
  for (const ast::Expression& argument : call.arguments) {
    const bool is_named = argument.kind == ast::ExpressionKind::kNamedArgument;
    arguments.push_back((is_named ? argument.text + " => " : "") +
                        format_type_name(types[arguments.size()].get_declared_type()));
  }
  const ast::TableName& name = call.procedure;
  SqlError error(is_ambiguous ? SqlState::kAmbiguousFunction : SqlState::kUndefinedFunction,
                 "procedure {}{}{}({}) {}", name.schema, name.schema.empty() ? "" : ".", name.name,
                 fmt::join(arguments, ", "), is_ambiguous ? "is not unique" : "does not exist");
  error.hint = is_ambiguous ? "Could not choose a best candidate procedure."
                            : "No procedure matches the given name and argument types.";
  error.hint += " You might need to add explicit type casts.";
  error.position = name.position;
  return error;
}

}  // namespace

RoutineMatch resolve_procedure(
    const ast::CallStatement& call, std::span<const DataType> argument_types,
    std::span<const std::shared_ptr<const RelationDescriptor>> candidates) {
  // These three are parallel, and the types are in the order of the arguments.
  std::vector<RoutineMatch> matches;
  std::vector<std::vector<TypeId>> declared_signatures;
  std::vector<std::vector<TypeId>> base_signatures;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const RelationDescriptor& routine = *candidates[index];
    std::optional<std::vector<size_t>> parameter_indexes = match_call_arguments(call, routine);
    if (!parameter_indexes) continue;
    std::vector<TypeId> declared_types;
    std::vector<TypeId> base_types;
    for (const size_t parameter_index : *parameter_indexes) {
      declared_types.push_back(routine.columns[parameter_index].type.get_declared_type());
      base_types.push_back(routine.columns[parameter_index].type.id);
    }
    // A routine of an earlier schema hides those with the same types.
    const size_t equal_index =
        std::ranges::find(declared_signatures, declared_types) - declared_signatures.begin();
    if (equal_index < matches.size() &&
        candidates[matches[equal_index].candidate_index]->schema != routine.schema)
      continue;
    matches.push_back({index, std::move(*parameter_indexes)});
    declared_signatures.push_back(std::move(declared_types));
    base_signatures.push_back(std::move(base_types));
  }
  std::vector<TypeId> types(argument_types.size());
  std::ranges::transform(argument_types, types.begin(), &DataType::get_declared_type);
  size_t index = std::ranges::find(declared_signatures, types) - declared_signatures.begin();
  const bool is_exact = index < matches.size();
  if (!is_exact) {
    std::ranges::transform(argument_types, types.begin(), &DataType::id);
    try {
      index = select_overload(/*name=*/"CALL", base_signatures, types);
    } catch (const SqlError& error) {
      throw make_procedure_error(call, argument_types,
                                 error.sqlstate == SqlState::kAmbiguousFunction);
    }
  }
  const auto& signatures = is_exact ? declared_signatures : base_signatures;
  if (std::ranges::count(signatures, signatures[index]) > 1)
    throw make_procedure_error(call, argument_types, /*is_ambiguous=*/true);
  return std::move(matches[index]);
}

}  // namespace tessera
