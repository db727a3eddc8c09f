#include "coordinator/commands/copy/record_block.h"

#include <utility>

#include "common/allocation_tracking.h"
#include "coordinator/commands/copy/compact_value.h"
#include "coordinator/commands/copy/copy_parser.h"
#include "runtime/computation.h"
#include "sql/executor/dml/row_errors.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr size_t kMaxContextCharacterCount = 100;
constexpr size_t kMaxUnchargedExpansionFactor = 4;

Value decode_field(const CopyInputFormat& format, const WireValue& field, size_t index) {
  const DataType type = format.relation->columns[format.column_indexes[index]].type;
  const WireFormat field_format = format.get_field_format();
  if (format.format_context.is_restore && field_format == WireFormat::kText && field &&
      is_compact_value(*field, type.id))
    return parse_compact_value(*field, type.id, format.format_context);
  return decode_wire_value(field, field_format, type, format.format_context);
}

void convert_record(const CopyInputFormat& format, std::string_view record, uint64_t line_number,
                    CopyFieldSplitter& splitter, std::span<Value> row) {
  const WireFormat field_format = format.get_field_format();
  const auto decode_fields = [&] {
    const std::span<const WireValue> fields = splitter.get_fields();
    size_t index = 0;
    try {
      for (; index < fields.size(); ++index) {
        if (index > 0 && row[index - 1].get_memory_size() > kBatchByteCount) check_allocations();
        row[index] = decode_field(format, fields[index], index);
      }
    } catch (SqlError& error) {
      error.context = format.describe_position(
          line_number, field_format == WireFormat::kText ? fields[index] : WireValue(), index);
      throw;
    }
  };
  try {
    splitter.split_record(record);
  } catch (SqlError& error) {
    // As in PostgreSQL, an invalid field is reported before a later one that is missing.
    if (splitter.has_incomplete_row()) decode_fields();
    error.context = format.describe_position(line_number, record);
    throw;
  }
  decode_fields();
}

}  // namespace

size_t CopyInputFormat::compute_padding_size() const {
  size_t byte_count = 0;
  for (const uint32_t index : column_indexes) {
    const DataType type = relation->columns[index].type;
    if (type.id == TypeId::kBpchar) byte_count += std::max(type.typmod, 0);
  }
  return byte_count;
}

std::string CopyInputFormat::describe_position(uint64_t line_number, WireValue excerpt,
                                               std::optional<size_t> field_index) const {
  std::string text = "COPY " + relation->name;
  if (line_number > 0) text += fmt::format(", line {}", line_number);
  if (field_index) text += ", column " + relation->columns[column_indexes[*field_index]].name;
  if (!excerpt) return text;
  const size_t size = get_character_offset(*excerpt, kMaxContextCharacterCount);
  return fmt::format(R"({}: "{}{}")", text, excerpt->substr(0, size),
                     size < excerpt->size() ? "..." : "");
}

void RecordBlock::add_record(std::string_view record, int64_t ordinal) {
  if (records_.empty()) data_.reserve(std::min(record.size() * kBatchRowCount, kBatchByteCount));
  data_ += record;
  records_.push_back({data_.size(), ordinal});
}

void RecordBlock::start_conversion(EventLoop& loop) {
  loop.submit_blocking(
      BlockingPool::kComputation,
      [self = shared_from_this()] {
        if (!self->is_claimed_.exchange(true)) self->convert_records();
      },
      [self = shared_from_this()] {
        self->has_thread_finished_ = true;
        self->thread_finished_.notify_all();
      });
}

Task<std::optional<RecordBlock::Failure>> RecordBlock::take_rows(EventLoop& loop, RowBatch& batch) {
  if (!is_claimed_.exchange(true)) {
    co_await run_computation(loop, [this] { convert_records(); });
  } else {
    while (!has_thread_finished_) co_await thread_finished_.wait_for_notification(loop);
  }
  if (exception_) std::rethrow_exception(exception_);
  batch = std::move(rows_);
  co_return std::move(failure_);
}

void RecordBlock::convert_records() noexcept {
  size_t index = 0;
  try {
    CopyFieldSplitter splitter(format_->options);
    rows_.reset_rows(format_->column_indexes.size());
    rows_.reserve_rows(records_.size());
    const auto convert_all_records = [&] {
      for (size_t offset = 0; index < records_.size(); offset = records_[index++].end_offset) {
        const auto& [end_offset, ordinal] = records_[index];
        convert_record(*format_, std::string_view(data_).substr(offset, end_offset - offset),
                       get_row_position(ordinal), splitter, rows_.append_row());
        check_allocations();
      }
    };
    const size_t uncharged_size = kMaxSmallChargeSize + kMaxUnchargedExpansionFactor * data_.size();
    track_allocations(convert_all_records, [&](size_t byte_count) {
      expansion_charge_.set_size(byte_count - std::min(byte_count, uncharged_size));
    });
  } catch (SqlError& error) {
    rows_.truncate_rows(index);
    failure_ = {std::move(error), records_[index].ordinal};
  } catch (...) {
    exception_ = std::current_exception();
  }
}

}  // namespace tessera
