#pragma once

#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

namespace tessera {

// The representation of a Value. Several SQL types share one; see get_value_kind(TypeId).
// The numbers are part of the wire format.
enum class ValueKind : uint8_t {
  kNull = 0,
  kBool = 1,
  // int2, int4, int8, oid, xid8, date (days since 2000-01-01), and timestamp and timestamptz
  // (microseconds since 2000-01-01).
  kInteger = 2,
  // float8, and float4 widened without loss.
  kFloat = 3,
  kNumeric = 4,
  // text, varchar, name, unknown, void, bytea and uuid (16 bytes).
  kString = 5,
  // char(n): a string whose trailing spaces are insignificant.
  kPaddedString = 6,
  kInterval = 7,
  // Arrays and records; see types/array.h.
  kArray = 8,
  // See types/jsonb.h.
  kJsonb = 9,
  // citext: a string that is compared in lowercase.
  kCaselessString = 10,
};

struct Interval {
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// How a kNumeric value is stored. Only types/numeric.h and the codecs use this.
enum class NumericForm : uint8_t {
  // The coefficient fits int64 and is get_integer().
  kCompact = 0,
  // The coefficient does not fit int64, and get_string() is its big-endian magnitude.
  kLargePositive = 1,
  kLargeNegative = 2,
  kNan = 3,
  kPositiveInfinity = 4,
  kNegativeInfinity = 5,
};

// An immutable SQL value in 24 bytes. It knows its representation but not its SQL type, which
// plans and descriptors hold. Strings of up to 16 bytes are inline; longer ones are shared by an
// atomic reference count, so a copy never allocates and may be used by another thread.
// Getters do not check the kind. A default-constructed or moved-from Value is NULL.
class Value {
 public:
  Value() = default;
  Value(const Value& other) noexcept : header_(other.header_), payload_(other.payload_) {
    if (is_on_heap()) get_block()->fetch_add(1, std::memory_order_relaxed);
  }
  Value(Value&& other) noexcept : header_(other.header_), payload_(other.payload_) {
    other.header_ = 0;
  }
  Value& operator=(const Value& other) noexcept { return *this = Value(other); }
  Value& operator=(Value&& other) noexcept {
    const uint64_t header = other.header_;
    other.header_ = 0;
    if (is_on_heap()) release_block();
    header_ = header;
    payload_ = other.payload_;
    return *this;
  }
  ~Value() {
    if (is_on_heap()) release_block();
  }

  static Value from_bool(bool value) { return {make_header(ValueKind::kBool), value}; }
  static Value from_integer(int64_t value) {
    return {make_header(ValueKind::kInteger), static_cast<uint64_t>(value)};
  }
  static Value from_float(double value) {
    return {make_header(ValueKind::kFloat), std::bit_cast<uint64_t>(value)};
  }
  // Copies `bytes`, which must be shorter than 4 GiB. Does not validate UTF-8.
  static Value from_string(std::string_view bytes) {
    return from_bytes(make_header(ValueKind::kString), bytes);
  }
  static Value from_padded_string(std::string_view bytes) {
    return from_bytes(make_header(ValueKind::kPaddedString), bytes);
  }
  // Concatenates `prefix` and `suffix` to the bytes of a string, an array or a jsonb value.
  static Value from_parts(ValueKind kind, std::string_view prefix, std::string_view suffix = {});
  static Value from_interval(Interval interval) {
    Value value(make_header(ValueKind::kInterval), 0);
    value.payload_ = std::bit_cast<Payload>(interval);
    return value;
  }
  // The numeric `coefficient` / 10^`scale`, displayed with `scale` (0 to 16383) fractional digits.
  static Value from_numeric(int64_t coefficient, int scale = 0) {
    return {make_numeric_header(NumericForm::kCompact, scale), static_cast<uint64_t>(coefficient)};
  }
  // A numeric in any form but kCompact. `magnitude` is empty for NaN and the infinities.
  static Value from_numeric_form(NumericForm form, int scale = 0, std::string_view magnitude = {}) {
    return from_bytes(make_numeric_header(form, scale), magnitude);
  }

