#pragma once

#include <memory>
#include <vector>

#include "coordinator/execution/portal.h"

namespace tessera {

// The tables and indexes that shards have refused to one statement, because they are newer than its
// snapshot. Its next attempt does without them.
class NewerRelations {
 public:
  // Returns false unless `error` names a further table or index of `compiled`.
  bool try_record_error(const SessionContext& session, const CompiledStatement& compiled,
                        const SqlError& error);
  [[nodiscard]] bool is_empty() const { return index_ids_.empty() && tables_.empty(); }
  [[nodiscard]] std::span<const RelationId> get_index_ids() const { return index_ids_; }

  // For the snapshot of a transaction. Gives `portal` a plan that scans none of the indexes, and
  // finds the tables that did not exist at the snapshot.
  Task<> prepare_attempt(SessionContext& session, StatementCompiler& compiler, Portal& portal);
  // Makes the statement that has just begun read those tables as empty.
  void hide_table_rows(SessionTransaction& transaction) const;

 private:
  std::vector<RelationId> index_ids_;
  std::vector<DescriptorPtr> tables_;
  // Null if there is no such table.
  std::shared_ptr<const std::vector<RelationId>> empty_relation_ids_;
};

}  // namespace tessera
