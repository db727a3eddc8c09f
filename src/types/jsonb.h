#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/value.h"

// kJsonb values: documents in a binary form in which finding a member needs no parsing.
namespace tessera {

// Arrays and objects can be nested this deeply. Beyond that, functions throw 54001.
inline constexpr size_t kMaxJsonDepth = 1000;
[[noreturn]] void throw_json_too_deep();

// In ascending sort order. The numbers are stored.
enum class JsonType : uint8_t { kNull, kString, kNumber, kBool, kArray, kObject };

constexpr std::string_view get_json_type_name(JsonType type) {
  constexpr std::string_view kNames[] = {"null", "string", "number", "boolean", "array", "object"};
  return kNames[static_cast<size_t>(type)];
}

// Reads a document or a part of one, whose bytes must outlive the view. The getters do not check
// the type, and throw XX001 for malformed bytes.
class JsonbView {
 public:
  explicit JsonbView(std::string_view bytes);
  explicit JsonbView(const Value& document) : JsonbView(document.get_string()) {}

  [[nodiscard]] JsonType get_type() const { return static_cast<JsonType>(bytes_[0] & 0x0F); }
  [[nodiscard]] bool is_container() const { return get_type() >= JsonType::kArray; }
  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }
  [[nodiscard]] Value to_value() const { return Value::from_parts(ValueKind::kJsonb, bytes_); }

  [[nodiscard]] bool get_bool() const { return bytes_.size() > 1; }
  [[nodiscard]] std::string_view get_string() const { return bytes_.substr(1); }
  [[nodiscard]] Value get_number() const;

  // The number of elements or members; 0 for a scalar.
  [[nodiscard]] size_t get_size() const;
  // The levels of nesting; 0 for a scalar.
  [[nodiscard]] size_t get_depth() const;
  // An element, or the value of a member. Members are sorted by the length and bytes of the key.
  [[nodiscard]] JsonbView get_item(size_t index) const;
  [[nodiscard]] std::string_view get_key(size_t index) const { return get_entry(2 * index); }
  [[nodiscard]] std::optional<JsonbView> find_member(std::string_view key) const;

  // Calls `visit`(key, item) for each item. The keys of an array are empty.
  template <typename Visitor>
  void visit_items(const Visitor& visit) const {
    const bool is_object = get_type() == JsonType::kObject;
    for (size_t index = 0, size = get_size(); index < size; ++index) {
      visit(is_object ? get_key(index) : std::string_view(), get_item(index));
    }
  }

 private:
  [[nodiscard]] size_t read_number(size_t offset, size_t byte_count) const;
  [[nodiscard]] std::string_view get_entry(size_t index) const;

  std::string_view bytes_;
};

// Builds one document. Within an object, add_key precedes each value, and the last value of a
// repeated key is kept. Throws 54000 beyond kMaxValueByteCount.
class JsonbBuilder {
 public:
  void add_null() { start_scalar(JsonType::kNull); }
  void add_bool(bool value);
  void add_string(std::string_view text);
  void add_number(const Value& numeric);
  void add_document(JsonbView document);
  // Parses `text`. Throws 22P02, or 22P05 for \u0000.
  void add_json(std::string_view text);
  void add_key(std::string_view key);
  // Adds `key` too if the open container is an object.
  void add_item(std::string_view key, JsonbView item);
  void begin_container(JsonType type);
  void end_container();

  [[nodiscard]] Value build_document() const {
    return Value::from_parts(ValueKind::kJsonb, bytes_);
  }

 private:
  struct OpenContainer {
    JsonType type;
    size_t first_entry;
    size_t start;
    size_t depth = 1;
  };

  void start_entry();
  void start_scalar(JsonType type);
  void record_item_depth(size_t depth);
  void sort_members();

  // The finished entries of all open containers, and where each one starts.
  std::string bytes_;
  std::vector<size_t> entry_starts_;
  std::vector<OpenContainer> containers_;
  // Reused by end_container.
  std::vector<std::string_view> entries_;
  std::vector<std::pair<std::string_view, std::string_view>> members_;
  std::string container_bytes_;
};

// Appends bytes whose order is PostgreSQL's order of documents, and that are no prefix of others.
void append_jsonb_key(JsonbView document, std::string& key);
int compare_jsonb(JsonbView left, JsonbView right);

}  // namespace tessera
