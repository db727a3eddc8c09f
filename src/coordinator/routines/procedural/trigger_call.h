#pragma once

#include "coordinator/events/triggers/transition_tables.h"
#include "coordinator/routines/procedural/compiled_routine.h"
#include "coordinator/routines/procedural/session_evaluator.h"

namespace tessera {

// The only implementation of TriggerFunction on a coordinator.
class StoredTrigger final : public TriggerFunction {
 public:
  StoredTrigger(SessionContext& session, const RelationDescriptor& relation,
                const TriggerDescriptor& trigger, DescriptorPtr function,
                std::shared_ptr<procedural::CompiledRoutine> routine, bool is_row_local);

  Task<bool> call_function(TriggerType event, std::span<Value> row) override;
  [[nodiscard]] bool is_row_local() const override { return is_row_local_; }
  [[nodiscard]] bool can_change_column(const std::string& name) const override;
  // The argument is as in TransitionTables.
  void set_transition_rows(std::vector<std::shared_ptr<RowSpool>> spools) {
    transition_tables_ = std::make_unique<TransitionTables>(relation_, trigger_, std::move(spools));
  }

 private:
  Task<procedural::TypedValue> run_function(TriggerType event, std::span<const Value> row);
  // Returns NEW, OLD or a variable whose name starts with TG_.
  [[nodiscard]] procedural::TypedValue get_variable(std::string_view name, TriggerType event,
                                                    std::span<const Value> row) const;
  // Both take the columns of the relation, including the dropped ones.
  [[nodiscard]] Value make_record(std::span<const Value> columns) const;
  void store_record(const procedural::TypedValue& record, std::span<Value> columns) const;

  SessionContext& session_;
  const RelationDescriptor& relation_;
  const TriggerDescriptor& trigger_;
  const DescriptorPtr function_;
  const std::shared_ptr<procedural::CompiledRoutine> routine_;
  const bool is_row_local_;
  RecordTypeReferences record_types_;
  TypeId row_type_ = TypeId::kNone;
  std::unique_ptr<TransitionTables> transition_tables_;
};

// Returns the current version of the function of `trigger`. Both descriptors outlive the result.
Task<std::shared_ptr<TriggerFunction>> load_stored_trigger(SessionContext& session,
                                                           const RelationDescriptor& relation,
                                                           const TriggerDescriptor& trigger);

}  // namespace tessera
