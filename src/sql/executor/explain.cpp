#include "sql/executor/explain.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <utility>

#include "common/allocation_tracking.h"
#include "sql/executor/plan_statistics.h"
#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/routine_program.h"

namespace tessera {

namespace {

using Texts = std::vector<std::string>;

constexpr size_t kMaxColumnTextSize = 80;

std::string join_texts(std::span<const std::string> texts, const char* separator = ", ") {
  return absl::StrJoin(texts, separator);
}

// `columns` describes the input columns.
std::string format_expression(const Expression& node, const Texts& columns);

Texts format_expressions(const ExpressionList& expressions, const Texts& columns) {
  Texts texts;
  for (const ExpressionPtr& expression : expressions) {
    texts.push_back(format_expression(*expression, columns));
  }
  return texts;
}

std::string format_constant(const Expression& node) {
  if (node.value.is_null()) return "NULL";
  if (node.type.id == TypeId::kBool) return node.value.get_bool() ? "true" : "false";
  std::string text = format_value(node.value, node.type.id);
  if (get_type_info(node.type.id).category == TypeCategory::kNumeric) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

std::string format_call(const std::string& name, const Texts& operands) {
  if (absl::ascii_isalpha(name[0]) || name[0] == '_')
    return fmt::format("{}({})", name, join_texts(operands));
  if (operands.size() == 1) return fmt::format("({} {})", name, operands[0]);
  return fmt::format("({} {} {})", operands[0], name, operands[1]);
}

std::string format_case(const Texts& operands) {
  std::string text = "CASE";
  for (size_t index = 0; index + 1 < operands.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", operands[index], operands[index + 1]);
  }
  return fmt::format("{} ELSE {} END", text, operands.back());
}

// Not inlined, which keeps the frames of format_expression's recursion small.
[[gnu::noinline]] std::string format_node(const Expression& node, const Texts& operands,
                                          const Texts& columns) {
  switch (node.kind) {
    case ExpressionKind::kConstant:
      return format_constant(node);
    case ExpressionKind::kColumn:
      return columns.at(node.index);
    case ExpressionKind::kParameter:
      return fmt::format("${}", node.index + 1);
    case ExpressionKind::kCall:
      if (!is_routine_call(node)) return format_call(node.function->name, operands);
      return format_call(std::string(node.children[1]->value.get_string()),
                         Texts(operands.begin() + kRoutineCallPrefixSize, operands.end()));
    case ExpressionKind::kSessionCall:
      return format_call(node.session_function->name, operands);
    case ExpressionKind::kCast:
      if (node.cast.is_identity() || node.type.id == TypeId::kAny) return operands[0];
      return fmt::format("{}::{}", operands[0], format_type_name(node.type));
    case ExpressionKind::kAnd:
      return fmt::format("({})", join_texts(operands, " AND "));
    case ExpressionKind::kOr:
      return fmt::format("({})", join_texts(operands, " OR "));
    case ExpressionKind::kNot:
      return fmt::format("(NOT {})", operands[0]);
    case ExpressionKind::kIsNull:
      return fmt::format("({} IS NULL)", operands[0]);
    case ExpressionKind::kIsTrue:
      return fmt::format("({} IS TRUE)", operands[0]);
    case ExpressionKind::kIsFalse:
      return fmt::format("({} IS FALSE)", operands[0]);
    case ExpressionKind::kIsDistinct:
      return fmt::format("({} IS DISTINCT FROM {})", operands[0], operands[1]);
    case ExpressionKind::kCase:
      return format_case(operands);
    case ExpressionKind::kCoalesce:
      return format_call("COALESCE", operands);
    case ExpressionKind::kGreatest:
      return format_call("GREATEST", operands);
    case ExpressionKind::kLeast:
      return format_call("LEAST", operands);
    case ExpressionKind::kInList:
      return fmt::format("({} IN ({}))", operands[0], join_texts(std::span(operands).subspan(1)));
    case ExpressionKind::kArrayComparison:
      return fmt::format("({} {} {} ({}))", operands[0], node.function->name,
                         node.index == 0 ? "ANY" : "ALL", operands[1]);
    case ExpressionKind::kLet:
      return fmt::format("(LET value = {} IN {})", operands[0], operands[1]);
    case ExpressionKind::kMapArray:
      return fmt::format("ARRAY({} FOR value IN {})", operands[1], operands[0]);
    case ExpressionKind::kLetValue:
      return node.index == 0 ? "value" : fmt::format("outer_value{}", node.index);
    case ExpressionKind::kSubquery:
      return fmt::format("(InitPlan {})", node.index + 1);
    case ExpressionKind::kInSubquery:
      return fmt::format("({} IN (Set {}))", operands[0], node.index + 1);
    case ExpressionKind::kVariable:
      return fmt::format("outer{}", node.index + 1);
    case ExpressionKind::kSubplan:
      return fmt::format("(SubPlan {}({}))", node.index + 1, join_texts(operands));
    case ExpressionKind::kAggregate:
    case ExpressionKind::kWindowCall:
    case ExpressionKind::kSetReturningCall:
      break;
  }
  return fmt::format("(aggregate {})", node.index + 1);
}

std::string format_expression(const Expression& node, const Texts& columns) {
  check_allocations();
  return format_node(node, format_expressions(node.children, columns), columns);
}

Texts list_column_names(const RelationDescriptor& relation) {
  Texts names;
  for (const ColumnDescriptor& column : relation.columns) names.push_back(column.name);
  return names;
}

Texts list_scan_columns(const RelationDescriptor& relation) {
  Texts names = list_column_names(relation);
  names.insert(names.end(), {"(shard)", "(key)"});
  return names;
}

Texts list_numbered_columns(size_t column_count) {
  Texts names;
  while (names.size() < column_count) names.push_back(fmt::format("column{}", names.size() + 1));
  return names;
}

struct Description {
  NodeDescription node;
  // Describes each output column.
  Texts columns;
};

// Describes one node, given the columns of its first two inputs.
class NodeDescriber {
 public:
  NodeDescriber(const PlanNode& node, Texts input_columns, Texts right_columns,
                uint32_t shard_count)
      : node_(node),
        columns_(std::move(input_columns)),
        right_columns_(std::move(right_columns)),
        shard_count_(shard_count) {}

  Description describe_node() {
    std::string title = std::visit(*this, node_.operation);
    return {{std::move(title), std::move(properties_)}, std::move(columns_)};
  }

  // Each overload adds the properties, updates `columns_` and returns the title.
  std::string operator()(const ValuesNode& node) {
    columns_ = list_numbered_columns(count_output_columns(node_));
    if (node.rows.size() == 1) add_expressions("Output", node.rows[0]);
    return fmt::format("Values (rows={})", node.rows.size());
  }
  std::string operator()(const FunctionScanNode& node) {
    columns_ = {node.name};
    add_expressions("Arguments", node.arguments);
    return "Function Scan on " + node.name;
  }
  std::string operator()(const VirtualTableNode& node) {
    columns_ = list_column_names(*node.relation);
    return "Virtual Table Scan on " + node.relation->name;
  }
  std::string operator()(const CopySourceNode& node) {
    columns_ = list_numbered_columns(node.column_count);
    return "Copy Source";
  }
  std::string operator()(const ScanNode& node) {
    columns_ = list_scan_columns(*node.relation);
    if (node.probed_lock_mode) columns_.emplace_back("(lock state)");
    const char* direction = node.is_backward ? " Backward" : "";
    if (node.shard_row_limit != 0)
      add_property("Row Limit", {std::to_string(node.shard_row_limit)});
    if (node.index) {
      const ExpressionList& keys = node.index->index.keys;
      add_expressions("Key Columns",
                      {keys.begin(), keys.begin() + std::ssize(node.index->restrictions)});
      add_expression("Filter", node.filter);
      return fmt::format("Index Scan{} using {} on {}", direction,
                         node.index->index.descriptor.name, node.relation->name);
    }
    Texts key_columns;
    size_t equality_count = 0;
    for (const uint32_t index : node.relation->primary_key) {
      const ColumnRestriction* restriction = find_restriction(node, index);
      if (restriction == nullptr) break;
      key_columns.push_back(columns_[index]);
      if (!is_equality(restriction)) break;
      ++equality_count;
    }
    add_property("Key Columns", key_columns);
    add_expression("Filter", node.filter);
    if (!node.inverted_indexes.empty()) {
      Texts names;
      for (const BoundIndex& index : node.inverted_indexes) names.push_back(index.descriptor.name);
      return fmt::format("Inverted Index Scan using {} on {}", join_texts(names),
                         node.relation->name);
    }
    Texts partition_columns;
    for (const ColumnRestriction& restriction : node.restrictions) {
      if (node.relation->partitioning.is_key_column(restriction.column_index))
        partition_columns.push_back(columns_[restriction.column_index]);
    }
    add_property("Partitions Pruned By", partition_columns);
    if (node.reads_input_keys) return "Input Key Lookup on " + node.relation->name;
    const char* method = key_columns.empty()                                   ? "Seq Scan"
                         : equality_count == node.relation->primary_key.size() ? "Key Lookup"
                                                                               : "Key Range Scan";
    return fmt::format("{}{} on {}", method, direction, node.relation->name);
  }
  std::string operator()(const FilterNode& node) {
    add_expression("Condition", node.condition);
    return "Filter";
  }
  std::string operator()(const ProjectNode& node) {
    columns_ = format_expressions(node.expressions, columns_);
    add_property("Output", columns_);
    // Nested projections that use a column twice would otherwise double its text at each level.
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index].size() > kMaxColumnTextSize) {
        columns_[index] = fmt::format("column{}", index + 1);
      }
    }
    return "Project";
  }
  std::string operator()(const AggregateNode& node) {
    const bool is_final = node.mode == AggregateMode::kFinal;
    const bool is_partial = node.mode == AggregateMode::kPartial;
    Texts outputs = is_final ? Texts(columns_.begin(), columns_.begin() + node.group_keys.size())
                             : format_expressions(node.group_keys, columns_);
    if (!node.omitted_keys.empty()) {
      outputs[0] = fmt::format("(one of {} grouping sets)", node.omitted_keys.size());
    }
    add_property("Group Key", outputs);
    Texts calls;
    size_t state_index = node.group_keys.size();
    for (const AggregateCall& call : node.aggregates) {
      const size_t state_size = call.function->initial_state.size();
      calls.push_back(is_final ? columns_.at(state_index) : format_aggregate(call));
      outputs.insert(outputs.end(), is_partial ? state_size : 1, calls.back());
      state_index += state_size;
    }
    add_property("Aggregates", calls);
    columns_ = std::move(outputs);
    return is_final ? "Finalize Aggregate" : is_partial ? "Partial Aggregate" : "Aggregate";
  }
  std::string operator()(const DistinctNode& node) {
    add_expressions("Key", node.keys);
    return "Distinct";
  }
  std::string operator()(const SortNode& node) {
    Texts keys;
    for (const SortKey& key : node.keys) {
      keys.push_back(format_expression(*key.expression, columns_));
      if (key.is_descending) keys.back() += " DESC";
      if (key.is_nulls_first != key.is_descending) {
        keys.back() += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
      }
    }
    add_property("Sort Key", keys);
    if (node.presorted_key_count == 0) return "Sort";
    keys.resize(node.presorted_key_count);
    add_property("Presorted Key", keys);
    return "Incremental Sort";
  }
  std::string operator()(const LimitNode& node) {
    add_expression("Count", node.count);
    add_expression("Offset", node.offset);
    add_expressions(node.counts_groups ? "Group Key" : "Tie Key", node.tie_keys);
    return node.is_partial ? "Partial Limit" : "Limit";
  }
  std::string operator()(const LockNode& /*node*/) { return "Lock Rows"; }
  std::string operator()(const UpdateNode& node) {
    Texts assignments;
    for (const Assignment& assignment : node.assignments) {
      assignments.push_back(fmt::format("{} = {}", columns_.at(assignment.column_index),
                                        format_expression(*assignment.value, columns_)));
    }
    add_property("Set", assignments);
    if (node.strategy == UpdateNode::Strategy::kEscrow) add_property("Lock", {"escrow"});
    return describe_write("Update", *find_scan(node_)->relation, node.returning);
  }
  std::string operator()(const DeleteNode& node) {
    return describe_write("Delete", *find_scan(node_)->relation, node.returning);
  }
  std::string operator()(const InsertNode& node) {
    return describe_write("Insert", *node.relation, node.returning);
  }
  std::string operator()(const IndexTaskNode& /*node*/) { return "Index Task"; }
  std::string operator()(const GlobalEntriesNode& /*node*/) { return "Global Index Entries"; }
  std::string operator()(const TriggerNode& node) {
    columns_ = list_numbered_columns(node.output_column_count);
    return fmt::format("{} on {}",
                       node.stage == TriggerNode::Stage::kRows ? "Row Triggers" : "Triggers",
                       node.triggers->relation->name);
  }
  std::string operator()(const MergeNode& node) {
    columns_ = list_numbered_columns(node.change_column_count);
    return fmt::format("Merge on {}", node.relation->name);
  }
  std::string operator()(const RelocateNode& /*node*/) { return "Move Rows Between Shards"; }
  std::string operator()(const RoutedInsertNode& node) {
    const std::string_view name = !node.on_conflict ? "Routed Insert"
                                  : node.on_conflict->assignments.empty()
                                      ? "Routed Insert or Skip"
                                      : "Routed Insert or Update";
    return describe_write(name, *node.relation, node.returning);
  }
  std::string operator()(const RoutedLockNode& node) {
    columns_ = list_scan_columns(*node.relation);
    return "Routed Lock Rows on " + node.relation->name;
  }
  std::string operator()(const GatherNode& /*node*/) {
    const ScanNode& scan = *find_scan(node_);
    const ColumnRestriction* restriction =
        find_restriction(scan, scan.relation->placement.distribution_column);
    std::string shards = "all";
    if (is_single_shard_scan(scan)) {
      shards = "1 of";
    } else if (scan.shard_lookup) {
      shards =
          fmt::format("selected by global index {} from", scan.shard_lookup->index.descriptor.name);
    } else if (is_equality(restriction)) {
      const size_t value_count = restriction->equal_values.size();
      shards = restriction->equal_array && value_count == 0 ? "selected by an array from"
               : value_count == 0
                   ? "selected by a subquery from"
                   : fmt::format("at most {} of", std::min<size_t>(value_count, shard_count_));
    }
    return fmt::format("Gather (shards: {} {})", shards, shard_count_);
  }
  std::string operator()(const KeyedGatherNode& node) {
    columns_ = right_columns_;
    return node.is_ordered ? "Ordered Keyed Gather" : "Keyed Gather";
  }
  std::string operator()(const JoinNode& node) {
    Texts keys;
    for (const JoinKey& key : node.keys) {
      keys.push_back(fmt::format("{} = {}", format_expression(*key.left, columns_),
                                 format_expression(*key.right, right_columns_)));
      if (key.key_set_index) keys.back() += fmt::format(" (Set {})", *key.key_set_index + 1);
    }
    add_property("Join Key", keys);
    return describe_join(keys.empty() ? "Nested Loop" : node.is_lookup ? "Lookup" : "Hash", node);
  }
  std::string operator()(const LateralJoinNode& node) {
    Texts bindings;
    for (const auto& [variable_index, value] : node.bindings) {
      bindings.push_back(
          fmt::format("outer{} = {}", variable_index + 1, format_expression(*value, columns_)));
    }
    add_property("Variables", bindings);
    return describe_join("Lateral", node);
  }
  std::string operator()(const SetOperationNode& node) {
    if (node.kind == SetOperationKind::kUnion) return "Append";
    return fmt::format("{}{}", node.kind == SetOperationKind::kExcept ? "Except" : "Intersect",
                       node.is_all ? " All" : "");
  }
  std::string operator()(const RecursiveUnionNode& node) {
    return node.is_all ? "Recursive Union All" : "Recursive Union";
  }
  std::string operator()(const PagedReadNode& node) {
    add_property("Page Limit", {fmt::format("outer{}", node.limit_variable + 1)});
    return "Paged Read";
  }
  std::string operator()(const ForEachChunkNode& /*node*/) {
    columns_ = right_columns_;
    return "For Each Chunk";
  }
  std::string operator()(const WorkTableNode& node) {
    columns_ = list_numbered_columns(node.column_count);
    return "Work Table Scan";
  }
  std::string operator()(const BroadcastScanNode& node) {
    columns_ = list_numbered_columns(node.column_count);
    return fmt::format("Scan on Broadcast {}", node.subquery_index + 1);
  }
  std::string operator()(const CteScanNode& node) {
    columns_ = list_numbered_columns(node.column_count);
    return fmt::format("CTE Scan on CTE {}", node.cte_index + 1);
  }
  std::string operator()(const WindowNode& node) {
    add_expressions("Partition Key", node.partition_keys);
    Texts calls;
    for (const WindowCall& call : node.calls) {
      calls.push_back(fmt::format("{}({})",
                                  call.aggregate != nullptr
                                      ? call.aggregate->name
                                      : kWindowFunctionNames[static_cast<size_t>(call.function)],
                                  join_texts(format_expressions(call.arguments, columns_))));
    }
    add_property("Functions", calls);
    columns_.insert(columns_.end(), calls.begin(), calls.end());
    return "Window";
  }
  std::string operator()(const ProjectSetNode& node) {
    for (const FunctionScanNode& call : node.calls) {
      add_expressions("Arguments", call.arguments);
      columns_.push_back(call.name);
    }
    if (node.has_end_rows) columns_.emplace_back("is_result_row");
    return "Project Set";
  }

