#include "sql/binder/side_effects.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/sql_error.h"

namespace tessera {
namespace {

// By column index: the expressions that compute the column, one for each row of a VALUES list.
using ColumnValues = std::map<uint32_t, ExpressionList>;

bool contains_call(const ExpressionList& expressions, bool (*predicate)(const Expression&)) {
  bool is_found = false;
  for (const ExpressionPtr& expression : expressions) {
    if (!expression->contains_kind(ExpressionKind::kSessionCall)) continue;
    visit_expression(*expression, [&](const Expression& node) { is_found |= predicate(node); });
  }
  return is_found;
}

[[noreturn]] void throw_unsupported_sequence_read() {
  throw SqlError(SqlState::kFeatureNotSupported,
                 "currval and lastval in RETURNING are supported only if each result of nextval "
                 "is stored unchanged in an integer column");
}

const Expression& remove_integer_casts(const Expression& value) {
  const bool is_cast = value.kind == ExpressionKind::kCast && is_integer_type(value.type.id);
  return is_cast ? remove_integer_casts(*value.children[0]) : value;
}

// Returns the expressions that compute the output `index` of `select`.
ExpressionList trace_output(const BoundSelect& select, uint32_t index) {
  const Expression& output = remove_integer_casts(*select.outputs[index]);
  if (output.kind != ExpressionKind::kColumn || select.grouping) return {select.outputs[index]};
  if (const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source))
    return trace_output(**subquery, output.index);
  ExpressionList expressions;
  if (const auto* values = std::get_if<ValuesNode>(&select.source)) {
    for (const ExpressionList& row : values->rows) expressions.push_back(row[output.index]);
  }
  return expressions;
}

// Returns the argument of nextval for each column that stores its result.
std::map<uint32_t, ExpressionPtr> find_sequence_columns(const StatementState& state,
                                                        const ColumnValues& columns,
                                                        const ExpressionList& returning) {
  std::map<uint32_t, ExpressionPtr> sequences;
  absl::flat_hash_set<const Expression*> covered_calls;
  for (const auto& [column_index, values] : columns) {
    if (!contains_call(values, is_sequence_write)) continue;
    for (const ExpressionPtr& value : values) {
      const Expression& call = remove_integer_casts(*value);
      if (!is_session_call(call, "nextval") || !call.children[0]->is_row_independent() ||
          !are_expressions_equal(*value, *values[0])) {
        throw_unsupported_sequence_read();
      }
      covered_calls.insert(&call);
      sequences[column_index] = call.children[0];
    }
  }
  // The calls within RETURNING run in the right order among themselves.
  for (size_t index = 0; sequences.empty() && index < returning.size(); ++index)
    visit_expression(*returning[index],
                     [&](const Expression& node) { covered_calls.insert(&node); });
  for (const ExpressionPtr& call : state.side_effects) {
    if (is_sequence_write(*call) && !covered_calls.contains(call.get()))
      throw_unsupported_sequence_read();
  }
  return sequences;
}

// Returns whether a column stores a result of nextval. `outputs` are those of an INSERT's rows.
bool replace_sequence_reads(StatementState& state, const RelationDescriptor& relation,
                            const ColumnValues& columns, ExpressionList& returning,
                            const ExpressionList& outputs = {}) {
  const auto sequence_columns = find_sequence_columns(state, columns, returning);
  std::vector<std::pair<uint32_t, ExpressionPtr>> sequences(sequence_columns.begin(),
                                                            sequence_columns.end());
  if (!outputs.empty()) {
    // The columns of the source are evaluated in their order, before the other outputs.
    std::ranges::sort(sequences, {}, [&](const auto& entry) {
      const Expression& output = remove_integer_casts(*outputs[entry.first]);
      return std::pair(output.kind == ExpressionKind::kColumn ? output.index : UINT32_MAX,
                       entry.first);
    });
  }
  ExpressionBuilder& builder = state.builder;
  const auto replace_read = [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!is_sequence_read(*node)) return nullptr;
    ExpressionPtr result = node;
    for (const auto& [column_index, sequence] : sequences) {
      const ExpressionPtr value = builder.coerce(
          make_column(column_index, relation.columns[column_index].type), TypeId::kInt8);
      if (node->children.empty()) {
        result = value;
        continue;
      }
      const ExpressionPtr is_same_sequence =
          builder.build_operator("=", {builder.coerce(node->children[0], TypeId::kRegclass),
                                       builder.coerce(sequence, TypeId::kRegclass)});
      result =
          make_expression(ExpressionKind::kCase, TypeId::kInt8, {is_same_sequence, value, result});
    }
    return result;
  };
  for (ExpressionPtr& output : returning) output = rewrite_expression(output, replace_read);
  return !sequences.empty();
}

}  // namespace

bool has_side_effect(const Expression& node) {
  return node.kind == ExpressionKind::kSessionCall &&
         node.session_function->volatility == Volatility::kVolatile && !is_sequence_read(node);
}

void record_session_calls(StatementState& state, const ExpressionPtr& expression) {
  if (!expression->contains_kind(ExpressionKind::kSessionCall)) return;
  state.session_calls.push_back(expression);
  state.session_accesses.add_calls(*expression);
}

bool depends_on_calls(const SessionAccesses& subquery, const SessionAccesses& calls) {
  return calls.changes_format() || subquery.reads_from(calls);
}

bool is_single_row(const BoundSelect& select) {
  if (!select.set_returning_calls.empty() || select.grouping) return false;
  if (const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source))
    return is_single_row(**subquery);
  const auto* values = std::get_if<ValuesNode>(&select.source);
  return values != nullptr && values->rows.size() == 1;
}

void resolve_returned_sequence_values(StatementState& state, BoundInsert& insert) {
  if (!contains_call(insert.returning, is_sequence_read)) return;
  // A trigger can call nextval too, so the rows are returned one at a time instead.
  if (is_single_row(insert.rows) || (insert.triggers && insert.triggers->has_early_row_trigger()))
    return;
  ColumnValues columns;
  for (uint32_t index = 0; index < insert.rows.columns.size(); ++index)
    columns[index] = trace_output(insert.rows, index);
  if (replace_sequence_reads(state, *insert.relation, columns, insert.returning,
                             insert.rows.outputs) &&
      insert.on_conflict && !insert.on_conflict->assignments.empty()) {
    throw_unsupported_sequence_read();
  }
}

void resolve_returned_sequence_values(StatementState& state, BoundUpdate& update) {
  if (!contains_call(update.returning, is_sequence_read)) return;
  if (update.triggers && update.triggers->has_early_row_trigger()) return;
  ColumnValues columns;
  for (const Assignment& assignment : update.assignments)
    columns[assignment.column_index] = {assignment.value};
  replace_sequence_reads(state, *update.relation, columns, update.returning);
}

}  // namespace tessera
