#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/commands/copy/copy_options.h"
#include "pgwire/session.h"

namespace tessera {

// The limit for a line, or binary row, on a coordinator with little memory.
inline constexpr size_t kMaxCopyLineSize = size_t{128} << 20;

// Splits the records that a CopyRecordReader returns into fields.
class CopyFieldSplitter {
 public:
  // `options` must outlive this object.
  explicit CopyFieldSplitter(const CopyOptions& options) : options_(options) {}

  // Throws SqlError unless `record` has one field for each column.
  void split_record(std::string_view record);
  // Throws SqlError unless `line` has the columns' names.
  void check_header(std::string_view line);

  // Valid until the next split_record, and as long as the record.
  [[nodiscard]] std::span<const WireValue> get_fields() const { return fields_; }
  // Whether split_record has failed only because fields are missing after those of get_fields.
  [[nodiscard]] bool has_incomplete_row() const { return has_incomplete_row_; }

 private:
  void split_line(std::string_view line, bool is_header);
  void split_text_line(std::string_view line);
  void split_csv_line(std::string_view line, bool is_header);
  void split_binary_row(std::string_view row);
  // These two return the field that starts with `prefix` and continues at `index`, which they
  // advance to its end.
  std::string_view unescape_field(std::string_view line, std::string_view prefix, size_t& index);
  std::string_view unquote_field(std::string_view line, std::string_view prefix, size_t& index);

  const CopyOptions& options_;
  bool has_incomplete_row_ = false;
  // The unescaped fields. Its capacity is reserved first, so views stay valid while it grows.
  std::string field_storage_;
  std::vector<WireValue> fields_;
};

// Splits the input of COPY FROM into records: lines, or binary rows. The result does not depend on
// how the input is divided into chunks, and each byte is scanned once. Malformed input throws
// SqlError.
class CopyRecordReader {
 public:
  // `options` must outlive this object. A record above `max_line_size` gets 54000.
  explicit CopyRecordReader(const CopyOptions& options, size_t max_line_size = kMaxCopyLineSize)
      : options_(options), max_line_size_(max_line_size) {}

  void append_input(std::string_view data);
  void finish_input() { is_input_finished_ = true; }
  // Returns nothing if the next record needs more input, or at the end of the data. The result is
  // valid until the next append_input.
  std::optional<std::string_view> read_record();

  // Frees the memory of a long record. It invalidates the result of read_record.
  void release_long_record();

  // The bytes of the incomplete record that read_record has seen.
  [[nodiscard]] size_t get_scanned_size() const {
    return is_row_started_ && !has_read_end_marker_ ? input_.size() - row_offset_ : 0;
  }
  // The one-based line, or binary row, of the last record or error.
  [[nodiscard]] uint64_t get_line_number() const { return line_number_; }
  // The text of that line if it is complete and valid UTF-8.
  [[nodiscard]] std::optional<std::string_view> get_line() const { return line_; }

 private:
  enum class LineEnd : uint8_t { kUnknown, kNewline, kCarriageReturn, kBoth };

  void erase_consumed_input();
  std::optional<std::string_view> read_line();
  size_t consume_line_end(size_t offset);
  [[nodiscard]] bool is_end_marker(size_t offset) const;
  std::string_view take_line(size_t end_offset, size_t next_offset);
  bool parse_binary_header();
  std::optional<std::string_view> read_binary_row();

  const CopyOptions& options_;
  const size_t max_line_size_;
  std::string input_;
  // The current row starts at `row_offset_`, and has been scanned up to `scan_offset_`.
  size_t row_offset_ = 0;
  size_t scan_offset_ = 0;
  bool is_in_quotes_ = false;
  bool is_row_started_ = false;
  bool is_input_finished_ = false;
  bool has_read_header_ = false;
  bool has_read_end_marker_ = false;
  LineEnd line_end_ = LineEnd::kUnknown;
  size_t scanned_binary_field_count_ = 0;
  uint64_t line_number_ = 0;
  std::optional<std::string_view> line_;
};

}  // namespace tessera
