#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/relation_descriptor.h"

// The signatures of the entries of RelationKind::kRoutine.
namespace tessera {

// Returns the declared types of the parameters. Those without OUT identify an overload.
std::vector<TypeId> list_parameter_types(const RelationDescriptor& routine, bool includes_out);
// Returns the OIDs of `types`, as RelationDescriptor::name_qualifier has them.
std::string make_routine_qualifier(std::span<const TypeId> types);
// Both return name(type,type) for a message.
std::string format_routine_signature(std::string_view name, std::span<const TypeId> types,
                                     std::string_view separator);
std::string format_routine_signature(const RelationDescriptor& routine);

}  // namespace tessera
