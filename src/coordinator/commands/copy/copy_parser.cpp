#include "coordinator/commands/copy/copy_parser.h"

#include <absl/strings/ascii.h>
#include <boost/endian/conversion.hpp>

#include <array>
#include <bit>
#include <cstring>

#include "types/utf8.h"

namespace tessera {
namespace {

// The longest end-of-copy marker: backslash, period, carriage return, newline.
constexpr size_t kMaxMarkerSize = 4;

[[noreturn]] void throw_format_error(std::string_view message, std::string hint = "") {
  throw SqlError(SqlState::kBadCopyFileFormat, "{}", message).with_hint(std::move(hint));
}

void check_line_size(size_t size, size_t max_size) {
  if (size > max_size) {
    throw SqlError(SqlState::kProgramLimitExceeded, "COPY line is longer than {} bytes", max_size);
  }
}

template <typename Integer>
Integer load_big_endian(std::string_view bytes, size_t offset) {
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(bytes.data()) + offset);
}

// Returns the first offset from `offset` whose byte is one of `bytes`, or the size of `text`. It
// tests 16 bytes at a time, because most bytes of the input are ordinary.
template <typename... Bytes>
size_t find_any_byte(std::string_view text, size_t offset, Bytes... bytes) {
  static_assert(std::endian::native == std::endian::little);
  using Vector [[gnu::vector_size(16)]] = char;
  for (; offset + sizeof(Vector) <= text.size(); offset += sizeof(Vector)) {
    Vector vector;
    std::memcpy(&vector, text.data() + offset, sizeof(vector));
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(((vector == bytes) | ...));
    if (low != 0) return offset + std::countr_zero(low) / 8;
    if (high != 0) return offset + sizeof(low) + std::countr_zero(high) / 8;
  }
  while (offset < text.size() && ((text[offset] != bytes) && ...)) ++offset;
  return offset;
}

bool is_octal_digit(char byte) { return byte >= '0' && byte <= '7'; }

// Decodes the sequence that follows a backslash at `index` of `line`, and advances `index`.
char decode_escape(std::string_view line, size_t& index) {
  const char first = line[index++];
  int code = 0;
  if (is_octal_digit(first)) {
    code = first - '0';
    for (int count = 0; count < 2 && index < line.size() && is_octal_digit(line[index]); ++count) {
      code = code * 8 + (line[index++] - '0');
    }
    return static_cast<char>(code);
  }
  if (first == 'x' && index < line.size() && absl::ascii_isxdigit(line[index])) {
    for (int count = 0; count < 2 && index < line.size() && absl::ascii_isxdigit(line[index]);
         ++count) {
      const char digit = absl::ascii_tolower(line[index++]);
      code = code * 16 + (digit <= '9' ? digit - '0' : digit - 'a' + 10);
    }
    return static_cast<char>(code);
  }
  const size_t control_index = std::string_view("bfnrtv").find(first);
  return control_index == std::string_view::npos ? first : "\b\f\n\r\t\v"[control_index];
}

}  // namespace

void CopyRecordReader::append_input(std::string_view data) {
  line_.reset();
  if (has_read_end_marker_ && options_.format != CopyFormat::kBinary) return;
  erase_consumed_input();
  input_ += data;
}

void CopyRecordReader::erase_consumed_input() {
  input_.erase(0, row_offset_);
  scan_offset_ -= row_offset_;
  row_offset_ = 0;
}

void CopyRecordReader::release_long_record() {
  line_.reset();
  erase_consumed_input();
  input_.shrink_to_fit();
}

std::optional<std::string_view> CopyRecordReader::read_record() {
  if (options_.format == CopyFormat::kBinary)
    return has_read_header_ || parse_binary_header() ? read_binary_row() : std::nullopt;
  if (options_.header != CopyHeader::kNone && !has_read_header_) {
    const std::optional<std::string_view> header = read_line();
    if (!header && !is_input_finished_) return std::nullopt;
    if (options_.header == CopyHeader::kMatch)
      CopyFieldSplitter(options_).check_header(header.value_or(""));
    has_read_header_ = true;
  }
  return read_line();
}

