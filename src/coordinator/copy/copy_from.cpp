#include "coordinator/copy/copy_from.h"

#include <algorithm>

#include "coordinator/access_control/query_authorization.h"
#include "coordinator/copy/copy_parser.h"
#include "coordinator/copy/staged_copy.h"
#include "sql/executor/dml/constraints.h"
#include "sql/planner/planner.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr size_t kMaxContextCharacterCount = 100;

std::string quote_for_context(std::string_view text) {
  const size_t size = get_character_offset(text, kMaxContextCharacterCount);
  return fmt::format(R"("{}{}")", text.substr(0, size), size < text.size() ? "..." : "");
}

WireFormat get_field_format(const CopyOptions& options) {
  return options.format == CopyFormat::kBinary ? WireFormat::kBinary : WireFormat::kText;
}

// Maps row indexes to line numbers. Only a row that does not end on the line after its predecessor
// needs an entry.
class LineNumberIndex {
 public:
  void add_row(uint64_t line_number) {
    if (entries_.empty() || line_number != last_line_number_ + 1) {
      entries_.push_back({row_count_, line_number});
    }
    last_line_number_ = line_number;
    ++row_count_;
  }

  // `row_index` must have been added.
  [[nodiscard]] uint64_t get_line_number(uint64_t row_index) const {
    const Entry& entry =
        *std::prev(std::ranges::upper_bound(entries_, row_index, {}, &Entry::row_index));
    return entry.line_number + (row_index - entry.row_index);
  }

 private:
  struct Entry {
    uint64_t row_index;
    uint64_t line_number;
  };

  std::vector<Entry> entries_;
  uint64_t row_count_ = 0;
  uint64_t last_line_number_ = 0;
};

// Converts the client's CopyData messages to rows.
class ClientRowSource final : public RowSource {
 public:
  ClientRowSource(SessionContext& session, const PlannedCopy& copy, const CopyOptions& options,
                  LineNumberIndex& line_numbers)
      : client_(session.client),
        progress_(session.progress),
        line_numbers_(line_numbers),
        copy_(copy),
        format_(get_field_format(options)),
        format_context_(session.transaction.get_format_context()),
        parser_(options) {}

  Task<bool> read_rows(RowBatch& batch) override {
    size_t byte_count = 0;
    while (batch.get_row_count() < kBatchRowCount && byte_count < kBatchByteCount) {
      if (parse_row(batch, byte_count)) continue;
      if (is_input_finished_) co_return false;
      if (const std::optional<std::string_view> data = co_await client_.read_copy_data()) {
        parser_.append_input(*data);
        progress_.add_copied_data(0, data->size());
        // Ending the batch lets the executor notice a cancellation, however long the line is.
        byte_count += data->size();
      } else {
        parser_.finish_input();
        is_input_finished_ = true;
      }
    }
    co_return true;
  }

 private:
  bool parse_row(RowBatch& batch, size_t& byte_count) {
    try {
      if (!parser_.parse_row()) return false;
    } catch (SqlError& error) {
      // As in PostgreSQL, an invalid field is reported before a later one that is missing.
      for (size_t index = 0; parser_.has_incomplete_row() && index < parser_.get_fields().size();
           ++index)
        std::ignore = decode_field(index);
      error.context = describe_input_position(std::nullopt);
      throw;
    }
    line_numbers_.add_row(parser_.get_line_number());
    progress_.add_copied_data(1, 0);
    const std::span<Value> row = batch.append_row();
    for (size_t index = 0; index < row.size(); ++index) {
      row[index] = decode_field(index);
      byte_count += row[index].get_memory_size();
    }
    return true;
  }

  [[nodiscard]] Value decode_field(size_t index) const {
    try {
      return decode_wire_value(parser_.get_fields()[index], format_, get_column(index).type,
                               format_context_);
    } catch (SqlError& error) {
      error.context = describe_input_position(index);
      throw;
    }
  }

  [[nodiscard]] const ColumnDescriptor& get_column(size_t field_index) const {
    return copy_.relation->columns[copy_.column_indexes[field_index]];
  }

  [[nodiscard]] std::string describe_input_position(std::optional<size_t> field_index) const {
    std::string text = "COPY " + copy_.relation->name;
    if (parser_.get_line_number() > 0) text += fmt::format(", line {}", parser_.get_line_number());
    WireValue excerpt = parser_.get_line();
    if (field_index) {
      text += ", column " + get_column(*field_index).name;
      if (format_ == WireFormat::kText) excerpt = parser_.get_fields()[*field_index];
    }
    return excerpt ? text + ": " + quote_for_context(*excerpt) : text;
  }

  SessionClient& client_;
  SessionProgress& progress_;
  LineNumberIndex& line_numbers_;
  const PlannedCopy& copy_;
  const WireFormat format_;
  const FormatContext format_context_;
  CopyParser parser_;
  bool is_input_finished_ = false;
};

}  // namespace

Task<uint64_t> copy_from_client(SessionContext& session, const ast::CopyStatement& statement) {
  // The input cannot be read again, so a stale descriptor could not be repaired by a retry.
  DescriptorPtr tables[1];
  while (true) {
    tables[0] =
        co_await session.catalog.find_table(statement.table, SessionCatalog::Source::kCatalog);
    if (!tables[0] || session.access_share_locks.try_lock_tables(tables)) break;
    co_await session.access_share_locks.lock_tables(tables);
  }
  std::vector<RelationUse> uses;
  const PlannedCopy copy = plan_copy_from(statement, session.create_binding_context(tables, &uses));
  co_await authorize_relation_uses(session, uses);
  if (tables[0]->persistence != RelationPersistence::kTemporary ||
      tables[0]->kind != RelationKind::kTable)
    session.transaction.check_writable("COPY FROM");
  std::vector<std::string> column_names;
  column_names.reserve(copy.column_indexes.size());
  for (const uint32_t index : copy.column_indexes) {
    column_names.push_back(copy.relation->columns[index].name);
  }
  const CopyOptions options = resolve_copy_options(statement.options, true, column_names);
  if (options.requests_freeze && !session.catalog.has_created_relation(copy.relation->id)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "cannot perform COPY FREEZE because the table was not created or truncated in "
                   "the current transaction");
  }

  const SessionProgress::Scope progress(session.progress, "COPY FROM", copy.relation.get());
  session.progress.start_phase("copying rows");
  LineNumberIndex line_numbers;
  ClientRowSource input(session, copy, options, line_numbers);
  session.statement_uses_tables = true;
  session.client.send_copy_in_response(get_field_format(options), column_names.size());
  try {
    co_return co_await insert_copy_rows(session, statement, copy, input);
  } catch (SqlError& error) {
    if (const std::optional<uint64_t> row_index = take_input_row_index(error)) {
      error.context = fmt::format("COPY {}, line {}", copy.relation->name,
                                  line_numbers.get_line_number(*row_index));
    } else if (error.context.empty()) {
      error.context = "COPY " + copy.relation->name;
    }
    throw;
  }
}

}  // namespace tessera
