#include "sql/binder/pure_routine_calls.h"

#include "sql/binder/bound_form.h"
#include "sql/binder/stored_calls.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/routine_program.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Returns the copy of the function `oid` in `table`, if that has links.
std::optional<RelationDescriptor> find_linked_copy(const RelationDescriptor& table, uint32_t oid) {
  const auto reference = std::ranges::find(table.references, oid, &ObjectReference::oid);
  if (reference == table.references.end()) return std::nullopt;
  RelationDescriptor copy = decode_relation_descriptor(reference->encoded_routine);
  return copy.get_routine().links ? std::optional(std::move(copy)) : std::nullopt;
}

void record_callee_uses(const BindingContext& context, const RelationDescriptor& linked) {
  const RoutineDefinition& definition = linked.get_routine();
  if (definition.is_security_definer) return;
  for (const std::string& bytes : definition.links.value().encoded_callees) {
    const RelationDescriptor callee = decode_relation_descriptor(bytes);
    if (callee.kind == RelationKind::kRoutine) record_function_use(context, callee.oid);
  }
}

// Whether an index of `table` calls the function `oid` with the parameter types of `call`.
bool has_indexed_call(BindingContext context, const RelationDescriptor& table, uint32_t oid,
                      const Expression& call) {
  context.relation_uses = nullptr;
  const auto has_call = [&](ExpressionSite::Kind kind, const std::string& text) {
    bool is_found = false;
    if (!mentions_object(text, oid)) return false;
    visit_expression(
        *load_table_expression(context, table, {kind, text}), [&](const Expression& node) {
          is_found |=
              is_routine_call(node) && are_expressions_equal(*node.children[0], *call.children[0]);
        });
    return is_found;
  };
  return std::ranges::any_of(table.indexes, [&](const IndexDescriptor& index) {
    return has_call(ExpressionSite::Kind::kIndexPredicate, index.predicate) ||
           std::ranges::any_of(index.keys, [&](const IndexKey& key) {
             return has_call(ExpressionSite::Kind::kIndexKey, key.expression);
           });
  });
}

ExpressionPtr build_linked_call(const BindingContext& context, const BoundRoutineCall& call,
                                const RelationDescriptor& linked, bool is_in_index) {
  return make_routine_call({linked, call.function->parameter_types, call.function->value_type,
                            context.default_collation, /*has_fixed_context=*/is_in_index},
                           call.inputs);
}

}  // namespace

ExpressionPtr bind_pure_call(const StatementState& state, const BoundRoutineCall& call,
                             std::string_view clause) {
  const UserFunction& function = *call.function;
  const RelationDescriptor linked =
      find_linked_copy(*state.row_table, function.routine->oid).value_or(*function.routine);
  const std::optional<RoutineLinks>& links = linked.get_routine().links;
  if (!links || !links->rejection.empty() || linked.get_routine().returns_set) {
    SqlError error(SqlState::kFeatureNotSupported, "function {} is not supported in this {}",
                   function.name, clause);
    if (links) error.detail = links->rejection;
    throw std::move(error).with_hint(
        "The function must not use tables, sequences or the state of the session.");
  }
  const bool is_in_index = clause.starts_with("index ");
  if (is_in_index && links->depends_on_context) throw make_index_context_error(function);
  record_callee_uses(state.context, linked);
  return build_linked_call(state.context, call, linked, is_in_index);
}

ExpressionPtr try_bind_indexed_call(const StatementState& state, const BoundRoutineCall& call) {
  const auto has_column = [](const ExpressionPtr& input) {
    return input->contains_kind(ExpressionKind::kColumn);
  };
  if (call.function->volatility != Volatility::kImmutable ||
      std::ranges::none_of(call.inputs, has_column))
    return nullptr;
  const uint32_t oid = call.function->routine->oid;
  const auto has_call = [&](const auto& index) { return index_mentions_object(index, oid); };
  for (const auto& table : state.context.tables) {
    if (!table || std::ranges::none_of(table->indexes, has_call)) continue;
    const std::optional<RelationDescriptor> linked = find_linked_copy(*table, oid);
    if (!linked) continue;
    const RoutineLinks& links = linked->get_routine().links.value();
    // Without these two, the index has the inlined body.
    if (!links.rejection.empty() || links.depends_on_context) continue;
    // With other types, a polymorphic function can depend on the settings that this call ignores.
    ExpressionPtr result = build_linked_call(state.context, call, *linked, /*is_in_index=*/true);
    if (!has_indexed_call(state.context, *table, oid, *result)) continue;
    record_callee_uses(state.context, *linked);
    return result;
  }
  return nullptr;
}

SqlError make_index_context_error(const UserFunction& function) {
  return SqlError(SqlState::kFeatureNotSupported,
                  "function {} is not supported in an index, because it can depend on TimeZone, "
                  "DateStyle, IntervalStyle, a text search setting or a volatile function",
                  function.name)
      .with_hint(
          "Convert dates and times with AT TIME ZONE, to_char and to_date. Pass the configuration "
          "to text search functions.");
}

}  // namespace tessera
