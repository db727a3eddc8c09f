#pragma once

#include <span>

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"
#include "sql/plan/evaluator.h"

// The column lists and row filters of publications.
namespace tessera {

Task<PublishedSubset> bind_published_subset(SessionContext& session,
                                            const ast::PublishedTable& syntax,
                                            const RelationDescriptor& table);

// Removes `table` from the publications that use its column `index`, which is called `object`.
Task<> drop_column_publications(SessionContext& session, const RelationDescriptor& table,
                                uint32_t index, const std::string& object, DropCascade& cascade);
// Throws 0A000 if a row filter uses the column, whose type is about to change.
Task<> reject_filtered_column(SessionContext& session, const RelationDescriptor& table,
                              uint32_t index);

// What the publications of a stream together send of one table.
struct StreamedSubset {
  [[nodiscard]] bool includes_row(const RelationDescriptor& table, std::string_view stored_row,
                                  EvaluationContext& context) const;

  std::vector<uint32_t> columns;
  // A row must satisfy one of them. Empty for all rows.
  ExpressionList row_filters{};
  // Whether an update must identify its row by the old values.
  bool sends_old_rows = false;
};

// Each of `publications` has `table`. Throws 0A000 if their column lists differ.
StreamedSubset combine_published_subsets(const SessionContext& session,
                                         std::span<const DescriptorPtr> publications,
                                         const RelationDescriptor& table);

}  // namespace tessera
