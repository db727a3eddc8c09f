#pragma once

#include "sql/binder/binding_context.h"
#include "sql/binder/bound_form.h"

// An inlined call cannot test EXECUTE, so these functions add a RelationUse for each function that
// a stored expression calls, also through the checks of a domain.
namespace tessera {

void record_function_use(const BindingContext& context, uint32_t function_oid);
// For one stored expression of `owner`.
void record_site_calls(const BindingContext& context, const RelationDescriptor& owner,
                       const ExpressionSite& site);
// For the checks of `domain` and of its base domains. It can be any type.
void record_domain_calls(const BindingContext& context, TypeId domain);
// Sets RelationUse::is_unread for the calls that the planner has removed. Only the plan must remain
// of the statement's expressions.
void mark_removed_calls(const BindingContext& context);
// For the default or the generation expression of `column`, and for its domain.
void record_default_calls(const BindingContext& context, const RelationDescriptor& owner,
                          const ColumnDescriptor& column);
// For the checks and the indexes of `table`.
void record_constraint_calls(const BindingContext& context, const RelationDescriptor& table);

// For binding an expression that is cached or stored. Each statement that uses it records its
// calls.
inline BindingContext copy_without_relation_uses(BindingContext context) {
  context.relation_uses = nullptr;
  return context;
}

}  // namespace tessera
