#include "coordinator/introspection/system_catalogs/data_type_columns.h"

#include <absl/strings/ascii.h>

#include "sql/binder/collation.h"
#include "types/typmod.h"

namespace tessera {

void set_numeric_precision(DataType type, SystemRows& rows) {
  if (is_integer_type(type.id)) {
    rows.set_fields({{"numeric_precision", get_type_info(type.id).length * 8},
                     {"numeric_precision_radix", 2},
                     {"numeric_scale", 0}});
  } else if (type.id == TypeId::kFloat4 || type.id == TypeId::kFloat8) {
    rows.set_fields({{"numeric_precision", type.id == TypeId::kFloat4 ? 24 : 53},
                     {"numeric_precision_radix", 2}});
  } else if (type.id == TypeId::kNumeric) {
    rows.set_fields({{"numeric_precision_radix", 10}});
    if (type.typmod == kNoTypmod) return;
    rows.set_fields({{"numeric_precision", get_typmod_precision(type.typmod)},
                     {"numeric_scale", get_typmod_scale(type.typmod)}});
  }
}

void set_type_names(const CatalogReader& catalog, DataType type, SystemRows& rows,
                    const std::string& udt_prefix) {
  type.id = type.get_declared_type();
  const TypeInfo& info = get_type_info(type.id);
  const TypeObject* object = find_object(catalog.get_objects().types, info.oid);
  rows.set_fields(
      {{"data_type", is_array_type(type.id)                                   ? "ARRAY"
                     : is_defined_type(type.id) || type.id == TypeId::kCitext ? "USER-DEFINED"
                                                                              : info.display_name},
       {udt_prefix + "udt_catalog", catalog.get_database_name()},
       {udt_prefix + "udt_schema", object == nullptr ? kSystemSchemaName : object->schema->name},
       {udt_prefix + "udt_name", object == nullptr ? info.name : object->name}});
}

void set_data_type(const CatalogReader& catalog, DataType type, SystemRows& rows,
                   const std::string& udt_prefix) {
  constexpr int kMaxCharacterSize = 4;
  constexpr int kMaxTextSize = 1 << 30;
  type.id = type.get_declared_type();
  const TypeInfo& info = get_type_info(type.id);
  const bool has_typmod = type.typmod != kNoTypmod;
  set_type_names(catalog, type, rows, udt_prefix);
  if (make_implicit(type.collation) != Collation::kDefault) {
    rows.set_fields({{"collation_catalog", catalog.get_database_name()},
                     {"collation_schema", kSystemSchemaName},
                     {"collation_name", get_collation_name(type.collation)}});
  }
  set_numeric_precision(type, rows);
  if (info.category == TypeCategory::kString && has_typmod) {
    const int length = type.typmod - kTypmodOffset;
    rows.set_fields({{"character_maximum_length", length},
                     {"character_octet_length", length * kMaxCharacterSize}});
  } else if (info.category == TypeCategory::kString && type.id != TypeId::kName) {
    rows.set_fields({{"character_octet_length", kMaxTextSize}});
  } else if (info.category == TypeCategory::kDatetime) {
    const int default_precision = type.id == TypeId::kDate ? 0 : kMaxSecondsPrecision;
    rows.set_fields({{"datetime_precision", has_typmod ? type.typmod : default_precision}});
  } else if (type.id == TypeId::kInterval) {
    const int precision = has_typmod ? get_interval_precision(type.typmod) : kMaxSecondsPrecision;
    rows.set_fields({{"datetime_precision", std::min(precision, kMaxSecondsPrecision)}});
    // The fields follow the first word, as in "interval day to second(3)".
    const std::string name = format_type_name(type);
    if (const size_t offset = name.find(' '); offset != std::string::npos)
      rows.set_fields({{"interval_type", absl::AsciiStrToUpper(name.substr(offset + 1))}});
  }
}

}  // namespace tessera
