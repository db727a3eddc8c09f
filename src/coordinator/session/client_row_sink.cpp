#include "coordinator/session/client_row_sink.h"

#include "coordinator/commands/copy/compact_value.h"
#include "coordinator/state/session_computation.h"
#include "runtime/computation.h"
#include "sql/parser/copy_statement.h"
#include "types/large_value_scope.h"

namespace tessera {

void ClientRowSink::start_attempt(const CompiledStatement& compiled) {
  compiled_ = &compiled;
  columns_ = compiled.result_columns;
  formats_ = portal_.result_formats;
  copy_progress_.reset();
  if (const auto* copy = compiled.find_node<ast::CopyStatement>()) prepare_copy(*copy);
}

void ClientRowSink::replace_columns(const std::vector<ResultColumn>& columns) {
  dumped_columns_ = columns;
  columns_ = dumped_columns_;
}

bool ClientRowSink::try_write_rows(RowBatch& batch, bool has_more) {
  next_index_ = 0;
  has_more_ = has_more;
  if (batch.get_row_count() > 0) send_rows(batch);
  return next_index_ == batch.get_row_count() && !(has_more && should_flush());
}

Task<> ClientRowSink::finish_rows(RowBatch& batch) {
  while (next_index_ < batch.get_row_count()) {
    if (should_flush()) co_await session_.client.flush_output();
    const size_t first_index = next_index_;
    send_rows(batch);
    if (next_index_ == first_index) co_await send_large_row(batch.get_row(next_index_++));
  }
  if (has_more_ && should_flush()) co_await session_.client.flush_output();
}

bool ClientRowSink::is_transaction_committed() const {
  return session_.transaction.get_distributed_transaction().get_committed_id() != 0;
}

// A flush can be canceled. The rows of a committed request are all in memory already.
bool ClientRowSink::should_flush() const {
  return session_.client.is_output_full() && !is_transaction_committed();
}

void ClientRowSink::send_rows(const RowBatch& batch) {
  const FormatContext context = create_format_context();
  const auto reject_large_row = [](size_t) { throw LongCall(); };
  const LargeValueScope scope(reject_large_row);
  while (next_index_ < batch.get_row_count()) {
    try {
      send_values(session_.loop.row_encoder.encode_values(batch.get_row(next_index_), columns_,
                                                          formats_, context));
    } catch (const LongCall&) {
      break;
    }
    ++next_index_;
    if (session_.client.is_output_full()) break;
  }
}

Task<> ClientRowSink::send_large_row(std::span<const Value> row) {
  const bool has_committed = is_transaction_committed();
  FormatContext context = create_format_context();
  const bool is_backup = is_backup_copy();
  // The ordinary text of a large row can exceed the limits that a dump must meet to be loaded.
  context.is_restore |= copy_options_ && session_.system_catalog.is_dump_transaction();
  RowEncoder encoder;
  std::span<const WireValue> values;
  const auto encode_row = [&] {
    values = is_backup && copy_options_->format != CopyFormat::kBinary
                 ? encode_backup_row(encoder, row, context)
                 : encoder.encode_values(row, columns_, formats_, context);
  };
  if (is_backup && session_.settings.get_current_role().is_superuser) {
    // No stored row may fail a backup.
    co_await run_computation(session_.loop.event_loop, encode_row);
  } else {
    // After a commit, 53200 would lose the result, so only an unusual expansion is charged.
    constexpr size_t kMaxUnchargedExpansionFactor = 8;
    const ComputationOptions options{
        .is_cancelable = !has_committed,
        .uncharged_size =
            has_committed ? kMaxUnchargedExpansionFactor * get_row_memory_size(row) : 0};
    co_await run_session_computation(session_, encode_row, options);
  }
  if (!copy_options_) co_return send_values(values);
  if (row_count_++ == 0) start_result();
  const auto escape_row = [&] { append_copy_row(*copy_options_, values, copy_data_); };
  co_await run_computation(session_.loop.event_loop, escape_row);
  send_copy_row();
}

void ClientRowSink::finish_result() {
  if (row_count_ == 0) start_result();
  if (!copy_options_) return;
  append_copy_trailer(*copy_options_, copy_data_);
  send_copy_data();
  session_.client.send_copy_done();
}

void ClientRowSink::prepare_copy(const ast::CopyStatement& copy) {
  static constexpr WireFormat kBinaryFormats[] = {WireFormat::kBinary};
  if (!compiled_->plan->returns_rows()) {
    throw SqlError(SqlState::kFeatureNotSupported, "COPY query must have a RETURNING clause");
  }
  columns_ = compiled_->plan->result_columns;
  std::vector<std::string> column_names;
  column_names.reserve(columns_.size());
  for (const ResultColumn& column : columns_) column_names.push_back(column.name);
  copy_options_ =
      std::make_unique<CopyOptions>(resolve_copy_options(copy.options, false, column_names));
  formats_ = {kBinaryFormats, copy_options_->format == CopyFormat::kBinary ? 1U : 0U};
  const auto& relations = compiled_->plan->relations;
  copy_progress_ = std::make_unique<SessionProgress::Scope>(
      session_.progress, "COPY TO",
      copy.table.name.empty() || relations.empty() ? nullptr : relations.front().get());
  session_.progress.start_phase("copying rows");
}

void ClientRowSink::start_result() {
  if (copy_options_) {
    session_.client.send_copy_out_response(get_wire_format(formats_, 0), columns_.size());
    append_copy_header(*copy_options_, copy_data_);
    // Clients expect one line per message, and the binary header together with the first row.
    if (copy_options_->format != CopyFormat::kBinary) send_copy_data();
  } else if (portal_.sends_description && compiled_->returns_rows) {
    session_.client.send_row_description(
        session_.loop.row_encoder.describe_columns(columns_, formats_));
  }
}

bool ClientRowSink::is_backup_copy() const {
  const auto* copy = compiled_->find_node<ast::CopyStatement>();
  return copy != nullptr && includes_generated_columns(*copy);
}

FormatContext ClientRowSink::create_format_context() const {
  FormatContext context = session_.transaction.get_format_context();
  context.is_restore = is_backup_copy();
  return context;
}

std::span<const WireValue> ClientRowSink::encode_backup_row(RowEncoder& encoder,
                                                            std::span<const Value> row,
                                                            const FormatContext& context) const {
  Row values(row.begin(), row.end());
  std::vector<ResultColumn> columns(columns_.begin(), columns_.end());
  for (size_t index = 0; index < row.size(); ++index) {
    DataType& type = columns[index].type;
    if (row[index].is_null() || !has_compact_form(type.id)) continue;
    values[index] = Value::from_string(format_compact_value(row[index], type.id, context));
    type = TypeId::kText;
  }
  return encoder.encode_values(values, columns, formats_, context);
}

void ClientRowSink::send_values(std::span<const WireValue> values) {
  if (row_count_++ == 0) start_result();
  if (!copy_options_) return session_.client.send_data_row(values);
  append_copy_row(*copy_options_, values, copy_data_);
  send_copy_row();
}

void ClientRowSink::send_copy_row() {
  session_.progress.add_copied_data(1, copy_data_.size());
  send_copy_data();
}

void ClientRowSink::send_copy_data() {
  if (!copy_data_.empty()) session_.client.send_copy_data(copy_data_);
  copy_data_.clear();
}

}  // namespace tessera
