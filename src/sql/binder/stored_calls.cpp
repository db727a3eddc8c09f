#include "sql/binder/stored_calls.h"

#include <absl/container/flat_hash_set.h>

#include "common/stack_depth.h"
#include "sql/binder/relation_uses.h"
#include "sql/plan/stored_text.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

class CallRecorder {
 public:
  explicit CallRecorder(const BindingContext& context) : context_(context) {}

  // `named_types` includes those that `text` names.
  void add_text(std::string_view text, std::span<const TypeId> named_types) {
    for (const Placeholder& placeholder : list_placeholders(text)) {
      if (placeholder.kind == Placeholder::Kind::kFunction)
        record_function_use(context_, placeholder.id);
      if (placeholder.kind != Placeholder::Kind::kType) continue;
      for (const TypeId type : named_types) {
        if (get_type_oid(type) == placeholder.id) add_type(type);
      }
    }
  }

  void add_type(TypeId type) {
    if (!is_defined_type(type) || !visited_types_.insert(type).second) return;
    check_stack_depth();
    if (is_array_type(type)) return add_type(get_element_type(type));
    if (is_composite_type(type)) {
      for (const RecordField& field : get_record_fields(type))
        add_type(field.type.get_declared_type());
    }
    if (!is_domain_type(type)) return;
    const DomainDefinition& domain = get_domain_definition(type);
    for (const DomainCheck& check : domain.checks)
      add_text(check.expression, domain.expression_types);
    add_type(domain.base_type.domain);
  }

 private:
  const BindingContext& context_;
  absl::flat_hash_set<TypeId> visited_types_;
};

// Whether a function that `text` names can call others through its signature: in the check of a
// domain, or in the default of a parameter.
bool has_signature_calls(const RelationDescriptor& owner, std::string_view text) {
  return std::ranges::any_of(owner.references, [&](const ObjectReference& reference) {
    if (reference.encoded_routine.empty() || !mentions_object(text, reference.oid)) return false;
    const RelationDescriptor routine = decode_relation_descriptor(reference.encoded_routine);
    return !routine.references.empty() || !list_used_types(routine).empty();
  });
}

}  // namespace

void record_function_use(const BindingContext& context, uint32_t function_oid) {
  if (context.relation_uses == nullptr) return;
  context.relation_uses->push_back({.privileges = kExecutePrivilege, .function_oid = function_oid});
}

void record_site_calls(const BindingContext& context, const RelationDescriptor& owner,
                       const ExpressionSite& site) {
  if (context.relation_uses == nullptr || owner.references.empty() || site.text.empty()) return;
  std::vector<TypeId> named_types;
  for (const ObjectReference& reference : owner.references) {
    if (reference.named_type != TypeId::kNone) named_types.push_back(reference.named_type);
  }
  CallRecorder(context).add_text(site.text, named_types);
  // The default of a routine's parameter is bound for each call, with the caller's context.
  if (owner.kind != RelationKind::kRoutine && has_signature_calls(owner, site.text))
    record_bound_calls(context, owner, site);
}

void record_domain_calls(const BindingContext& context, TypeId domain) {
  if (context.relation_uses != nullptr) CallRecorder(context).add_type(domain);
}

void mark_removed_calls(const BindingContext& context) {
  if (context.relation_uses == nullptr) return;
  for (RelationUse& use : *context.relation_uses)
    use.is_unread |= use.call_leaf && use.call_leaf->expired();
}

void record_default_calls(const BindingContext& context, const RelationDescriptor& owner,
                          const ColumnDescriptor& column) {
  record_site_calls(context, owner,
                    {ExpressionSite::Kind::kColumnValue, column.default_expression, &column});
  if (context.relation_uses == nullptr) return;
  CallRecorder recorder(context);
  recorder.add_type(column.type.domain);
  if (!column.default_expression.empty() || !is_domain_type(column.type.domain)) return;
  const DomainDefinition& domain = get_domain_definition(column.type.domain);
  recorder.add_text(domain.default_expression, domain.expression_types);
}

void record_constraint_calls(const BindingContext& context, const RelationDescriptor& table) {
  for (const CheckConstraint& check : table.check_constraints)
    record_site_calls(context, table, {ExpressionSite::Kind::kCheck, check.expression});
  for (const IndexDescriptor& index : table.indexes) {
    record_site_calls(context, table, {ExpressionSite::Kind::kIndexPredicate, index.predicate});
    for (const IndexKey& key : index.keys)
      record_site_calls(context, table, {ExpressionSite::Kind::kIndexKey, key.expression});
  }
}

}  // namespace tessera
