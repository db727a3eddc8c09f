#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "common/sql_error.h"
#include "sql/fragment/fragment.pb.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/plan/expression_codec.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/stored_text.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

using Message = proto::FragmentProgram;
using IdList = google::protobuf::RepeatedField<uint32_t>;

// Maps a statement's indexes to consecutive ones, in the order of first use.
struct Renumbering {
  uint32_t map_index(uint32_t index) {
    const auto [entry, is_new] = new_indexes.try_emplace(index, original_indexes.size());
    if (is_new) original_indexes.push_back(index);
    return entry->second;
  }

  absl::flat_hash_map<uint32_t, uint32_t> new_indexes;
  std::vector<uint32_t> original_indexes;
};

// Workers get defaults and checks in bound form, and do not need their text.
std::string encode_worker_descriptor(RelationDescriptor descriptor) {
  for (ColumnDescriptor& column : descriptor.columns) column.default_expression.clear();
  for (CheckConstraint& check : descriptor.check_constraints) check.expression.clear();
  descriptor.bound_expressions.clear();
  descriptor.policies.clear();
  remove_unused_references(descriptor);
  return encode_relation_descriptor(descriptor, /*includes_partition_properties=*/false);
}

class FragmentEncoder {
 public:
  Fragment encode_program(const PlanNode& root,
                          std::shared_ptr<const RelationDescriptor> relation) {
    relation_ = relation;
    encode_node(root);
    program_.set_format_version(kFragmentFormatVersion);
    program_.set_relation(encode_worker_descriptor(*relation));
    program_.set_parameter_count(parameters_.original_indexes.size());
    program_.set_subquery_count(subqueries_.original_indexes.size());
    return {.relation = std::move(relation),
            .joined_relations = std::move(joined_relations_),
            .program = program_.SerializeAsString(),
            .parameter_indexes = std::move(parameters_.original_indexes),
            .subquery_indexes = std::move(subqueries_.original_indexes),
            .takes_locks = takes_locks_,
            .index_ids = std::move(index_ids_),
            .changes_global_indexes = changes_global_indexes(root)};
  }

 private:
  // Returns the expression's id. A shared subtree is stored once.
  uint32_t encode_expression(const ExpressionPtr& expression) {
    if (!expression) return 0;
    if (const auto entry = ids_.find(expression.get()); entry != ids_.end()) return entry->second;
    IdList children;
    encode_expressions(expression->children, children);
    return append_expression(*expression, children);
  }

  void encode_expressions(const ExpressionList& expressions, IdList& ids) {
    for (const ExpressionPtr& expression : expressions) ids.Add(encode_expression(expression));
  }

  uint32_t append_expression(const Expression& node, const IdList& children) {
    proto::ExpressionNode& message = *program_.add_expressions();
    encode_expression_node(node, message);
    *message.mutable_children() = children;
    switch (node.kind) {
      case ExpressionKind::kParameter:
        message.set_index(parameters_.map_index(node.index));
        break;
      case ExpressionKind::kVariable:
        message.set_kind(static_cast<uint32_t>(ExpressionKind::kParameter));
        message.set_index(parameters_.map_index(node.index | Fragment::kVariableFlag));
        break;
      case ExpressionKind::kSubquery:
      case ExpressionKind::kInSubquery:
        message.set_index(subqueries_.map_index(node.index));
        break;
      default:
        break;
    }
    return ids_[&node] = program_.expressions_size();
  }

  void encode_node(const PlanNode& node) {
    for (const PlanNodePtr& input : node.inputs) encode_node(*input);
    Message::Operation& message = *program_.add_operations();
    std::visit([&](const auto& operation) { encode_operation(operation, message); },
               node.operation);
  }

  void encode_operation(const ScanNode& node, Message::Operation& operation) {
    Message::Scan& scan = *operation.mutable_scan();
    scan.set_filter(encode_expression(node.filter));
    scan.set_reads_input_keys(node.reads_input_keys);
    scan.set_relation_number(add_relation(node.relation));
    scan.set_recheck_guard(encode_expression(node.recheck_guard));
    for (const uint32_t index : node.input_variables) {
      scan.add_input_parameters(parameters_.map_index(index | Fragment::kVariableFlag));
    }
    encode_restrictions(node.restrictions, *scan.mutable_restrictions());
    if (node.index) {
      index_ids_.push_back(node.index->index.descriptor.id);
      encode_index(node.index->index, *scan.mutable_index());
      encode_restrictions(node.index->restrictions, *scan.mutable_index_restrictions());
    }
    for (const BoundIndex& index : node.inverted_indexes) index_ids_.push_back(index.descriptor.id);
    encode_indexes(node.inverted_indexes, scan);
    scan.set_is_ordered(node.is_ordered);
    scan.set_is_backward(node.is_backward);
    if (node.probed_lock_mode)
      scan.set_probed_lock_mode(static_cast<uint32_t>(*node.probed_lock_mode));
    scan.set_shard_row_limit(node.shard_row_limit);
    scan.set_page_limit(encode_expression(node.page_limit));
    scan.set_input_use(static_cast<uint32_t>(node.input_use));
  }