 private:
  void add_property(std::string_view name, const Texts& values) {
    if (!values.empty()) properties_.emplace_back(name, join_texts(values));
  }
  void add_expressions(std::string_view name, const ExpressionList& expressions) {
    add_property(name, format_expressions(expressions, columns_));
  }
  void add_expression(std::string_view name, const ExpressionPtr& expression) {
    if (expression) add_expressions(name, {expression});
  }

  [[nodiscard]] std::string format_aggregate(const AggregateCall& call) const {
    std::string text = fmt::format(
        "{}({}{})", call.function->name, call.is_distinct ? "DISTINCT " : "",
        call.arguments.empty() ? "*" : join_texts(format_expressions(call.arguments, columns_)));
    if (!call.filter) return text;
    return fmt::format("{} FILTER (WHERE {})", text, format_expression(*call.filter, columns_));
  }

  std::string describe_join(std::string_view method, const JoinDefinition& join) {
    constexpr std::string_view kKindNames[] = {"", "Left ", "Full ", "Semi ", "Anti "};
    columns_.insert(columns_.end(), right_columns_.begin(), right_columns_.end());
    add_expression("Join Filter", join.condition);
    const Texts pair_columns = std::exchange(columns_, {});
    for (const uint32_t index : join.output_columns) columns_.push_back(pair_columns.at(index));
    return fmt::format("{} {}Join", method, kKindNames[static_cast<size_t>(join.kind)]);
  }

