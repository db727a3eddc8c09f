#include <utility>

#include "common/sql_error.h"
#include "sql/fragment/fragment.pb.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/functions/registry.h"
#include "sql/plan/escrow_update.h"
#include "sql/plan/expression_codec.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/provisional_update.h"
#include "sql/plan/speculative_update.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

using Message = proto::FragmentProgram;

// Throws unless `is_valid`.
void check_field(bool is_valid, std::string_view field_name) {
  if (!is_valid) {
    throw SqlError(SqlState::kProtocolViolation, "plan fragment has an invalid {}", field_name);
  }
}

template <typename Enum>
Enum decode_enum(uint32_t number, Enum last_enumerator, std::string_view field_name) {
  check_field(number <= static_cast<uint32_t>(last_enumerator), field_name);
  return static_cast<Enum>(number);
}

ExpressionKind decode_expression_kind(uint32_t number) {
  for (const ExpressionKind kind : {ExpressionKind::kArrayComparison, ExpressionKind::kMapArray}) {
    if (number == static_cast<uint32_t>(kind)) return kind;
  }
  return decode_enum(number, ExpressionKind::kInSubquery, "expression kind");
}

template <typename Function>
const Function* require_function(const Function* function, std::string_view signature) {
  if (function == nullptr) {
    throw SqlError(SqlState::kProtocolViolation, "plan fragment uses the unknown function {}",
                   signature);
  }
  return function;
}

class FragmentDecoder {
 public:
  explicit FragmentDecoder(const Message& program)
      : program_(program),
        relation_(std::make_shared<const RelationDescriptor>(
            decode_relation_descriptor(program.relation()))) {}

  FragmentProgram decode_program() {
    expressions_.reserve(program_.expressions_size() + 1);
    expressions_.emplace_back();
    for (const proto::ExpressionNode& message : program_.expressions()) {
      expressions_.push_back(decode_expression(message));
    }
    for (const std::string& bytes : program_.joined_relations()) {
      joined_relations_.push_back(
          std::make_shared<const RelationDescriptor>(decode_relation_descriptor(bytes)));
    }
    std::vector<PlanNodePtr> stack;
    for (const Message::Operation& message : program_.operations()) {
      const bool is_source = message.has_scan() || message.has_broadcast_scan() ||
                             message.has_insert_rows() || message.has_global_entries();
      const size_t input_count = is_source ? 0 : message.has_join() ? 2 : 1;
      check_field(stack.size() >= input_count, "order of operations");
      PlanNodePtr node = make_plan_node(decode_operation(message));
      node->inputs.assign(std::move_iterator(stack.end() - input_count),
                          std::move_iterator(stack.end()));
      stack.resize(stack.size() - input_count);
      stack.push_back(std::move(node));
    }
    check_field(stack.size() == 1, "operation count");
    PlanNodePtr root = std::move(stack[0]);
    select_scan_columns(*root);
    std::optional<ProvisionalUpdate> provisional_update;
    if (auto* update = std::get_if<UpdateNode>(&root->operation)) {
      const auto* scan = std::get_if<ScanNode>(&root->inputs[0]->operation);
      const bool requires_receipts =
          update->strategy == UpdateNode::Strategy::kProvisionalAfterReceipts;
      if (update->strategy == UpdateNode::Strategy::kProvisional || requires_receipts) {
        provisional_update = analyze_provisional_update(*root);
        if (provisional_update) provisional_update->requires_receipts = requires_receipts;
        if (scan != nullptr) update->speculation = analyze_speculative_update(*update, *scan);
      } else if (update->strategy == UpdateNode::Strategy::kEscrow && scan != nullptr) {
        update->escrow = analyze_escrow_update(*update, *scan);
      }
    }
    if (auto* insert = std::get_if<InsertNode>(&root->operation))
      insert->speculation = analyze_speculative_upsert(*insert);
    return {std::move(root), program_.parameter_count(), program_.subquery_count(),
            std::move(provisional_update), program_.limits_commit_waits()};
  }

 private:
  [[nodiscard]] const ExpressionPtr& find_expression(uint32_t id) const {
    check_field(id < expressions_.size(), "expression id");
    return expressions_[id];
  }

