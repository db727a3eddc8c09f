#pragma once

#include <map>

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
    transition_tables_ = std::make_unique<TransitionTables>(relation_, trigger_, std::move(spools),
                                                            routine_->transition_tables);
  }

 private:
  // The type of NEW and OLD.
  struct RowLayout {
    TypeId type = TypeId::kNone;
    // The index of the relation's column for each field.
    std::vector<uint32_t> columns;
  };

  RowLayout create_layout(const RelationDescriptor& table);
  // Returns that of the partition of `row`, if it declares the trigger or has another column order.
  const RowLayout& select_layout(TriggerType event, std::span<const Value> row);
  Task<procedural::TypedValue> run_function(TriggerType event, std::span<const Value> row,
                                            const RowLayout& layout);
  // Returns NEW, OLD or a variable whose name starts with TG_.
  [[nodiscard]] procedural::TypedValue get_variable(std::string_view name, TriggerType event,
                                                    std::span<const Value> row,
                                                    const RowLayout& layout) const;
  // Both take the columns of the relation, including the dropped ones.
  static Value make_record(std::span<const Value> columns, const RowLayout& layout);
  static void store_record(const procedural::TypedValue& record, std::span<Value> columns,
                           const RowLayout& layout);

  SessionContext& session_;
  const RelationDescriptor& relation_;
  const TriggerDescriptor& trigger_;
  const DescriptorPtr function_;
  const std::shared_ptr<procedural::CompiledRoutine> routine_;
  const bool is_row_local_;
  RecordTypeReferences record_types_;
  const RowLayout layout_;
  // By the OID of the partition.
  std::map<uint32_t, RowLayout> partition_layouts_;
  std::unique_ptr<TransitionTables> transition_tables_;
};

// Returns the current version of the function of `trigger`. Both descriptors outlive the result.
Task<std::shared_ptr<TriggerFunction>> load_stored_trigger(SessionContext& session,
                                                           const RelationDescriptor& relation,
                                                           const TriggerDescriptor& trigger);

}  // namespace tessera