  void encode_index(const BoundIndex& index, Message::Index& message) {
    message.set_position(index.position);
    encode_expressions(index.keys, *message.mutable_keys());
    message.set_predicate(encode_expression(index.predicate));
  }

  template <typename Parent>
  void encode_indexes(const IndexList& indexes, Parent& message) {
    for (const BoundIndex& index : indexes) encode_index(index, *message.add_indexes());
  }

  void encode_operation(const IndexTaskNode& node, Message::Operation& operation) {
    operation.mutable_index_task()->set_kind(static_cast<uint32_t>(node.kind));
    encode_indexes(node.indexes, *operation.mutable_index_task());
    if (node.kind != IndexTaskNode::Kind::kCheck) {
      takes_locks_ = true;
      return;
    }
    for (const BoundIndex& index : node.indexes) index_ids_.push_back(index.descriptor.id);
  }

  void encode_operation(const GlobalEntriesNode& node, Message::Operation& operation) {
    encode_index(node.index, *operation.mutable_global_entries()->mutable_index());
    operation.mutable_global_entries()->set_takes_locks(node.takes_locks);
    takes_locks_ = node.takes_locks;
    if (!node.takes_locks) index_ids_.push_back(node.index.descriptor.id);
  }

  void encode_restrictions(const std::vector<ColumnRestriction>& restrictions,
                           google::protobuf::RepeatedPtrField<Message::Restriction>& messages) {
    for (const ColumnRestriction& restriction : restrictions) {
      Message::Restriction& message = *messages.Add();
      message.set_like_pattern(encode_expression(restriction.like_pattern));
      message.set_is_null(restriction.is_null);
      message.set_is_not_null(restriction.is_not_null);
      message.set_column_index(restriction.column_index);
      encode_expressions(restriction.equal_values, *message.mutable_equal_values());
      if (restriction.subquery_index) {
        message.set_subquery_index(subqueries_.map_index(*restriction.subquery_index));
        encode_type(restriction.subquery_type, *message.mutable_subquery_type());
      }
      message.set_equal_array(encode_expression(restriction.equal_array));
      message.set_lower_bound(encode_expression(restriction.lower_bound));
      message.set_upper_bound(encode_expression(restriction.upper_bound));
      message.set_is_lower_exclusive(!restriction.is_lower_inclusive);
      message.set_is_upper_exclusive(!restriction.is_upper_inclusive);
    }
  }

  // Returns Scan::relation_number.
  uint32_t add_relation(const std::shared_ptr<const RelationDescriptor>& relation) {
    if (const RelationId id = relation->partitioning.get_tree().attachment_id; id != 0)
      index_ids_.push_back(id);
    const auto has_same_rows = [&](const std::shared_ptr<const RelationDescriptor>& other) {
      return other->id == relation->id && other->oid == relation->oid &&
             other->partition_scope == relation->partition_scope;
    };
    if (has_same_rows(relation_)) return 0;
    const auto known = std::ranges::find_if(joined_relations_, has_same_rows);
    if (known != joined_relations_.end()) return known - joined_relations_.begin() + 1;
    program_.add_joined_relations(encode_worker_descriptor(*relation));
    joined_relations_.push_back(relation);
    return joined_relations_.size();
  }

  void encode_operation(const JoinNode& node, Message::Operation& operation) {
    Message::Join& join = *operation.mutable_join();
    join.set_kind(static_cast<uint32_t>(node.kind));
    for (const JoinKey& key : node.keys) {
      Message::JoinKey& message = *join.add_keys();
      message.set_left(encode_expression(key.left));
      message.set_right(encode_expression(key.right));
      if (key.key_set_index) message.set_key_set_index(subqueries_.map_index(*key.key_set_index));
    }
    join.set_condition(encode_expression(node.condition));
    join.mutable_output_columns()->Assign(node.output_columns.begin(), node.output_columns.end());
    join.set_is_lookup(node.is_lookup);
    join.set_keeps_left_order(node.keeps_left_order);
  }

  void encode_operation(const FilterNode& node, Message::Operation& operation) {
    operation.set_filter_condition(encode_expression(node.condition));
  }

  void encode_operation(const ProjectNode& node, Message::Operation& operation) {
    encode_expressions(node.expressions, *operation.mutable_project()->mutable_ids());
  }

  void encode_operation(const AggregateNode& node, Message::Operation& operation) {
    Message::Aggregate& aggregate = *operation.mutable_aggregate();
    aggregate.set_mode(static_cast<uint32_t>(node.mode));
    encode_expressions(node.group_keys, *aggregate.mutable_group_keys());
    for (const std::vector<uint32_t>& indexes : node.omitted_keys) {
      aggregate.add_grouping_sets()->mutable_omitted_keys()->Add(indexes.begin(), indexes.end());
    }
    for (const AggregateCall& call : node.aggregates) {
      Message::AggregateCall& message = *aggregate.add_calls();
      message.set_function_signature(call.function->signature);
      encode_expressions(call.arguments, *message.mutable_arguments());
      message.set_filter(encode_expression(call.filter));
      message.set_is_distinct(call.is_distinct);
    }
  }

