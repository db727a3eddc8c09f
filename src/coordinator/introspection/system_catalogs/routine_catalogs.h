#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

// Stored routines in the system catalogs and their functions.
namespace tessera {

inline constexpr uint32_t kSqlLanguageOid = 14;
inline constexpr uint32_t kProceduralLanguageOid = 13567;

// These add their rows of pg_aggregate and pg_proc.
void write_aggregates(const CatalogReader& catalog, SystemRows& rows);
void write_routines(const CatalogReader& catalog, SystemRows& rows);

// Returns the routines that `name` can mean. One in an earlier schema hides those with its types.
std::vector<const RelationDescriptor*> list_visible_routines(const CatalogReader& catalog,
                                                             const ast::TableName& name);
bool is_routine_visible(const CatalogReader& catalog, const RoutineObject& routine);

// These return the text of regproc or regprocedure, pg_get_function_arguments and
// pg_get_functiondef.
std::string format_routine_name(const CatalogReader& catalog, const RoutineObject& routine,
                                bool includes_types);
std::string format_routine_parameters(const CatalogReader& catalog, const RoutineObject& routine,
                                      bool includes_defaults);
std::string format_routine_definition(const CatalogReader& catalog, const RoutineObject& routine);
// Returns the text of pg_get_function_result.
std::string format_routine_result(const CatalogReader& catalog, const RelationDescriptor& function);
std::string format_parameter_default(const CatalogReader& catalog,
                                     const RelationDescriptor& routine, size_t index);

}  // namespace tessera
