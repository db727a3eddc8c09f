#include "sql/executor/operators/window_partition.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tessera {

namespace {

// Larger offsets are equivalent, and sums with this one cannot overflow.
constexpr int64_t kMaxOffset = int64_t{1} << 62;

bool is_invalid_offset(const Value& offset) {
  switch (offset.get_kind()) {
    case ValueKind::kInteger:
      return offset.get_integer() < 0;
    case ValueKind::kFloat:
      return !(offset.get_float() >= 0);
    case ValueKind::kNumeric:
      return offset.get_numeric_form() == NumericForm::kNan ||
             compare_values(offset, Value::from_numeric(0)) < 0;
    default:
      return compare_values(offset, Value::from_interval({})) < 0;
  }
}

bool is_nan(const Value& value) {
  if (value.get_kind() == ValueKind::kFloat) return std::isnan(value.get_float());
  return value.get_kind() == ValueKind::kNumeric && value.get_numeric_form() == NumericForm::kNan;
}

}  // namespace

void WindowPartition::evaluate_offsets() {
  start_offset_ = evaluate_offset(node_.frame.start, "starting");
  end_offset_ = evaluate_offset(node_.frame.end, "ending");
}

int64_t WindowPartition::evaluate_offset(const FrameBound& bound, std::string_view bound_name) {
  if (!bound.offset) return 0;
  const Value offset = evaluate_expression(*bound.offset, {}, context_);
  if (offset.is_null()) {
    throw SqlError(SqlState::kNullValueNotAllowed, "frame {} offset must not be null", bound_name);
  }
  if (is_invalid_offset(offset)) {
    throw SqlError(SqlState::kInvalidPrecedingOrFollowingSize,
                   "frame {} offset must not be negative", bound_name);
  }
  if (node_.frame.mode == WindowFrame::Mode::kRange) return 0;
  const int64_t count = std::min(offset.get_integer(), kMaxOffset);
  return bound.kind == FrameBound::Kind::kPreceding ? -count : count;
}

void WindowPartition::clear_rows() {
  rows_.truncate_rows(0);
  group_indexes_.clear();
  group_starts_.clear();
  memory_.release_all_bytes();
}

bool WindowPartition::accepts_row(std::span<const Value> row) const {
  return get_row_count() == 0 ||
         std::ranges::all_of(node_.partition_keys, [&](const ExpressionPtr& key) {
           return are_values_equal(row[key->index], get_row(0)[key->index]);
         });
}

void WindowPartition::append_row(std::span<const Value> row) {
  const size_t index = get_row_count();
  if (index == 0) rows_.reset_rows(row.size());
  const auto is_equal_to_previous = [&](const SortKey& key) {
    return are_values_equal(row[key.expression->index], get_row(index - 1)[key.expression->index]);
  };
  if (index == 0 || !std::ranges::all_of(node_.order_keys, is_equal_to_previous)) {
    group_starts_.push_back(index);
  }
  group_indexes_.push_back(group_starts_.size() - 1);
  memory_.reserve_bytes(get_row_memory_size(row) + 2 * sizeof(size_t));
  std::ranges::copy(row, rows_.append_row().begin());
}

size_t WindowPartition::get_group_start(int64_t group_index) const {
  if (group_index < 0) return 0;
  return group_index < std::ssize(group_starts_) ? group_starts_[group_index] : get_row_count();
}

WindowPartition::Range WindowPartition::get_peers(size_t row_index) const {
  const auto group_index = static_cast<int64_t>(group_indexes_[row_index]);
  return {get_group_start(group_index), get_group_start(group_index + 1)};
}

WindowPartition::Range WindowPartition::find_frame(size_t row_index) const {
  const size_t start = find_bound(row_index, /*is_end=*/false);
  return {start, std::max(start, find_bound(row_index, /*is_end=*/true))};
}

bool WindowPartition::is_frame_complete(size_t row_index) const {
  if (node_.frame.end.kind == FrameBound::Kind::kUnbounded) return false;
  if (node_.frame.mode != WindowFrame::Mode::kRows)
    return find_frame(row_index).end < get_row_count();
  return std::cmp_less(static_cast<int64_t>(row_index) + end_offset_, get_row_count());
}

size_t WindowPartition::find_bound(size_t row_index, bool is_end) const {
  const FrameBound& bound = is_end ? node_.frame.end : node_.frame.start;
  if (bound.kind == FrameBound::Kind::kUnbounded) return is_end ? get_row_count() : 0;
  if (bound.range_limit) return find_range_bound(bound, row_index, is_end);
  const int64_t offset = is_end ? end_offset_ + 1 : start_offset_;
  if (node_.frame.mode == WindowFrame::Mode::kRows) {
    return std::clamp<int64_t>(static_cast<int64_t>(row_index) + offset, 0,
                               static_cast<int64_t>(get_row_count()));
  }
  return get_group_start(static_cast<int64_t>(group_indexes_[row_index]) + offset);
}

size_t WindowPartition::find_range_bound(const FrameBound& bound, size_t row_index,
                                         bool is_end) const {
  const SortKey& key = node_.order_keys[0];
  const auto get_key = [&](size_t index) {
    return get_row(index).subspan(key.expression->index, 1);
  };
  if (get_key(row_index)[0].is_null()) {
    return is_end ? get_peers(row_index).end : get_peers(row_index).start;
  }
  const Value limit = evaluate_expression(*bound.range_limit, get_key(row_index), context_);
  // An infinite offset from the opposite infinity reaches every number.
  const bool includes_all_numbers = is_nan(limit) && !is_nan(get_key(row_index)[0]);
  const auto first_group = std::ranges::partition_point(group_starts_, [&](size_t index) {
    const Value value = evaluate_expression(*bound.range_key, get_key(index), context_);
    if (value.is_null()) return key.is_nulls_first;
    const int order = includes_all_numbers ? int{is_nan(value)} : compare_values(value, limit);
    return order == 0 ? is_end : (order > 0) == key.is_descending;
  });
  return get_group_start(first_group - group_starts_.begin());
}

bool WindowPartition::is_excluded(size_t index, size_t current_index) const {
  using Exclusion = WindowFrame::Exclusion;
  const Exclusion exclusion = node_.frame.exclusion;
  if (index == current_index) {
    return exclusion == Exclusion::kCurrentRow || exclusion == Exclusion::kGroup;
  }
  return (exclusion == Exclusion::kGroup || exclusion == Exclusion::kTies) &&
         group_indexes_[index] == group_indexes_[current_index];
}

}  // namespace tessera
