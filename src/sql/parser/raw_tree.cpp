#include "sql/parser/parser.h"
// Last, because of PostgreSQL's macros.
#include "sql/parser/raw_tree.h"

#include "common/allocation_tracking.h"
#include "common/stack_depth.h"
#include "sql/parser/extension_list.h"

namespace tessera::raw_tree {

void throw_at(SqlError error, int location) {
  error.position = location + 1;
  throw error;
}

void throw_unsupported(std::string_view construct, int location) {
  throw_at(SqlError(SqlState::kFeatureNotSupported, "{} is not supported", construct), location);
}

std::string get_builtin_name(const List* qualified_name, int location) {
  const auto parts = get_cells(qualified_name);
  if (parts.size() > 2) throw_unsupported("a database-qualified name", location);
  if (parts.size() == 2 && get_string(parts[0]) != "pg_catalog" &&
      get_string(parts[0]) != "information_schema" && !is_extension_object(get_string(parts[1]))) {
    throw_unsupported(
        fmt::format("\"{}\" in schema \"{}\"", get_string(parts[1]), get_string(parts[0])),
        location);
  }
  return std::string(get_string(parts.back()));
}

std::vector<std::string> convert_names(const List* names) {
  std::vector<std::string> result;
  for (const ListCell& cell : get_cells(names)) result.emplace_back(get_string(cell));
  return result;
}

ast::TableName convert_table_name(const RangeVar& table) {
  if (table.catalogname != nullptr) throw_unsupported("a database-qualified name", table.location);
  return {.schema = copy_optional_string(table.schemaname),
          .name = table.relname,
          .position = table.location + 1,
          .is_only = !table.inh};
}

ast::TypeName Converter::convert_type_name(const TypeName& type) {
  if (type.setof) throw_unsupported("SETOF", type.location);
  if (type.pct_type) throw_unsupported("%TYPE", type.location);
  const auto parts = get_cells(type.names);
  if (parts.size() > 2) throw_unsupported("a database-qualified name", type.location);
  ast::TypeName name{.name = std::string(get_string(parts.back())),
                     .position = type.location + 1,
                     .is_array = type.arrayBounds != nullptr};
  if (const std::string_view schema = parts.size() == 2 ? get_string(parts[0]) : "";
      schema != "pg_catalog" && (name.name != "citext" || !schema.empty())) {
    name.schema = schema;
    referenced_tables_.push_back({name.schema, name.name, name.position, true});
  }
  for (const ListCell& cell : get_cells(type.typmods)) {
    const auto* constant = get_if_tagged<A_Const>(cell.ptr_value, T_A_Const);
    if (constant == nullptr || constant->isnull || nodeTag(&constant->val) != T_Integer) {
      throw_unsupported("a type modifier that is not an integer", type.location);
    }
    name.modifiers.push_back(constant->val.ival.ival);
  }
  return name;
}

Converter::DepthGuard::DepthGuard(Converter& converter, int level_count)
    : depth_(converter.depth_), level_count_(level_count) {
  if (depth_ + level_count > kMaxExpressionDepth) {
    throw SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
        .with_detail(fmt::format("Expressions and subqueries can be nested {} levels deep.",
                                 kMaxExpressionDepth));
  }
  check_stack_depth();
  check_allocations();
  depth_ += level_count;
}

}  // namespace tessera::raw_tree
