#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "sql/parser/ast.h"

namespace tessera {

// Parses `text`, a statement of the view or routine `owner` that has been printed with the current
// names of its relations and columns. It keeps the owner's functions.
ast::Statement parse_printed_query(const RelationDescriptor& owner, const std::string& text);

// Returns such a `text` in a form that has the same meaning in PostgreSQL with the session's
// search path. There, the types, functions and operators of an extension are in its schema.
std::string format_portable_query(const CatalogReader& catalog, const BindingContext& context,
                                  const RelationDescriptor& owner, const std::string& text);

}  // namespace tessera