  [[nodiscard]] const ExpressionPtr& get_expression(uint32_t id) const {
    check_field(id != 0, "expression id");
    return find_expression(id);
  }

  [[nodiscard]] ExpressionList get_expressions(
      const google::protobuf::RepeatedField<uint32_t>& ids) const {
    ExpressionList expressions;
    expressions.reserve(ids.size());
    for (const uint32_t id : ids) expressions.push_back(get_expression(id));
    return expressions;
  }

  [[nodiscard]] ExpressionPtr decode_expression(const proto::ExpressionNode& message) const {
    const ExpressionKind kind = decode_expression_kind(message.kind());
    Expression node = decode_expression_node(message);
    node.children = get_expressions(message.children());
    switch (kind) {
      case ExpressionKind::kParameter:
        check_field(node.index < program_.parameter_count(), "parameter index");
        break;
      case ExpressionKind::kSubquery:
      case ExpressionKind::kInSubquery:
        check_field(node.index < program_.subquery_count(), "subquery index");
        break;
      default:
        break;
    }
    return make_expression(std::move(node));
  }

  [[nodiscard]] PlanOperation decode_operation(const Message::Operation& message) const {
    switch (message.kind_case()) {
      case Message::Operation::kScan:
        return decode_scan(message.scan());
      case Message::Operation::kJoin:
        return decode_join(message.join());
      case Message::Operation::kFilterCondition:
        return FilterNode{get_expression(message.filter_condition())};
      case Message::Operation::kProject:
        return ProjectNode{get_expressions(message.project().ids())};
      case Message::Operation::kAggregate:
        return decode_aggregate(message.aggregate());
      case Message::Operation::kDistinct:
        return DistinctNode{get_expressions(message.distinct().ids())};
      case Message::Operation::kSort:
        return decode_sort(message.sort());
      case Message::Operation::kLimit:
        return LimitNode{find_expression(message.limit().count()),
                         find_expression(message.limit().offset()),
                         message.limit().is_partial(),
                         get_expressions(message.limit().tie_keys()),
                         message.limit().marks_last_row(),
                         message.limit().counts_groups()};
      case Message::Operation::kBroadcastScan: {
        const Message::BroadcastScan& scan = message.broadcast_scan();
        check_field(scan.subquery_index() < program_.subquery_count() && scan.column_count() > 0,
                    "broadcast");
        return BroadcastScanNode{scan.subquery_index(), scan.column_count()};
      }
      case Message::Operation::kLockRows:
        return LockNode{{decode_enum(message.lock_rows().mode(), kUpdateLock, "lock mode"),
                         decode_enum(message.lock_rows().wait_policy(), LockWaitPolicy::kSkipLocked,
                                     "wait policy")},
                        find_expression(message.lock_rows().key_change_condition()),
                        message.lock_rows().precedes_write(),
                        message.lock_rows().rejects_written_rows()};
      case Message::Operation::kUpdateRows:
        return decode_update(message.update_rows());
      case Message::Operation::kDeleteRows:
        return DeleteNode{get_expressions(message.delete_rows().returning()),
                          decode_indexes(message.delete_rows())};
      case Message::Operation::kIndexTask:
        return IndexTaskNode{decode_enum(message.index_task().kind(),
                                         IndexTaskNode::Kind::kReplayInsertions, "index task"),
                             decode_indexes(message.index_task())};
      case Message::Operation::kGlobalEntries:
        return GlobalEntriesNode{relation_,
                                 decode_index(message.global_entries().index(), *relation_),
                                 message.global_entries().takes_locks()};
      default:
        check_field(message.has_insert_rows(), "operation kind");
        return decode_insert(message.insert_rows());
    }
  }

