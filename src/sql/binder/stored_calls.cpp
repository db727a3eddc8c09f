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

}  // namespace

void record_function_use(const BindingContext& context, uint32_t function_oid) {
  if (context.relation_uses == nullptr) return;
  context.relation_uses->push_back({.privileges = kExecutePrivilege, .function_oid = function_oid});
}

void record_text_calls(const BindingContext& context, const RelationDescriptor& owner,
                       std::string_view text) {
  if (context.relation_uses == nullptr || owner.references.empty() || text.empty()) return;
  std::vector<TypeId> named_types;
  for (const ObjectReference& reference : owner.references) {
    if (reference.named_type != TypeId::kNone) named_types.push_back(reference.named_type);
  }
  CallRecorder(context).add_text(text, named_types);
}

void record_domain_calls(const BindingContext& context, TypeId domain) {
  if (context.relation_uses != nullptr) CallRecorder(context).add_type(domain);
}

void record_default_calls(const BindingContext& context, const RelationDescriptor& owner,
                          const ColumnDescriptor& column) {
  record_text_calls(context, owner, column.default_expression);
  if (context.relation_uses == nullptr) return;
  CallRecorder recorder(context);
  recorder.add_type(column.type.domain);
  if (!column.default_expression.empty() || !is_domain_type(column.type.domain)) return;
  const DomainDefinition& domain = get_domain_definition(column.type.domain);
  recorder.add_text(domain.default_expression, domain.expression_types);
}

void record_constraint_calls(const BindingContext& context, const RelationDescriptor& table) {
  for (const CheckConstraint& check : table.check_constraints)
    record_text_calls(context, table, check.expression);
  for (const IndexDescriptor& index : table.indexes) {
    record_text_calls(context, table, index.predicate);
    for (const IndexKey& key : index.keys) record_text_calls(context, table, key.expression);
  }
}

}  // namespace tessera
