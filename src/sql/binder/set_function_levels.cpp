#include "sql/binder/set_function_levels.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/sql_error.h"
#include "sql/binder/select_binder.h"

namespace tessera {
namespace {

constexpr ExpressionKind kSetCall = ExpressionKind::kSetReturningCall;
constexpr size_t kMaxLevelCount = 32;

// For the index of each call that moves, its index in the subquery.
using CallIndexes = absl::flat_hash_map<uint32_t, uint32_t>;

bool has_nested_call(const FunctionScanNode& call) {
  return std::ranges::any_of(
      call.arguments, [](const auto& argument) { return argument->contains_kind(kSetCall); });
}

// Leaves a call without arguments in the query.
void take_call(BoundSelect& select, uint32_t index, std::vector<FunctionScanNode>& calls,
               CallIndexes& indexes) {
  if (indexes.try_emplace(index, calls.size()).second)
    calls.push_back(std::exchange(select.set_returning_calls[index], {}));
}

// Makes `uses`, which are over the source's columns, read them and the moved calls from a subquery.
void wrap_source(BoundSelect& select, const ExpressionUses& uses,
                 std::vector<FunctionScanNode> calls, const CallIndexes& indexes) {
  ExpressionList outputs;
  absl::flat_hash_map<std::pair<ExpressionKind, uint32_t>, uint32_t> output_indexes;
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      const bool is_moved_call = node->kind == kSetCall && indexes.contains(node->index);
      if (node->kind != ExpressionKind::kColumn && !is_moved_call) return nullptr;
      const auto [entry, is_new] =
          output_indexes.try_emplace({node->kind, node->index}, outputs.size());
      if (is_new)
        outputs.push_back(is_moved_call
                              ? make_expression(kSetCall, node->type, {}, indexes.at(node->index))
                              : node);
      return make_column(entry->second, node->type);
    });
  }
  auto subquery =
      std::make_unique<BoundSelect>(project_source(std::move(select.source), std::move(outputs)));
  subquery->where = std::exchange(select.where, nullptr);
  subquery->set_returning_calls = std::move(calls);
  select.source = std::move(subquery);
}

// Removes what take_call has left, and renumbers the other calls.
void remove_taken_calls(BoundSelect& select) {
  std::vector<FunctionScanNode>& calls = select.set_returning_calls;
  const auto is_taken = [](const FunctionScanNode& call) { return call.arguments.empty(); };
  for (ExpressionPtr* use : list_output_uses(select)) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != kSetCall) return nullptr;
      if (is_taken(calls[node->index])) {
        throw SqlError(
            SqlState::kGroupingError,
            "a set-returning function within a group key must appear in the GROUP BY clause");
      }
      return make_expression(
          kSetCall, node->type, {},
          node->index - std::count_if(calls.begin(), calls.begin() + node->index, is_taken));
    });
  }
  std::erase_if(calls, is_taken);
}

}  // namespace

void separate_nested_calls(BoundSelect& select) {
  for (size_t level = 0; std::ranges::any_of(select.set_returning_calls, has_nested_call);
       ++level) {
    if (select.grouping || !select.windows.empty() || level == kMaxLevelCount) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "nested set-returning functions are not supported with grouping, with windows "
                     "or beyond {} levels",
                     kMaxLevelCount);
    }
    std::vector<FunctionScanNode> calls;
    CallIndexes indexes;
    for (uint32_t index = 0; index < select.set_returning_calls.size(); ++index) {
      if (!has_nested_call(select.set_returning_calls[index]))
        take_call(select, index, calls, indexes);
    }
    wrap_source(select, list_output_uses(select), std::move(calls), indexes);
    remove_taken_calls(select);
  }
}

void separate_grouped_calls(BoundSelect& select, absl::FunctionRef<void()> bind_grouping) {
  std::vector<FunctionScanNode> calls;
  CallIndexes indexes;
  AggregateNode& grouping = select.grouping.value();
  for (const ExpressionPtr& key : grouping.group_keys) {
    visit_expression(*key, [&](const Expression& node) {
      if (node.kind == kSetCall) take_call(select, node.index, calls, indexes);
    });
  }
  for (const FunctionScanNode& call : calls) {
    for (const ExpressionPtr& argument : call.arguments) {
      if (argument->contains_kind(kSetCall))
        throw SqlError(SqlState::kFeatureNotSupported,
                       "nested set-returning functions are not supported in GROUP BY");
      if (argument->contains_kind(ExpressionKind::kAggregate))
        throw SqlError(SqlState::kGroupingError, "aggregate functions are not allowed in GROUP BY");
      if (argument->contains_kind(ExpressionKind::kWindowCall))
        throw SqlError(SqlState::kWindowingError, "window functions are not allowed in GROUP BY");
    }
  }
  bind_grouping();
  if (calls.empty()) return;
  wrap_source(select, list_uses(grouping), std::move(calls), indexes);
  remove_taken_calls(select);
}

}  // namespace tessera
