#include "sql/binder/domains.h"

#include "sql/binder/collation.h"
#include "sql/binder/stored_expressions.h"
#include "sql/plan/stored_text.h"

namespace tessera {

RelationDescriptor make_domain_table(const DomainDefinition& domain) {
  RelationDescriptor table;
  table.kind = RelationKind::kType;
  table.name = "value";
  // As in PostgreSQL, VALUE has the collation of the base type, not the domain's own COLLATE.
  DataType type = domain.base_type;
  type.collation = apply_type_collation(resolve_domain(type.get_declared_type())).collation;
  table.columns = {
      {.name = "value", .type = type, .default_expression = domain.default_expression}};
  for (const DomainCheck& check : domain.checks)
    table.check_constraints.push_back({check.name, check.expression});
  for (const TypeId type : domain.expression_types) add_named_type_reference(type, table);
  for (const auto& [oid, encoded_routine] : domain.functions)
    table.references.push_back({.oid = oid, .encoded_routine = encoded_routine});
  // An inherited default calls the functions of a base domain. Release 0.4 stored no copies of
  // them.
  for (TypeId base = domain.base_type.domain; is_domain_type(base);
       base = get_domain_definition(base).base_type.domain) {
    for (const auto& [oid, encoded_routine] : get_domain_definition(base).functions) {
      if (mentions_object(domain.default_expression, oid) &&
          std::ranges::count(table.references, oid, &ObjectReference::oid) == 0)
        table.references.push_back({.oid = oid, .encoded_routine = encoded_routine});
    }
  }
  return table;
}

ExpressionPtr bind_inherited_default(const BindingContext& context,
                                     const ColumnDescriptor& column) {
  const DomainDefinition& domain = get_domain_definition(column.type.domain);
  const std::string& text = domain.default_expression;
  const RelationDescriptor table = copy_binding_inputs(make_domain_table(domain), text);
  StatementState state(context);
  state.stored_table = &table;
  return bind_default(state, column,
                      text.empty() ? ast::Expression() : parse_stored_expression(table, text));
}

}  // namespace tessera
