#include "sql/executor/index/unique_key_changes.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "catalog/table_indexes.h"
#include "sql/executor/dml/constraints.h"

namespace tessera {
namespace {

using Kind = GlobalEntryOperation::Kind;
// The row's key before the statement, and its shard.
using RowIdentity = std::pair<std::string, ShardId>;

// The index id, the key and the kind, by which the rows are sorted, and the encoded operation.
constexpr size_t kColumnCount = 4;

RowIdentity identify_row(const GlobalEntryOperation& operation) {
  return {operation.row_key, operation.row_shard};
}

bool has_key_order(const StatementPlan& plan) {
  const PlanNode* node = plan.root.get();
  if (std::holds_alternative<RelocateNode>(node->operation)) node = node->inputs[0].get();
  return plan.ctes.empty() && std::holds_alternative<GatherNode>(node->operation);
}

// `taking` is a kTakeKey.
SqlError make_taken_key_error(const StatementPlan& plan, const GlobalEntryOperation& taking) {
  std::vector<std::string> texts;
  for (const Value& value : taking.values) texts.emplace_back(value.get_string());
  for (const auto& table : plan.relations) {
    if (table->id == taking.index_id)
      return make_duplicate_key_error(*table, make_primary_key_index(*table), texts);
    const auto index = std::ranges::find(table->indexes, taking.index_id, &IndexDescriptor::id);
    if (index != table->indexes.end()) return make_duplicate_key_error(*table, *index, texts);
  }
  return {SqlState::kProtocolViolation, "fragment changed unknown index {}", taking.index_id};
}

// Has an edge from each row to each other row whose key it takes.
class DependencyGraph {
 public:
  explicit DependencyGraph(ExecutionContext& context) : context_(context), memory_(context) {}

  void add_edge(RowIdentity source, RowIdentity target, std::string_view encoded_taking) {
    memory_.reserve_bytes(sizeof(Nodes::value_type) + sizeof(Edge) + source.first.size() +
                          target.first.size() + encoded_taking.size());
    nodes_[std::move(source)].edges.push_back({std::move(target), std::string(encoded_taking)});
  }

  // Throws the error of an edge that is in a cycle.
  Task<> reject_cycle() {
    size_t step_count = 0;
    std::vector<Node*> path;
    for (auto& [identity, root] : nodes_) {
      for (path = {&root}; !path.empty();) {
        if (++step_count % kBatchRowCount == 0) co_await context_.yield_if_needed();
        Node& node = *path.back();
        node.is_on_path = !node.edges.empty();
        if (!node.is_on_path) {
          path.pop_back();
          continue;
        }
        const Edge edge = std::move(node.edges.back());
        node.edges.pop_back();
        const auto target = nodes_.find(edge.target);
        if (target == nodes_.end()) continue;
        if (std::string_view input = edge.encoded_taking; target->second.is_on_path)
          throw make_taken_key_error(*context_.plan, GlobalEntryOperation::decode_operation(input));
        path.push_back(&target->second);
      }
    }
  }

 private:
  struct Edge {
    RowIdentity target;
    std::string encoded_taking;
  };
  struct Node {
    // Those that the search has yet to follow.
    std::vector<Edge> edges;
    bool is_on_path = false;
  };
  using Nodes = absl::btree_map<RowIdentity, Node>;

  ExecutionContext& context_;
  MemoryReservation memory_;
  Nodes nodes_;
};

}  // namespace

void UniqueKeyChanges::add_change(const GlobalEntryOperation::Encoded& operation) {
  if (!changes_) changes_ = std::make_unique<BudgetedSpool>(context_);
  has_freed_key_ |= operation.kind == Kind::kFreeKey;
  const Value row[kColumnCount] = {Value::from_integer(static_cast<int64_t>(operation.index_id)),
                                   Value::from_string(operation.encoded_key),
                                   Value::from_integer(static_cast<int64_t>(operation.kind)),
                                   Value::from_string(operation.bytes)};
  changes_->get_spool()->append_row(row);
}

Task<> UniqueKeyChanges::enforce_budget() { return changes_->enforce_budget(); }

Task<> UniqueKeyChanges::verify_row_order() {
  const std::unique_ptr<BudgetedSpool> changes = std::move(changes_);
  if (!std::exchange(has_freed_key_, false)) co_return;
  const SortKey keys[] = {{make_column(0, TypeId::kInt8)},
                          {make_column(1, TypeId::kBytea)},
                          {make_column(2, TypeId::kInt8)}};
  const OperatorPtr sorted_changes = create_sort_operator(
      keys, create_spool_operator(changes->get_spool(), kColumnCount, context_), context_);
  const bool is_in_key_order = has_key_order(*context_.plan);
  DependencyGraph graph(context_);
  std::optional<GlobalEntryOperation> freeing;
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await sorted_changes->read_batch(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::string_view encoded = batch.get_row(index).back().get_string();
      std::string_view input = encoded;
      GlobalEntryOperation change = GlobalEntryOperation::decode_operation(input);
      if (change.kind == Kind::kFreeKey) {
        freeing = std::move(change);
        continue;
      }
      if (!freeing || freeing->key != change.key || freeing->index_id != change.index_id) continue;
      if (change.ordinal >= 0 && freeing->ordinal >= 0) {
        if (change.ordinal < freeing->ordinal) throw make_taken_key_error(*context_.plan, change);
      } else if (!is_in_key_order) {
        graph.add_edge(identify_row(change), identify_row(*freeing), encoded);
      } else if (identify_row(change) < identify_row(*freeing)) {
        throw make_taken_key_error(*context_.plan, change);
      }
    }
  }
  co_await graph.reject_cycle();
}

}  // namespace tessera