  [[nodiscard]] ValueKind get_kind() const { return static_cast<ValueKind>(header_ & 0xFF); }
  [[nodiscard]] bool is_null() const { return header_ == 0; }
  [[nodiscard]] bool get_bool() const { return payload_.first != 0; }
  // Whether this is the boolean TRUE, as opposed to FALSE or NULL.
  [[nodiscard]] bool is_true() const { return !is_null() && get_bool(); }
  [[nodiscard]] int64_t get_integer() const { return static_cast<int64_t>(payload_.first); }
  [[nodiscard]] double get_float() const { return std::bit_cast<double>(payload_.first); }
  // The view is valid until this object is moved, assigned or destroyed.
  [[nodiscard]] std::string_view get_string() const {
    return {is_on_heap() ? reinterpret_cast<const char*>(get_block() + 1)
                         : reinterpret_cast<const char*>(&payload_),
            static_cast<size_t>(header_ >> kSizeShift)};
  }
  [[nodiscard]] Interval get_interval() const { return std::bit_cast<Interval>(payload_); }
  [[nodiscard]] NumericForm get_numeric_form() const {
    return static_cast<NumericForm>((header_ >> kFormShift) & 0x7);
  }
  [[nodiscard]] int get_numeric_scale() const { return (header_ >> kScaleShift) & 0xFFFF; }
  // The bytes that this value occupies, for memory accounting.
  [[nodiscard]] size_t get_memory_size() const {
    return sizeof(Value) + (is_on_heap() ? sizeof(ReferenceCount) + payload_.second : 0);
  }

  // Replaces this kString value with a longer one, in amortized linear time. Copies are unchanged.
  void append_string(std::string_view bytes);

  // Whether the representations are identical: NULL equals NULL, and 1.0 differs from 1.00.
  // SQL's equality is in types/comparison.h.
  bool operator==(const Value& other) const;

 private:
  struct Payload {
    uint64_t first = 0;
    uint64_t second = 0;
  };
  // A heap block is the reference count followed by the bytes. The payload then holds its address
  // and its capacity.
  using ReferenceCount = std::atomic<uint64_t>;

  // header_: kind (bits 0-7), heap flag (8), numeric form (9-11), scale (16-31), size (32-63).
  static constexpr uint64_t kHeapFlag = 1U << 8;
  static constexpr int kFormShift = 9;
  static constexpr int kScaleShift = 16;
  static constexpr int kSizeShift = 32;

  Value(uint64_t header, uint64_t word) : header_(header), payload_{word, 0} {}

  static constexpr uint64_t make_header(ValueKind kind) { return static_cast<uint64_t>(kind); }
  static constexpr uint64_t make_numeric_header(NumericForm form, int scale) {
    return make_header(ValueKind::kNumeric) | static_cast<uint64_t>(form) << kFormShift |
           static_cast<uint64_t>(scale) << kScaleShift;
  }
  static Value from_bytes(uint64_t header, std::string_view bytes) {
    Value value(header | bytes.size() << kSizeShift, 0);
    if (bytes.size() > sizeof(Payload)) {
      value.allocate_block(bytes, bytes.size());
    } else if (!bytes.empty()) {
      std::memcpy(&value.payload_, bytes.data(), bytes.size());
    }
    return value;
  }
  [[nodiscard]] bool is_on_heap() const { return (header_ & kHeapFlag) != 0; }
  [[nodiscard]] ReferenceCount* get_block() const {
    return std::bit_cast<ReferenceCount*>(payload_.first);
  }
  void allocate_block(std::string_view bytes, size_t capacity);
  void release_block() noexcept;

  uint64_t header_ = 0;
  Payload payload_;
};

static_assert(sizeof(Value) == 24);

using Row = std::vector<Value>;

}  // namespace tessera