std::optional<std::string_view> CopyRecordReader::read_line() {
  line_.reset();
  if (has_read_end_marker_) return std::nullopt;
  if (!std::exchange(is_row_started_, true)) ++line_number_;
  const bool is_csv = options_.format == CopyFormat::kCsv;
  // Bytes are only examined when the longest sequence that can start there has arrived.
  const size_t scan_end =
      is_input_finished_ ? input_.size() : input_.size() - std::min(input_.size(), kMaxMarkerSize);
  for (; scan_offset_ < scan_end; ++scan_offset_) {
    scan_offset_ = find_any_byte({input_.data(), scan_end}, scan_offset_, '\n', '\r', '\\',
                                 options_.quote, options_.escape);
    if (scan_offset_ == scan_end) break;
    const char byte = input_[scan_offset_];
    if (is_in_quotes_) {
      const char next_byte = input_[scan_offset_ + 1];
      if (byte == options_.escape && byte != options_.quote &&
          (next_byte == options_.quote || next_byte == options_.escape)) {
        ++scan_offset_;
      } else if (byte == options_.quote) {
        is_in_quotes_ = false;
      } else if (byte == (line_end_ == LineEnd::kNewline ? '\n' : '\r')) {
        ++line_number_;
      }
    } else if (is_csv && byte == options_.quote) {
      is_in_quotes_ = true;
    } else if (byte == '\n' || byte == '\r') {
      return take_line(scan_offset_, consume_line_end(scan_offset_));
    } else if (byte == '\\' && (!is_csv || scan_offset_ == row_offset_)) {
      if (is_end_marker(scan_offset_)) {
        has_read_end_marker_ = true;
        if (scan_offset_ == row_offset_) return std::nullopt;
        return take_line(scan_offset_, scan_offset_);
      }
      if (!is_csv) ++scan_offset_;
    }
  }
  check_line_size(input_.size() - row_offset_, max_line_size_);
  if (!is_input_finished_ || row_offset_ == input_.size()) return std::nullopt;
  return take_line(input_.size(), input_.size());
}

// The first line end of the input decides which kind all others must have. Returns the offset after
// the line end at `offset`.
size_t CopyRecordReader::consume_line_end(size_t offset) {
  const bool is_newline = input_[offset] == '\n';
  LineEnd line_end = is_newline ? LineEnd::kNewline : LineEnd::kCarriageReturn;
  if (!is_newline && line_end_ != LineEnd::kCarriageReturn && input_[offset + 1] == '\n') {
    line_end = LineEnd::kBoth;
  }
  if (line_end_ != LineEnd::kUnknown && line_end_ != line_end) {
    const bool is_csv = options_.format == CopyFormat::kCsv;
    const std::string_view name = is_newline ? "newline" : "carriage return";
    const std::string_view escape = is_newline ? R"("\n")" : R"("\r")";
    throw_format_error(
        fmt::format("{} {} found in data", is_csv ? "unquoted" : "literal", name),
        fmt::format("Use {} to represent {}.", is_csv ? "quoted CSV field" : escape, name));
  }
  line_end_ = line_end;
  return offset + (line_end == LineEnd::kBoth ? 2 : 1);
}

// Tests for a backslash and a period at `offset`, followed by a line end. Without the line end,
// they are data in CSV and an error in the text format.
bool CopyRecordReader::is_end_marker(size_t offset) const {
  std::string_view rest = std::string_view(input_).substr(offset + 1);
  if (!rest.starts_with('.')) return false;
  rest.remove_prefix(1);
  const bool is_newline = rest.starts_with('\n');
  const bool is_return = rest.starts_with('\r');
  if (line_end_ == LineEnd::kUnknown && (is_newline || is_return)) return true;
  if (line_end_ == LineEnd::kNewline && is_newline) return true;
  if (line_end_ == LineEnd::kCarriageReturn && is_return) return true;
  if (line_end_ == LineEnd::kBoth && rest.starts_with("\r\n")) return true;
  const bool has_line_end = is_newline || is_return;
  if (options_.format == CopyFormat::kCsv && (!has_line_end || line_end_ == LineEnd::kBoth)) {
    return false;
  }
  throw_format_error(has_line_end ? "end-of-copy marker does not match previous newline style"
                                  : "end-of-copy marker corrupt");
}

