#pragma once

#include "sql/binder/statement_state.h"

namespace tessera {

// Returns the WHEN clause `condition` over a change row of `relation`.
ExpressionPtr bind_trigger_condition(StatementState& state, const RelationDescriptor& relation,
                                     const ast::Expression& condition);
// Checks the WHEN clause of a new trigger, adds its references to `relation`, and returns its
// stored text.
std::string define_trigger_condition(const BindingContext& context,
                                     const ast::Expression& condition, TriggerType type,
                                     RelationDescriptor& relation);

// Returns null if no trigger of `relation` fires for `events`. `assignments` decide UPDATE OF.
// ON CONFLICT cannot move a row to another partition.
std::shared_ptr<const TriggerSet> bind_triggers(
    const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation,
    TriggerType events, std::span<const Assignment> assignments = {}, bool is_upsert = false);
std::shared_ptr<const TriggerSet> create_trigger_set(
    const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation,
    TriggerType events, std::vector<BoundTrigger> triggers,
    TriggerSet::Movement movement = TriggerSet::Movement::kNone);

}  // namespace tessera
