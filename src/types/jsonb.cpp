#include "types/jsonb.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "common/sql_error.h"
#include "types/data_type.h"
#include "types/key_codec.h"
#include "types/numeric.h"
#include "types/row_codec.h"

// A document starts with a byte whose low half is its JsonType. A string continues with its bytes,
// a number with the result of encode_value, and true with one byte. The high half of a container's
// first byte is a width of 1, 2 or 4. Then come its depth in 2 bytes; the number of items and the
// end offset of each entry, in that width; and the entries, which for an object are pairs of the
// key's bytes and a document.
namespace tessera {
namespace {

constexpr size_t kContainerHeaderSize = 3;

[[noreturn]] void throw_corruption() {
  throw SqlError(SqlState::kDataCorrupted, "invalid encoded jsonb value");
}

bool is_key_less(std::string_view left, std::string_view right) {
  return left.size() != right.size() ? left.size() < right.size() : left < right;
}

void append_number(size_t number, size_t byte_count, std::string& output) {
  output.append(reinterpret_cast<const char*>(&number), byte_count);
}

// At the top level, PostgreSQL sorts an empty array before all scalars.
bool is_empty_array(JsonbView document) {
  return document.get_type() == JsonType::kArray && document.get_size() == 0;
}

int compare_nested(JsonbView left, JsonbView right) {
  const JsonType type = left.get_type();
  if (type != right.get_type()) return type < right.get_type() ? -1 : 1;
  if (type == JsonType::kNumber) return compare_numerics(left.get_number(), right.get_number());
  if (!left.is_container()) return left.get_bytes().compare(right.get_bytes());
  if (left.get_bytes() == right.get_bytes()) return 0;
  const size_t size = left.get_size();
  if (size != right.get_size()) return size < right.get_size() ? -1 : 1;
  int order = 0;
  for (size_t index = 0; index < size && order == 0; ++index) {
    if (type == JsonType::kObject) order = left.get_key(index).compare(right.get_key(index));
    if (order == 0) order = compare_nested(left.get_item(index), right.get_item(index));
  }
  return order;
}

void append_nested_key(JsonbView document, std::string& key) {
  key += static_cast<char>(document.get_type());
  switch (document.get_type()) {
    case JsonType::kNull:
      return;
    case JsonType::kString:
      key.append(document.get_string()) += '\0';
      return;
    case JsonType::kNumber:
      return append_key_value(document.get_number(), key);
    case JsonType::kBool:
      key += static_cast<char>(document.get_bool());
      return;
    default:
      append_key_value(Value::from_integer(static_cast<int64_t>(document.get_size())), key);
      document.visit_items([&](std::string_view name, JsonbView item) {
        key.append(name) += '\0';
        append_nested_key(item, key);
      });
  }
}

}  // namespace

void throw_json_too_deep() {
  throw SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
      .with_detail(
          fmt::format("JSON arrays and objects can be nested {} levels deep.", kMaxJsonDepth));
}

JsonbView::JsonbView(std::string_view bytes) : bytes_(bytes) {
  if (bytes.empty() || get_type() > JsonType::kObject) throw_corruption();
}

Value JsonbView::get_number() const {
  std::string_view input = get_string();
  return decode_value(input);
}

size_t JsonbView::read_number(size_t offset, size_t byte_count) const {
  if (offset + byte_count > bytes_.size() || !std::has_single_bit(byte_count)) throw_corruption();
  const auto* bytes = reinterpret_cast<const unsigned char*>(bytes_.data()) + offset;
  return byte_count == 1   ? bytes[0]
         : byte_count == 2 ? boost::endian::load_little_u16(bytes)
                           : boost::endian::load_little_u32(bytes);
}

size_t JsonbView::get_size() const {
  return is_container() ? read_number(kContainerHeaderSize, bytes_[0] >> 4 & 7) : 0;
}

size_t JsonbView::get_depth() const { return is_container() ? read_number(1, 2) : 0; }

std::string_view JsonbView::get_entry(size_t index) const {
  const size_t width = bytes_[0] >> 4 & 7;
  const size_t entry_count = get_size() * (get_type() == JsonType::kObject ? 2 : 1);
  const size_t base = kContainerHeaderSize + (1 + entry_count) * width;
  const size_t start = index == 0 ? 0 : read_number(kContainerHeaderSize + index * width, width);
  const size_t end = read_number(kContainerHeaderSize + (index + 1) * width, width);
  if (start > end || base > bytes_.size() || end > bytes_.size() - base) throw_corruption();
  return bytes_.substr(base + start, end - start);
}

JsonbView JsonbView::get_item(size_t index) const {
  return JsonbView(get_entry(get_type() == JsonType::kObject ? 2 * index + 1 : index));
}

std::optional<JsonbView> JsonbView::find_member(std::string_view key) const {
  for (size_t start = 0, end = get_size(); start < end;) {
    const size_t middle = (start + end) / 2;
    const std::string_view candidate = get_key(middle);
    if (candidate == key) return get_item(middle);
    if (is_key_less(candidate, key)) {
      start = middle + 1;
    } else {
      end = middle;
    }
  }
  return std::nullopt;
}

void JsonbBuilder::start_entry() {
  check_value_size(bytes_.size());
  if (!containers_.empty()) entry_starts_.push_back(bytes_.size());
}

void JsonbBuilder::start_scalar(JsonType type) {
  start_entry();
  bytes_ += static_cast<char>(type);
}

void JsonbBuilder::add_bool(bool value) {
  start_scalar(JsonType::kBool);
  if (value) bytes_ += '\1';
}

void JsonbBuilder::add_string(std::string_view text) {
  start_scalar(JsonType::kString);
  bytes_ += text;
}

void JsonbBuilder::add_number(const Value& numeric) {
  start_scalar(JsonType::kNumber);
  encode_value(numeric, bytes_);
}

void JsonbBuilder::add_document(JsonbView document) {
  start_entry();
  bytes_ += document.get_bytes();
  record_item_depth(document.get_depth());
}

void JsonbBuilder::add_key(std::string_view key) {
  start_entry();
  bytes_ += key;
}

void JsonbBuilder::add_item(std::string_view key, JsonbView item) {
  if (containers_.back().type == JsonType::kObject) add_key(key);
  add_document(item);
}

void JsonbBuilder::record_item_depth(size_t depth) {
  if (depth + containers_.size() > kMaxJsonDepth) throw_json_too_deep();
  if (!containers_.empty())
    containers_.back().depth = std::max(containers_.back().depth, depth + 1);
}

void JsonbBuilder::begin_container(JsonType type) {
  start_entry();
  containers_.push_back({type, entry_starts_.size(), bytes_.size()});
}

void JsonbBuilder::sort_members() {
  members_.clear();
  for (size_t index = 0; index < entries_.size(); index += 2) {
    members_.emplace_back(entries_[index], entries_[index + 1]);
  }
  std::ranges::sort(members_, [](const auto& left, const auto& right) {
    return left.first != right.first ? is_key_less(left.first, right.first)
                                     : left.second.data() > right.second.data();
  });
  entries_.clear();
  for (const auto& [key, value] : members_) {
    if (!entries_.empty() && entries_[entries_.size() - 2] == key) continue;
    entries_.push_back(key);
    entries_.push_back(value);
  }
}

void JsonbBuilder::end_container() {
  const OpenContainer container = containers_.back();
  containers_.pop_back();
  entry_starts_.push_back(bytes_.size());
  entries_.clear();
  for (size_t index = container.first_entry; index + 1 < entry_starts_.size(); ++index) {
    entries_.emplace_back(bytes_.data() + entry_starts_[index],
                          entry_starts_[index + 1] - entry_starts_[index]);
  }
  const bool is_object = container.type == JsonType::kObject;
  if (is_object) sort_members();

  const size_t entry_byte_count = bytes_.size() - container.start;
  const size_t width = entry_byte_count <= UINT8_MAX ? 1 : entry_byte_count <= UINT16_MAX ? 2 : 4;
  container_bytes_.assign(1, static_cast<char>(static_cast<size_t>(container.type) | width << 4));
  append_number(container.depth, 2, container_bytes_);
  append_number(entries_.size() / (is_object ? 2 : 1), width, container_bytes_);
  size_t end = 0;
  for (const std::string_view entry : entries_)
    append_number(end += entry.size(), width, container_bytes_);
  if (is_object) {
    for (const std::string_view entry : entries_) container_bytes_ += entry;
    bytes_.resize(container.start);
  }
  bytes_.insert(container.start, container_bytes_);
  entry_starts_.resize(container.first_entry);
  check_value_size(bytes_.size());
  record_item_depth(container.depth);
}

void append_jsonb_key(JsonbView document, std::string& key) {
  key += is_empty_array(document) ? '\0' : '\1';
  append_nested_key(document, key);
}

int compare_jsonb(JsonbView left, JsonbView right) {
  const int order = is_empty_array(right) - is_empty_array(left);
  return order != 0 ? order : compare_nested(left, right);
}

}  // namespace tessera
