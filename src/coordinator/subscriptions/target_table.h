#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "coordinator/subscriptions/apply_attempt.h"
#include "coordinator/subscriptions/pgoutput_reader.h"

namespace tessera {

// A value for each column of a SourceRelation.
using RowImage = std::vector<const SourceValue*>;

// The local table of a SourceRelation, and the statements that change its rows. A statement takes
// any number of rows, as one text array for each column. Errors name the table, and the key if it
// is known.
class TargetTable {
 public:
  // Throws 55000 if `table` lacks a column of `source`.
  static Task<std::unique_ptr<TargetTable>> map_columns(ApplySession& session,
                                                        SourceRelationPtr source,
                                                        DescriptorPtr table);
  TargetTable(ApplySession& session, SourceRelationPtr source, DescriptorPtr table)
      : session_(session), source_(std::move(source)), table_(std::move(table)) {}

  [[nodiscard]] const SourceRelationPtr& get_source() const { return source_; }
  [[nodiscard]] const DescriptorPtr& get_descriptor() const { return table_; }
  // The source's columns that identify one row. Empty if there are none.
  [[nodiscard]] const std::vector<uint32_t>& get_key_columns() const { return key_columns_; }
  [[nodiscard]] bool has_replica_triggers() const;
  // Whether a statement can fail on updates that succeed one at a time.
  [[nodiscard]] bool depends_on_update_order() const;
  // Whether a deletion and the insertion of `row` have the same result as an update to it.
  [[nodiscard]] bool can_replace_row(const RowImage& row) const;

  Task<> insert_rows(std::span<const RowImage* const> rows);
  // These two need key columns and rows with distinct keys, and throw P0002 for a missing row. The
  // rows of an update have unchanged values in the same columns.
  Task<> delete_rows(std::span<const RowImage* const> rows) { return change_rows(rows, {}); }
  Task<> update_rows(std::span<const RowImage* const> rows) { return change_rows(rows, rows); }
  // Changes one row with the identity of `old_row`, or deletes it if `new_row` is null.
  Task<> change_row(const RowImage& old_row, const RowImage* new_row);

 private:
  class StatementBuilder;

  [[nodiscard]] const ColumnDescriptor& get_column(uint32_t source_index) const {
    return table_->columns[column_indexes_[source_index]];
  }
  [[nodiscard]] std::string describe_identity(const RowImage& row) const;
  [[nodiscard]] std::vector<std::string> make_whole_row_conditions(const RowImage& row) const;
  // Applies the local column's type modifier to a value of the publisher.
  [[nodiscard]] std::string convert_to_stored_text(const std::string& text, uint32_t index) const;
  std::string format_identity_condition(std::span<const RowImage* const> rows,
                                        StatementBuilder& builder) const;
  // Deletes `old_rows` if `new_rows` is empty.
  Task<> change_rows(std::span<const RowImage* const> old_rows,
                     std::span<const RowImage* const> new_rows);
  Task<ApplySession::Rows> run_statement(std::string text, StatementBuilder& builder,
                                         std::string_view command,
                                         std::span<const RowImage* const> rows);
  // Runs a statement that returns ordinals, and throws P0002 unless it has those of all `rows`.
  Task<> require_rows(std::string text, StatementBuilder& builder, std::string_view command,
                      std::span<const RowImage* const> rows);

  ApplySession& session_;
  const SourceRelationPtr source_;
  const DescriptorPtr table_;
  const std::string name_ = format_qualified_name(table_->get_qualified_name());
  // These two are parallel to the source's columns.
  std::vector<uint32_t> column_indexes_;
  std::vector<std::string> type_names_;
  std::vector<uint32_t> key_columns_;
};

}  // namespace tessera
