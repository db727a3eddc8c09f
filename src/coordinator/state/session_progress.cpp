#include "coordinator/state/session_progress.h"

#include "sql/executor/statement_execution.h"

namespace tessera {

SessionProgress::Scope::Scope(SessionProgress& owner, std::string command,
                              const RelationDescriptor* table)
    : owner_(owner), is_outermost_(!owner.operation_) {
  if (!is_outermost_) return;
  owner.operation_ = {.command = std::move(command),
                      .table_oid = table != nullptr ? table->oid : 0,
                      .table_name = table != nullptr ? table->name : ""};
}

SessionProgress::Scope::~Scope() {
  if (is_outermost_) owner_.operation_.reset();
}

SessionProgress::RowCounter::RowCounter(SessionProgress& owner, const StatementExecution& execution)
    : owner_(owner), execution_(execution) {
  if (owner.operation_) owner.operation_->execution = &execution;
}

SessionProgress::RowCounter::~RowCounter() {
  if (!owner_.operation_) return;
  owner_.operation_->written_row_count += execution_.get_affected_row_count();
  owner_.operation_->execution = nullptr;
}

void SessionProgress::start_phase(std::string_view phase) {
  if (!operation_) return;
  operation_->phase = phase;
  operation_->written_row_count = 0;
}

void SessionProgress::set_index_oid(uint32_t oid) {
  if (operation_) operation_->index_oid = oid;
}

}  // namespace tessera