  [[nodiscard]] ScanNode decode_scan(const Message::Scan& scan) const {
    const uint32_t number = scan.relation_number();
    check_field(number <= joined_relations_.size(), "relation number");
    ScanNode node{.relation = number == 0 ? relation_ : joined_relations_[number - 1],
                  .filter = find_expression(scan.filter()),
                  .reads_input_keys = scan.reads_input_keys(),
                  .recheck_guard = find_expression(scan.recheck_guard())};
    for (const uint32_t index : scan.input_parameters()) {
      check_field(index < program_.parameter_count(), "parameter index");
      node.input_variables.push_back(index);
    }
    node.restrictions = decode_restrictions(scan.restrictions());
    if (scan.has_index()) {
      node.index = {decode_index(scan.index(), *node.relation),
                    decode_restrictions(scan.index_restrictions())};
    }
    for (const Message::Index& index : scan.indexes())
      node.inverted_indexes.push_back(decode_index(index, *node.relation));
    node.is_ordered = scan.is_ordered();
    node.is_backward = scan.is_backward();
    if (scan.has_probed_lock_mode())
      node.probed_lock_mode = static_cast<RowLockMode>(scan.probed_lock_mode());
    node.shard_row_limit = scan.shard_row_limit();
    node.page_limit = find_expression(scan.page_limit());
    node.input_use = decode_enum(scan.input_use(), ScanNode::InputUse::kStartKey, "input use");
    return node;
  }

  [[nodiscard]] BoundIndex decode_index(const Message::Index& message,
                                        const RelationDescriptor& table) const {
    check_field(
        message.position() < table.indexes.size() || message.position() == BoundIndex::kPrimaryKey,
        "index position");
    BoundIndex index(table, message.position(), get_expressions(message.keys()),
                     find_expression(message.predicate()));
    check_field(index.keys.size() == index.descriptor.keys.size(), "index key count");
    return index;
  }

  template <typename Parent>
  [[nodiscard]] IndexList decode_indexes(const Parent& message) const {
    IndexList indexes;
    for (const Message::Index& index : message.indexes())
      indexes.push_back(decode_index(index, *relation_));
    return indexes;
  }

  [[nodiscard]] std::vector<ColumnRestriction> decode_restrictions(
      const google::protobuf::RepeatedPtrField<Message::Restriction>& messages) const {
    std::vector<ColumnRestriction> restrictions;
    for (const Message::Restriction& message : messages) {
      ColumnRestriction restriction{.column_index = message.column_index(),
                                    .equal_values = get_expressions(message.equal_values()),
                                    .equal_array = find_expression(message.equal_array()),
                                    .lower_bound = find_expression(message.lower_bound()),
                                    .upper_bound = find_expression(message.upper_bound()),
                                    .is_lower_inclusive = !message.is_lower_exclusive(),
                                    .is_upper_inclusive = !message.is_upper_exclusive()};
      if (message.has_subquery_index()) {
        check_field(message.subquery_index() < program_.subquery_count(), "subquery index");
        restriction.subquery_index = message.subquery_index();
        restriction.subquery_type = decode_type(message.subquery_type()).id;
      }
      restriction.like_pattern = find_expression(message.like_pattern());
      restriction.is_null = message.is_null();
      restriction.is_not_null = message.is_not_null();
      restrictions.push_back(std::move(restriction));
    }
    return restrictions;
  }

  [[nodiscard]] JoinNode decode_join(const Message::Join& join) const {
    JoinNode node;
    node.kind = decode_enum(join.kind(), JoinKind::kAnti, "join kind");
    node.condition = find_expression(join.condition());
    node.output_columns.assign(join.output_columns().begin(), join.output_columns().end());
    node.is_lookup = join.is_lookup();
    node.keeps_left_order = join.keeps_left_order();
    for (const Message::JoinKey& key : join.keys()) {
      node.keys.push_back(
          {.left = get_expression(key.left()), .right = get_expression(key.right())});
      if (!key.has_key_set_index()) continue;
      check_field(key.key_set_index() < program_.subquery_count(), "subquery index");
      node.keys.back().key_set_index = key.key_set_index();
    }
    return node;
  }

  [[nodiscard]] AggregateNode decode_aggregate(const Message::Aggregate& aggregate) const {
    AggregateNode node{
        .mode = decode_enum(aggregate.mode(), AggregateMode::kFinal, "aggregate mode"),
        .group_keys = get_expressions(aggregate.group_keys())};
    for (const Message::GroupingSet& set : aggregate.grouping_sets()) {
      check_field(!node.group_keys.empty(), "grouping set");
      for (const uint32_t index : set.omitted_keys()) {
        check_field(index < node.group_keys.size(), "group key index");
      }
      node.omitted_keys.emplace_back(set.omitted_keys().begin(), set.omitted_keys().end());
    }
    for (const Message::AggregateCall& call : aggregate.calls()) {
      node.aggregates.push_back(
          {.function = require_function(find_aggregate_by_signature(call.function_signature()),
                                        call.function_signature()),
           .arguments = get_expressions(call.arguments()),
           .filter = find_expression(call.filter()),
           .is_distinct = call.is_distinct()});
    }
    return node;
  }