  std::string describe_write(std::string_view command, const RelationDescriptor& relation,
                             const ExpressionList& returning) {
    Texts names = list_scan_columns(relation);
    if (command.find("Insert") != std::string_view::npos) {
      // See ConflictAction::returns_old_row.
      names.back() = "xmax";
      for (const std::string& name : list_column_names(relation)) names.push_back("old." + name);
    }
    columns_ = format_expressions(returning, names);
    add_property("Returning", columns_);
    return fmt::format("{} on {}", command, relation.name);
  }

  const PlanNode& node_;
  Texts columns_;
  Texts right_columns_;
  uint32_t shard_count_;
  std::vector<std::pair<std::string, std::string>> properties_;
};

Description describe_tree(const PlanNode& node, uint32_t shard_count,
                          const PlanStatistics* statistics) {
  std::vector<Description> inputs(std::max<size_t>(node.inputs.size(), 2));
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    inputs[index] = describe_tree(*node.inputs[index], shard_count, statistics);
  }
  Description result =
      NodeDescriber(node, inputs[0].columns, inputs[1].columns, shard_count).describe_node();
  result.node.plan_node = &node;
  if (statistics != nullptr && statistics->nodes.contains(&node))
    result.node.statistics = &statistics->nodes.at(&node);
  for (size_t index = 0; index < node.inputs.size(); ++index)
    result.node.inputs.push_back(std::move(inputs[index].node));
  return result;
}

}  // namespace

PlanDescription describe_plan(const StatementPlan& plan, uint32_t shard_count,
                              const PlanStatistics* statistics) {
  PlanDescription description{describe_tree(*plan.root, shard_count, statistics).node};
  const auto append_tree = [&](std::string_view title, size_t index, const PlanNodePtr& root) {
    if (!root) return;
    description.subplans.emplace_back(fmt::format("{} {}", title, index + 1),
                                      describe_tree(*root, shard_count, statistics).node);
  };
  for (size_t index = 0; index < plan.subqueries.size(); ++index) {
    const Subquery& subquery = plan.subqueries[index];
    append_tree(subquery.is_correlated                        ? "SubPlan"
                : subquery.kind == Subquery::Kind::kBroadcast ? "Broadcast"
                : subquery.kind == Subquery::Kind::kIn        ? "Set"
                                                              : "InitPlan",
                index, subquery.root);
  }
  for (size_t index = 0; index < plan.ctes.size(); ++index) {
    append_tree("CTE", index, plan.ctes[index].root);
  }
  return description;
}

}  // namespace tessera
