#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/schema/catalog/column_numbering.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"
#include "sql/plan/evaluator.h"

// The column lists and row filters of publications.
namespace tessera {

Task<PublishedSubset> bind_published_subset(SessionContext& session,
                                            const ast::PublishedTable& syntax,
                                            const RelationDescriptor& table);

// Throws 22023 if a partitioned table has a subset without publish_via_partition_root.
Task<> check_partitioned_subsets(SessionContext& session, const RelationDescriptor& publication);
// Applies `numbering` to the subsets of `table` and its partitions.
Task<> renumber_published_subsets(SessionContext& session, const RelationDescriptor& table,
                                  const ColumnNumbering& numbering);

// Removes `table` and its partitions from the publications in which they use the column `index`,
// which is called `object`.
Task<> drop_column_publications(SessionContext& session, const RelationDescriptor& table,
                                uint32_t index, const std::string& object, DropCascade& cascade);
// Throws 0A000 if a row filter uses the column, whose type is about to change.
Task<> reject_filtered_column(SessionContext& session, const RelationDescriptor& table,
                              uint32_t index);

// `text` is a PublishedSubset::row_filter of `table`.
ExpressionPtr bind_stored_filter(const SessionContext& session, const RelationDescriptor& table,
                                 const std::string& text);

}  // namespace tessera
