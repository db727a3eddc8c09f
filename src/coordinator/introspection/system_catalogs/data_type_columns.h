#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

// The columns with which the views of information_schema describe a data type.
namespace tessera {

inline constexpr std::string_view kDataTypeColumns =
    "data_type varchar, character_maximum_length int4, character_octet_length int4, "
    "character_set_catalog name, character_set_schema name, character_set_name name, "
    "collation_catalog name, collation_schema name, collation_name name, numeric_precision int4, "
    "numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, "
    "interval_type varchar, interval_precision int4";

// These set fields of the last row.
void set_numeric_precision(DataType type, SystemRows& rows);
// Sets data_type, and udt_catalog, udt_schema and udt_name, each after `udt_prefix`.
void set_type_names(const CatalogReader& catalog, DataType type, SystemRows& rows,
                    const std::string& udt_prefix = "");
// Sets those and the rest of kDataTypeColumns.
void set_data_type(const CatalogReader& catalog, DataType type, SystemRows& rows,
                   const std::string& udt_prefix = "");

}  // namespace tessera