  [[nodiscard]] SortNode decode_sort(const Message::Sort& sort) const {
    SortNode node;
    node.presorted_key_count = std::min<uint32_t>(sort.presorted_key_count(), sort.keys_size());
    for (const Message::SortKey& key : sort.keys()) {
      node.keys.push_back(
          {get_expression(key.expression()), key.is_descending(), key.is_nulls_first()});
    }
    return node;
  }

  [[nodiscard]] UpdateNode decode_update(const Message::Write& write) const {
    check_field(
        !write.returns_old_row() || write.returning_size() >= std::ssize(relation_->columns),
        "returned column count");
    check_field(!write.relocates_moved_rows() || relation_->is_partitioned(), "row movement");
    return {.assignments = decode_assignments(write),
            .check_constraints = decode_check_constraints(write),
            .returning = get_expressions(write.returning()),
            .indexes = decode_indexes(write),
            .strategy = static_cast<UpdateNode::Strategy>(write.update_strategy()),
            .returns_old_row = write.returns_old_row(),
            .relocates_moved_rows = write.relocates_moved_rows()};
  }

  [[nodiscard]] InsertNode decode_insert(const Message::Write& write) const {
    InsertNode node{relation_, decode_check_constraints(write), get_expressions(write.returning())};
    node.indexes = decode_indexes(write);
    node.is_restore = write.is_restore();
    if (write.has_conflict_condition()) {
      node.on_conflict = {decode_assignments(write),
                          find_expression(write.conflict_condition()),
                          {write.arbiters().begin(), write.arbiters().end()}};
      node.on_conflict->returns_old_row = write.returns_old_row();
      for (uint32_t index = 0; const uint32_t id : write.triggered_values()) {
        check_field(index < relation_->columns.size() && write.returns_old_row(),
                    "triggered value");
        node.on_conflict->triggered_assignments.push_back({index++, get_expression(id)});
      }
    }
    return node;
  }

  [[nodiscard]] std::vector<Assignment> decode_assignments(const Message::Write& write) const {
    check_field(write.assigned_columns_size() == write.assigned_values_size(), "assignment count");
    std::vector<Assignment> assignments;
    for (int index = 0; index < write.assigned_columns_size(); ++index) {
      check_field(write.assigned_columns(index) < relation_->columns.size(), "assigned column");
      assignments.push_back(
          {write.assigned_columns(index), get_expression(write.assigned_values(index))});
    }
    return assignments;
  }

  [[nodiscard]] ExpressionList decode_check_constraints(const Message::Write& write) const {
    ExpressionList conditions = get_expressions(write.check_constraints());
    check_field(conditions.size() >= relation_->check_constraints.size(), "constraint count");
    return conditions;
  }

  const Message& program_;
  std::shared_ptr<const RelationDescriptor> relation_;
  std::vector<std::shared_ptr<const RelationDescriptor>> joined_relations_;
  // Indexed by expression id.
  ExpressionList expressions_;
};

}  // namespace

FragmentProgram decode_fragment(std::string_view program) {
  google::protobuf::Arena arena;
  Message& message = *google::protobuf::Arena::CreateMessage<Message>(&arena);
  check_field(message.ParseFromArray(program.data(), static_cast<int>(program.size())), "encoding");
  if (message.format_version() != kFragmentFormatVersion) {
    throw SqlError(SqlState::kProtocolViolation, "plan fragment has format version {}; expected {}",
                   message.format_version(), kFragmentFormatVersion);
  }
  RecordTypeReferences record_types;
  const RecordTypeScope type_scope(&record_types);
  FragmentProgram decoded = FragmentDecoder(message).decode_program();
  decoded.record_types = std::move(record_types);
  return decoded;
}

}  // namespace tessera
