#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "types/defined_types.h"

// The signatures of the entries of RelationKind::kRoutine.
namespace tessera {

inline constexpr float kDefaultRoutineRowEstimate = 1000;

// Returns the name and the value of an element of RoutineDefinition::settings.
inline std::pair<std::string_view, std::string_view> split_routine_setting(std::string_view text) {
  const size_t separator = text.find('=');
  return {text.substr(0, separator), text.substr(separator + 1)};
}

// Returns the type of each argument for a VARIADIC parameter of `type`.
inline TypeId get_variadic_element_type(TypeId type) {
  if (type == TypeId::kAnyArray) return TypeId::kAnyElement;
  return type == TypeId::kAnyCompatibleArray ? TypeId::kAnyCompatible : get_element_type(type);
}

inline std::span<const ColumnDescriptor> get_parameters(const RelationDescriptor& routine) {
  return std::span(routine.columns).first(routine.get_routine().get_parameter_count());
}
inline const ColumnDescriptor& get_state_column(const RelationDescriptor& aggregate) {
  return aggregate.columns[aggregate.columns.size() - 2];
}
// Returns pg_proc.prorettype, which can be a pseudo-type such as kRecord or kTrigger.
DataType get_result_type(const RelationDescriptor& routine);
// Returns the output parameters. One without a name is called columnN.
std::vector<RecordField> list_output_fields(const RelationDescriptor& routine);
// Returns "function" or "procedure".
inline std::string_view get_routine_kind_name(const RelationDescriptor& routine) {
  return routine.get_routine().is_function() ? "function" : "procedure";
}

// Returns `routine` with `links`, which can be empty.
RelationDescriptor replace_links(RelationDescriptor routine, std::optional<RoutineLinks> links);
// Returns what a call of `routine` depends on: it is the same after GRANT, COMMENT or a replacement
// by the same definition.
RelationDescriptor copy_executable_part(const RelationDescriptor& routine);
// Returns RoutineLinks::callee_oids for an ObjectReference::encoded_routine, which can be empty.
std::vector<uint32_t> list_callee_oids(const std::string& encoded_routine);

// Returns the declared types of the parameters. Those without OUT identify an overload.
std::vector<TypeId> list_parameter_types(const RelationDescriptor& routine, bool includes_out);
// Returns the OIDs of `types`, as RelationDescriptor::name_qualifier has them.
std::string make_routine_qualifier(std::span<const TypeId> types);
// Both return name(type,type) for a message.
std::string format_routine_signature(std::string_view name, std::span<const TypeId> types,
                                     std::string_view separator);
std::string format_routine_signature(const RelationDescriptor& routine);

}  // namespace tessera