  void encode_operation(const DistinctNode& node, Message::Operation& operation) {
    encode_expressions(node.keys, *operation.mutable_distinct()->mutable_ids());
  }

  void encode_operation(const SortNode& node, Message::Operation& operation) {
    Message::Sort& sort = *operation.mutable_sort();
    sort.set_presorted_key_count(node.presorted_key_count);
    for (const SortKey& key : node.keys) {
      Message::SortKey& message = *sort.add_keys();
      message.set_expression(encode_expression(key.expression));
      message.set_is_descending(key.is_descending);
      message.set_is_nulls_first(key.is_nulls_first);
    }
  }

  void encode_operation(const LimitNode& node, Message::Operation& operation) {
    Message::Limit& limit = *operation.mutable_limit();
    limit.set_count(encode_expression(node.count));
    limit.set_offset(encode_expression(node.offset));
    limit.set_is_partial(node.is_partial);
    limit.set_marks_last_row(node.marks_last_row);
    limit.set_counts_groups(node.counts_groups);
    encode_expressions(node.tie_keys, *limit.mutable_tie_keys());
  }

  void encode_operation(const BroadcastScanNode& node, Message::Operation& operation) {
    operation.mutable_broadcast_scan()->set_subquery_index(
        subqueries_.map_index(node.subquery_index));
    operation.mutable_broadcast_scan()->set_column_count(node.column_count);
  }

  void encode_operation(const LockNode& node, Message::Operation& operation) {
    Message::Lock& lock = *operation.mutable_lock_rows();
    lock.set_mode(static_cast<uint32_t>(node.policy.mode));
    lock.set_wait_policy(static_cast<uint32_t>(node.policy.wait_policy));
    lock.set_precedes_write(node.precedes_write);
    lock.set_rejects_written_rows(node.rejects_written_rows);
    lock.set_key_change_condition(encode_expression(node.key_change_condition));
    takes_locks_ = true;
  }

  void encode_operation(const UpdateNode& node, Message::Operation& operation) {
    Message::Write& write = *operation.mutable_update_rows();
    if (node.returns_old_row) write.set_returns_old_row(true);
    write.set_relocates_moved_rows(node.relocates_moved_rows);
    write.set_update_strategy(static_cast<uint32_t>(node.strategy));
    encode_assignments(node.assignments, write);
    encode_indexes(node.indexes, write);
    encode_write(node.check_constraints, node.returning, write);
  }

  void encode_operation(const DeleteNode& node, Message::Operation& operation) {
    encode_write({}, node.returning, *operation.mutable_delete_rows());
    encode_indexes(node.indexes, *operation.mutable_delete_rows());
  }

  void encode_operation(const InsertNode& node, Message::Operation& operation) {
    Message::Write& write = *operation.mutable_insert_rows();
    encode_write(node.check_constraints, node.returning, write);
    encode_indexes(node.indexes, write);
    write.set_is_restore(node.is_restore);
    if (!node.on_conflict) return;
    write.mutable_arbiters()->Assign(node.on_conflict->arbiters.begin(),
                                     node.on_conflict->arbiters.end());
    encode_assignments(node.on_conflict->assignments, write);
    write.set_returns_old_row(node.on_conflict->returns_old_row);
    for (const Assignment& assignment : node.on_conflict->triggered_assignments)
      write.add_triggered_values(encode_expression(assignment.value));
    write.set_conflict_condition(encode_expression(node.on_conflict->condition));
  }

  void encode_assignments(const std::vector<Assignment>& assignments, Message::Write& write) {
    for (const Assignment& assignment : assignments) {
      write.add_assigned_columns(assignment.column_index);
      write.add_assigned_values(encode_expression(assignment.value));
    }
  }

  template <typename CoordinatorNode>
  void encode_operation(const CoordinatorNode& /*node*/, Message::Operation& /*operation*/) {
    throw SqlError(SqlState::kInternalError, "fragment contains a coordinator's plan node");
  }

  void encode_write(const ExpressionList& check_constraints, const ExpressionList& returning,
                    Message::Write& write) {
    encode_expressions(check_constraints, *write.mutable_check_constraints());
    encode_expressions(returning, *write.mutable_returning());
    takes_locks_ = true;
  }

  google::protobuf::Arena arena_;
  Message& program_ = *google::protobuf::Arena::CreateMessage<Message>(&arena_);
  absl::flat_hash_map<const Expression*, uint32_t> ids_;
  std::shared_ptr<const RelationDescriptor> relation_;
  std::vector<std::shared_ptr<const RelationDescriptor>> joined_relations_;
  Renumbering parameters_;
  Renumbering subqueries_;
  std::vector<RelationId> index_ids_;
  bool takes_locks_ = false;
};

}  // namespace

Fragment encode_fragment(const PlanNode& root, std::shared_ptr<const RelationDescriptor> relation) {
  return FragmentEncoder().encode_program(root, std::move(relation));
}

void limit_commit_waits(Fragment& fragment) {
  Message option;
  option.set_limits_commit_waits(true);
  // The parser merges concatenated messages.
  fragment.program += option.SerializeAsString();
}

}  // namespace tessera
