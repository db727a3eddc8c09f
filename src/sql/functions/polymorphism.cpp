#include "sql/functions/polymorphism.h"

#include "common/sql_error.h"
#include "sql/functions/casts.h"
#include "sql/functions/resolution.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

using enum TypeId;

// Two versions of an enum are the same type, and so are records that differ only in field names.
bool unify_exactly(TypeId type, TypeId& actual_type) {
  if (actual_type == kUnknown) actual_type = type;
  if (type == actual_type) return true;
  actual_type = remove_field_domains(actual_type);
  return is_defined_type(type) && is_defined_type(actual_type) &&
         find_cast(type, actual_type, CastContext::kImplicit);
}

bool unify_with_casts(TypeId type, TypeId& actual_type) {
  const DataType types[] = {actual_type, type};
  const std::optional<DataType> common_type = find_common_type(types);
  if (common_type) actual_type = common_type->id;
  return common_type.has_value();
}

TypeId remove_type_name(TypeId record_type) {
  if (!is_composite_type(record_type)) return record_type;
  const std::span<const RecordField> fields = get_record_fields(record_type);
  return remove_field_domains(intern_record_type({fields.begin(), fields.end()}));
}

// Records of different types are compared without the modifiers and constraints of either.
bool unify_records(TypeId type, TypeId& actual_type) {
  if (actual_type != kUnknown && get_type_oid(type) != get_type_oid(actual_type)) {
    type = remove_type_name(type);
    actual_type = remove_type_name(actual_type);
  }
  return unify_with_casts(type, actual_type);
}

TypeId require_known_type(TypeId type) {
  if (type != kUnknown) return type;
  throw SqlError(SqlState::kDatatypeMismatch,
                 "could not determine polymorphic type because input has type unknown");
}

}  // namespace

bool is_polymorphic_type(TypeId id) {
  return id == kAnyArray || id == kAnyElement || id == kAnyNonArray || id == kAnyEnum ||
         id == kAnyCompatible || id == kAnyCompatibleArray || id == kRecord;
}

bool PolymorphicTypes::add_argument(TypeId argument, TypeId parameter) {
  if (argument == kUnknown) return true;
  switch (parameter) {
    case kAnyArray:
      return is_array_type(argument) && unify_exactly(argument, array_) &&
             unify_exactly(get_element_type(argument), element_);
    case kAnyNonArray:
      return !is_array_type(argument) && unify_exactly(argument, element_);
    case kAnyEnum:
      return is_enum_type(argument) && unify_exactly(argument, element_);
    case kAnyCompatible:
      return unify_with_casts(argument, compatible_);
    case kAnyCompatibleArray:
      return is_array_type(argument) && unify_with_casts(get_element_type(argument), compatible_);
    case kRecord:
      return is_record_type(argument) && unify_records(argument, record_);
    default:
      return unify_exactly(argument, element_);
  }
}

TypeId PolymorphicTypes::resolve_type(TypeId declared_type) const {
  const TypeId compatible_type = compatible_ == kUnknown ? kText : compatible_;
  switch (declared_type) {
    case kAnyArray:
      return array_ != kUnknown ? array_ : get_array_type(require_known_type(element_));
    case kAnyElement:
    case kAnyNonArray:
    case kAnyEnum:
      return require_known_type(element_);
    case kAnyCompatible:
      return compatible_type;
    case kAnyCompatibleArray:
      return get_array_type(compatible_type);
    case kRecord:
      return require_known_type(record_);
    default:
      return declared_type;
  }
}

}  // namespace tessera