std::string_view CopyRecordReader::take_line(size_t end_offset, size_t next_offset) {
  const std::string_view line(input_.data() + row_offset_, end_offset - row_offset_);
  check_line_size(line.size(), max_line_size_);
  validate_utf8(line);
  row_offset_ = scan_offset_ = next_offset;
  is_row_started_ = false;
  line_ = line;
  return line;
}

// The header is the signature, 32 flag bits, and an extension with a 32-bit length.
bool CopyRecordReader::parse_binary_header() {
  constexpr size_t kFlagsOffset = kBinaryCopySignature.size();
  constexpr size_t kFixedSize = kFlagsOffset + 8;
  if (input_.size() < kFixedSize && !is_input_finished_) return false;
  if (!input_.starts_with(kBinaryCopySignature)) {
    throw_format_error("COPY file signature not recognized");
  }
  if (input_.size() < kFixedSize) throw_format_error("invalid COPY file header (missing length)");
  if (load_big_endian<uint32_t>(input_, kFlagsOffset) >> 16 != 0) {
    throw_format_error("unrecognized critical flags in COPY file header");
  }
  const size_t header_size = kFixedSize + load_big_endian<uint32_t>(input_, kFlagsOffset + 4);
  if (header_size > (is_input_finished_ ? input_.size() : max_line_size_)) {
    throw_format_error("invalid COPY file header (wrong length)");
  }
  if (input_.size() < header_size) return false;
  row_offset_ = scan_offset_ = header_size;
  has_read_header_ = true;
  return true;
}

// A row is a 16-bit field count, and for each field a 32-bit length (-1 for NULL) and the bytes.
std::optional<std::string_view> CopyRecordReader::read_binary_row() {
  if (!std::exchange(is_row_started_, true)) ++line_number_;
  if (input_.size() < row_offset_ + 2 && !is_input_finished_) return std::nullopt;
  if (input_.size() == row_offset_) return std::nullopt;
  const auto has_bytes = [&](size_t end_offset) {
    check_line_size(end_offset - row_offset_, max_line_size_);
    if (end_offset <= input_.size()) return true;
    if (is_input_finished_) throw_format_error("unexpected EOF in COPY data");
    return false;
  };
  if (!has_bytes(row_offset_ + 2)) return std::nullopt;
  const auto field_count = load_big_endian<int16_t>(input_, row_offset_);
  if (field_count == -1) {
    if (input_.size() > row_offset_ + 2) throw_format_error("received copy data after EOF marker");
    return std::nullopt;
  }
  if (std::cmp_not_equal(field_count, options_.columns.size())) {
    throw_format_error(
        fmt::format("row field count is {}, expected {}", field_count, options_.columns.size()));
  }
  scan_offset_ = std::max(scan_offset_, row_offset_ + 2);
  for (; scanned_binary_field_count_ < options_.columns.size(); ++scanned_binary_field_count_) {
    if (!has_bytes(scan_offset_ + 4)) return std::nullopt;
    const auto size = load_big_endian<int32_t>(input_, scan_offset_);
    if (size < -1) throw_format_error("invalid field size");
    const size_t end_offset = scan_offset_ + 4 + std::max(size, 0);
    if (!has_bytes(end_offset)) return std::nullopt;
    scan_offset_ = end_offset;
  }
  const size_t fields_offset = std::exchange(row_offset_, scan_offset_) + 2;
  scanned_binary_field_count_ = 0;
  is_row_started_ = false;
  return std::string_view(input_).substr(fields_offset, scan_offset_ - fields_offset);
}

void CopyFieldSplitter::split_line(std::string_view line, bool is_header) {
  fields_.clear();
  field_storage_.clear();
  field_storage_.reserve(line.size());
  if (options_.columns.empty() && line.empty()) return;
  if (options_.format == CopyFormat::kCsv) {
    split_csv_line(line, is_header);
  } else {
    split_text_line(line);
  }
}

// Both split functions stop after one field too many, so `fields_` stays small.
void CopyFieldSplitter::split_text_line(std::string_view line) {
  for (size_t index = 0; index <= line.size() && fields_.size() <= options_.columns.size();
       ++index) {
    const size_t raw_offset = index;
    index = find_any_byte(line, index, options_.delimiter, '\\');
    std::string_view field = line.substr(raw_offset, index - raw_offset);
    if (index < line.size() && line[index] == '\\') field = unescape_field(line, field, index);
    const std::string_view raw_field = line.substr(raw_offset, index - raw_offset);
    if (raw_field == options_.null_text) {
      fields_.emplace_back();
      continue;
    }
    if (field.size() != raw_field.size()) validate_utf8(field);
    fields_.emplace_back(field);
  }
}

