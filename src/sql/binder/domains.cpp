#include "sql/binder/domains.h"

#include "sql/binder/collation.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/stored_expressions.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

void record_domain_calls(const BindingContext& context, TypeId domain, bool is_default) {
  const DomainDefinition& definition = get_domain_definition(domain);
  if (context.relation_uses == nullptr || definition.functions.empty()) return;
  const auto table = std::make_shared<const RelationDescriptor>(make_domain_table(definition));
  context.relation_uses->push_back(
      {.relation = table.get(),
       .privileges = kExecutePrivilege,
       .column_reads = std::make_shared<std::deque<bool>>(1, is_default),
       .domain_table = table});
}

}  // namespace

RelationDescriptor make_domain_table(const DomainDefinition& domain) {
  RelationDescriptor table;
  table.kind = RelationKind::kType;
  table.name = "value";
  // As in PostgreSQL, the COLLATE clause of a domain does not apply to its own constraints.
  DataType type = domain.base_type;
  type.collation =
      (is_domain_type(type.domain) ? resolve_domain(type.domain) : apply_type_collation(type.id))
          .collation;
  table.columns = {
      {.name = "value", .type = type, .default_expression = domain.default_expression}};
  for (const DomainCheck& check : domain.checks)
    table.check_constraints.push_back({check.name, check.expression});
  for (const TypeId type : domain.expression_types) add_named_type_reference(type, table);
  for (const auto& [oid, encoded_routine] : domain.functions)
    table.references.push_back({.oid = oid, .encoded_routine = encoded_routine});
  return table;
}

ExpressionPtr bind_inherited_default(const BindingContext& context,
                                     const ColumnDescriptor& column) {
  const RelationDescriptor table = make_domain_table(get_domain_definition(column.type.domain));
  const std::string& text = table.columns[0].default_expression;
  StatementState state(context);
  state.stored_table = &table;
  return bind_default(state, column,
                      text.empty() ? ast::Expression() : parse_stored_expression(table, text));
}

void record_domain_checks(const BindingContext& context, TypeId domain) {
  while (is_defined_type(domain)) {
    if (is_array_type(domain)) domain = get_element_type(domain);
    if (!is_domain_type(domain)) return;
    record_domain_calls(context, domain, /*is_default=*/false);
    domain = get_domain_definition(domain).base_type.domain;
  }
}

void record_domain_default(const BindingContext& context, const ColumnDescriptor& column) {
  if (column.default_expression.empty() && is_domain_type(column.type.domain))
    record_domain_calls(context, column.type.domain, /*is_default=*/true);
  record_domain_checks(context, column.type.domain);
}

}  // namespace tessera
