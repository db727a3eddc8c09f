#include "sql/executor/dml/upsert_increment.h"

#include "sql/executor/dml/increment_evaluator.h"
#include "sql/executor/long_calls.h"
#include "sql/plan/speculative_update.h"

namespace tessera {

Task<IncrementAction> increment_conflicting_row(const InsertNode& insert, ShardId shard_id,
                                                std::string_view key, Row& row,
                                                ExecutionContext& context) {
  const RelationDescriptor& relation = *insert.relation;
  const UpdateNode& update = insert.speculation->update;
  const SpeculativeUpdate& speculation = insert.speculation->speculation;
  IncrementEvaluator evaluator(update, speculation.increment, relation, context);
  // The existing row, followed by the proposed one.
  Row both_rows;
  const auto decide = [&](EscrowOutcomes& outcomes, Increment& increment, SpeculationClaim& claim) {
    IncrementAction action = IncrementAction::kLockExclusively;
    if (outcomes.current.size() != relation.columns.size()) return action;
    claim = {.changed_columns = speculation.changed_columns,
             .read_columns = speculation.read_columns};
    both_rows = outcomes.current;
    both_rows.insert(both_rows.end(), row.begin(), row.end());
    evaluator.begin_row();
    try_compute_on_loop(
        context, [&] { action = evaluator.decide_increment(both_rows, outcomes, increment); });
    return action;
  };
  const IncrementedRow request{.shard_id = shard_id,
                               .relation_id = relation.id,
                               .key = key,
                               .missing_values = relation.missing_values,
                               .column_count = relation.columns.size(),
                               .is_speculative = true};
  const IncrementAction action = co_await context.access->increment_row(request, decide);
  if (action == IncrementAction::kApply) {
    both_rows.resize(relation.columns.size());
    row = std::move(both_rows);
  }
  co_return action;
}

}  // namespace tessera
