#include "sql/executor/index/unique_key_changes.h"

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "catalog/table_indexes.h"
#include "sql/executor/dml/constraints.h"
#include "sql/plan/plan_traversal.h"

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

// Whether rows must take the keys of `index_id` in the order of their primary keys. A table without
// one has no such order, because each shard numbers its own rows.
bool requires_key_order(const StatementPlan& plan, RelationId index_id) {
  const bool moves_rows = std::holds_alternative<RelocateNode>(plan.root->operation);
  const PlanNode& node = moves_rows ? *plan.root->inputs[0] : *plan.root;
  if (!plan.ctes.empty() || !std::holds_alternative<GatherNode>(node.operation)) return false;
  const RelationDescriptor& table = *find_scan(node)->relation;
  return !table.primary_key.empty() && (!moves_rows || index_id == table.id);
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

// Gets a kTakeKey, its encoding, and the kFreeKey of the same key.
using TransferHandler = absl::FunctionRef<void(const GlobalEntryOperation&, std::string_view,
                                               const GlobalEntryOperation&)>;

Task<> visit_key_transfers(RowSpoolPtr changes, ExecutionContext& context,
                           TransferHandler handle_transfer) {
  const SortKey keys[] = {{make_column(0, TypeId::kInt8)},
                          {make_column(1, TypeId::kBytea)},
                          {make_column(2, TypeId::kInt8)}};
  const OperatorPtr sorted_changes = create_sort_operator(
      keys, create_spool_operator(std::move(changes), kColumnCount, context), context);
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
      } else if (freeing && freeing->key == change.key && freeing->index_id == change.index_id) {
        handle_transfer(change, encoded, *freeing);
      }
    }
  }
}

bool have_input_order(const GlobalEntryOperation& taking, const GlobalEntryOperation& freeing) {
  return taking.ordinal >= 0 && freeing.ordinal >= 0;
}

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
  // If the order of the rows' keys is valid, the graph and its memory are not needed.
  bool is_key_order_valid = true;
  const auto check_order = [&](const GlobalEntryOperation& taking, std::string_view /*encoded*/,
                               const GlobalEntryOperation& freeing) {
    if (have_input_order(taking, freeing)) {
      if (taking.ordinal < freeing.ordinal) throw make_taken_key_error(*context_.plan, taking);
    } else if (identify_row(taking) < identify_row(freeing)) {
      if (requires_key_order(*context_.plan, taking.index_id))
        throw make_taken_key_error(*context_.plan, taking);
      is_key_order_valid = false;
    }
  };
  co_await visit_key_transfers(changes->get_spool(), context_, check_order);
  if (is_key_order_valid) co_return;
  DependencyGraph graph(context_);
  const auto add_edge = [&](const GlobalEntryOperation& taking, std::string_view encoded,
                            const GlobalEntryOperation& freeing) {
    if (!have_input_order(taking, freeing))
      graph.add_edge(identify_row(taking), identify_row(freeing), encoded);
  };
  co_await visit_key_transfers(changes->get_spool(), context_, add_edge);
  co_await graph.reject_cycle();
}

}  // namespace tessera
