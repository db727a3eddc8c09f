#include "catalog/routines.h"

#include <fmt/ranges.h>

namespace tessera {

DataType get_result_type(const RelationDescriptor& routine) {
  if (routine.get_routine().is_function()) return routine.columns.back().type;
  return list_output_fields(routine).empty() ? TypeId::kVoid : TypeId::kRecord;
}

std::vector<RecordField> list_output_fields(const RelationDescriptor& routine) {
  std::vector<RecordField> fields;
  for (size_t index = 0; index < get_parameters(routine).size(); ++index) {
    if (!routine.get_routine().is_output(index)) continue;
    const ColumnDescriptor& parameter = routine.columns[index];
    fields.push_back({parameter.name, parameter.type});
    if (parameter.name.empty()) fields.back().name = fmt::format("column{}", fields.size());
  }
  return fields;
}

RelationDescriptor replace_links(RelationDescriptor routine, std::optional<RoutineLinks> links) {
  std::get<RoutineDefinition>(routine.definition).links = std::move(links);
  return routine;
}

RelationDescriptor copy_executable_part(const RelationDescriptor& routine) {
  RelationDescriptor copy{.version = 1,
                          .name = routine.name,
                          .schema = routine.schema,
                          .oid = routine.oid,
                          .kind = routine.kind};
  copy.name_qualifier = routine.name_qualifier;
  copy.columns = routine.columns;
  copy.references = routine.references;
  RoutineDefinition definition = routine.get_routine();
  const RoutineDefinition defaults;
  definition.cost = defaults.cost;
  definition.row_estimate = defaults.row_estimate;
  definition.parallel_safety = defaults.parallel_safety;
  copy.definition = std::move(definition);
  return copy;
}

std::vector<uint32_t> list_callee_oids(const std::string& encoded_routine) {
  if (encoded_routine.empty()) return {};
  const RelationDescriptor routine = decode_relation_descriptor(encoded_routine);
  const std::optional<RoutineLinks>& links = routine.get_routine().links;
  return links ? links->callee_oids : std::vector<uint32_t>();
}

std::vector<TypeId> list_parameter_types(const RelationDescriptor& routine, bool includes_out) {
  std::vector<TypeId> types;
  for (size_t index = 0; index < get_parameters(routine).size(); ++index) {
    if (includes_out || routine.get_routine().is_input(index))
      types.push_back(routine.columns[index].type.get_declared_type());
  }
  return types;
}

std::string make_routine_qualifier(std::span<const TypeId> types) {
  std::vector<uint32_t> oids(types.size());
  std::ranges::transform(types, oids.begin(), get_type_oid);
  return fmt::format("({})", fmt::join(oids, ","));
}

std::string format_routine_signature(std::string_view name, std::span<const TypeId> types,
                                     std::string_view separator) {
  std::vector<std::string> names(types.size());
  std::ranges::transform(types, names.begin(), format_type_name);
  return fmt::format("{}({})", name, fmt::join(names, separator));
}

std::string format_routine_signature(const RelationDescriptor& routine) {
  return format_routine_signature(routine.name,
                                  list_parameter_types(routine, /*includes_out=*/false), ",");
}

}  // namespace tessera