std::string_view CopyFieldSplitter::unescape_field(std::string_view line, std::string_view prefix,
                                                   size_t& index) {
  const size_t storage_offset = field_storage_.size();
  field_storage_ += prefix;
  while (index < line.size() && line[index] != options_.delimiter) {
    const char byte = line[index++];
    if (byte != '\\') {
      field_storage_ += byte;
    } else if (index < line.size()) {
      field_storage_ += decode_escape(line, index);
    }
  }
  return std::string_view(field_storage_).substr(storage_offset);
}

std::string_view CopyFieldSplitter::unquote_field(std::string_view line, std::string_view prefix,
                                                  size_t& index) {
  const size_t storage_offset = field_storage_.size();
  field_storage_ += prefix;
  bool is_quoted = false;
  while (index < line.size() && (is_quoted || line[index] != options_.delimiter)) {
    const char byte = line[index++];
    if (is_quoted && byte == options_.escape && index < line.size() &&
        (line[index] == options_.escape || line[index] == options_.quote)) {
      field_storage_ += line[index++];
    } else if (byte == options_.quote) {
      is_quoted = !is_quoted;
    } else {
      const size_t end =
          find_any_byte(line, index, options_.delimiter, options_.quote, options_.escape);
      field_storage_ += line.substr(index - 1, end - index + 1);
      index = end;
    }
  }
  if (is_quoted) throw_format_error("unterminated CSV quoted field");
  return std::string_view(field_storage_).substr(storage_offset);
}

void CopyFieldSplitter::split_csv_line(std::string_view line, bool is_header) {
  for (size_t index = 0; index <= line.size() && fields_.size() <= options_.columns.size();
       ++index) {
    const size_t raw_offset = index;
    index = find_any_byte(line, index, options_.delimiter, options_.quote);
    std::string_view field = line.substr(raw_offset, index - raw_offset);
    const bool has_quotes = index < line.size() && line[index] == options_.quote;
    if (has_quotes) field = unquote_field(line, field, index);
    bool is_null = field == options_.null_text && !has_quotes;
    if (field == options_.null_text && !is_header && fields_.size() < options_.columns.size()) {
      const CopyColumn& column = options_.columns[fields_.size()];
      is_null = has_quotes ? column.force_null : !column.force_not_null;
    }
    fields_.push_back(is_null ? WireValue() : field);
  }
}

void CopyFieldSplitter::check_header(std::string_view line) {
  split_line(line, /*is_header=*/true);
  if (fields_.size() != options_.columns.size()) {
    throw_format_error(fmt::format("wrong number of fields in header line: got {}, expected {}",
                                   fields_.size(), options_.columns.size()));
  }
  for (size_t index = 0; index < fields_.size(); ++index) {
    const WireValue& field = fields_[index];
    if (field == options_.columns[index].name) continue;
    throw_format_error(fmt::format(
        R"(column name mismatch in header line field {}: got {}, expected "{}")", index + 1,
        field ? fmt::format(R"("{}")", *field)
              : fmt::format(R"(null value ("{}"))", options_.null_text),
        options_.columns[index].name));
  }
}

void CopyFieldSplitter::split_record(std::string_view record) {
  if (options_.format == CopyFormat::kBinary) return split_binary_row(record);
  split_line(record, /*is_header=*/false);
  if (fields_.size() > options_.columns.size()) {
    throw_format_error("extra data after last expected column");
  }
  if (fields_.size() < options_.columns.size()) {
    has_incomplete_row_ = true;
    throw_format_error(
        fmt::format(R"(missing data for column "{}")", options_.columns[fields_.size()].name));
  }
}

void CopyFieldSplitter::split_binary_row(std::string_view row) {
  fields_.clear();
  for (size_t offset = 0; offset < row.size();) {
    const auto size = load_big_endian<int32_t>(row, offset);
    fields_.push_back(size < 0 ? WireValue() : row.substr(offset + 4, size));
    offset += 4 + std::max(size, 0);
  }
}

}  // namespace tessera
