#include "sql/binder/trigger_binder.h"

#include "catalog/triggers.h"
#include "sql/binder/bound_form.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/stored_text_writer.h"

namespace tessera {

ExpressionPtr bind_trigger_condition(StatementState& state, const RelationDescriptor& relation,
                                     const ast::Expression& condition) {
  Scope scope;
  scope.add_table(relation, "old");
  scope.add_table(relation, "new");
  return ExpressionBinder(state, scope,
                          {.name = "trigger WHEN condition", .allows_subqueries = false})
      .bind_condition(condition, "WHEN");
}

std::string define_trigger_condition(const BindingContext& context,
                                     const ast::Expression& condition, TriggerType type,
                                     RelationDescriptor& relation) {
  const auto reject_if = [](bool is_invalid, std::string_view kind, std::string_view values) {
    if (!is_invalid) return;
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   "{} trigger's WHEN condition cannot reference {}", kind, values);
  };
  StatementState state(context);
  visit_expression(
      *bind_trigger_condition(state, relation, condition), [&](const Expression& node) {
        if (node.kind != ExpressionKind::kColumn) return;
        const bool is_new = node.index >= relation.columns.size();
        reject_if((type & kRowTrigger) == 0, "statement", "column values");
        reject_if(!is_new && (type & kInsertEvent) != 0, "INSERT", "OLD values");
        reject_if(is_new && (type & kDeleteEvent) != 0, "DELETE", "NEW values");
        reject_if(is_new && (type & kBeforeTrigger) != 0 &&
                      relation.columns[node.index - relation.columns.size()].is_generated,
                  "BEFORE", "NEW generated columns");
      });
  StoredTextWriter writer(state);
  std::string text = writer.write_trigger_condition(condition, relation);
  writer.add_references(relation);
  return text;
}

std::shared_ptr<const TriggerSet> bind_triggers(
    const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation,
    TriggerType events, std::span<const Assignment> assignments, bool is_upsert) {
  // A BEFORE trigger can change the inputs of any generated column.
  const bool can_change_any_column =
      std::ranges::any_of(relation->triggers, [](const TriggerDescriptor& trigger) {
        return trigger.matches_type(kBeforeTrigger | kRowTrigger, kUpdateEvent);
      });
  using enum TriggerSet::Movement;
  TriggerSet::Movement movement = kNone;
  if ((events & kUpdateEvent) != 0 && !is_upsert && relation->is_partitioned()) {
    const bool assigns_key = std::ranges::any_of(assignments, [&](const Assignment& assignment) {
      return relation->partitioning.is_key_column(assignment.column_index);
    });
    movement = assigns_key ? kByAssignment : can_change_any_column ? kByTrigger : kNone;
  }
  std::vector<BoundTrigger> triggers;
  for (const TriggerDescriptor& trigger : relation->triggers) {
    // A statement trigger of a partition fires only for statements that name it.
    if ((trigger.type & kRowTrigger) == 0 && !relation->is_covered(trigger.partition_oid)) continue;
    const auto is_assigned = [&](uint32_t index) {
      return std::ranges::count(assignments, index, &Assignment::column_index) > 0 ||
             (can_change_any_column && relation->columns[index].is_generated);
    };
    TriggerType firing_events = events & trigger.type;
    if (movement != kNone && (trigger.type & kRowTrigger) != 0)
      firing_events |= trigger.type & (kInsertEvent | kDeleteEvent);
    if (!trigger.columns.empty() && std::ranges::none_of(trigger.columns, is_assigned))
      firing_events &= ~kUpdateEvent;
    // A column that no longer exists makes the function fail.
    const auto is_text_assigned = [&](const std::string& name) {
      const std::optional<uint32_t> index = relation->find_column(name);
      return !index || is_assigned(*index);
    };
    if (is_text_vector_trigger(trigger) &&
        std::ranges::none_of(get_text_column_names(trigger), is_text_assigned))
      firing_events &= ~kUpdateEvent;
    if (firing_events == 0 || trigger.firing_mode == 'D') continue;
    triggers.push_back({&trigger, firing_events,
                        trigger.condition.empty()
                            ? nullptr
                            : load_table_expression(
                                  context, *relation,
                                  {ExpressionSite::Kind::kTriggerCondition, trigger.condition})});
  }
  if (triggers.empty()) return nullptr;
  return create_trigger_set(context, relation, events, std::move(triggers), movement);
}

std::shared_ptr<const TriggerSet> create_trigger_set(
    const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation,
    TriggerType events, std::vector<BoundTrigger> triggers, TriggerSet::Movement movement) {
  const auto stored = StoredExpressionCache::load_expressions(context, relation);
  ExpressionList values;
  for (const ColumnDescriptor& column : relation->columns)
    values.push_back(column.is_generated ? stored->defaults[values.size()]
                                         : make_column(values.size(), column.type));
  return std::make_shared<TriggerSet>(relation, events, std::move(triggers), std::move(values),
                                      /*captures_keys=*/false, movement);
}

}  // namespace tessera
