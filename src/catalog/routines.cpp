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
