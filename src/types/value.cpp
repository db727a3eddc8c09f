#include "types/value.h"

#include <algorithm>
#include <new>

namespace tessera {

bool Value::operator==(const Value& other) const {
  if (header_ != other.header_) return false;
  if (is_null()) return true;
  if (is_on_heap()) return get_block() == other.get_block() || get_string() == other.get_string();
  // The constructors zero the unused bytes of the payload.
  return payload_.first == other.payload_.first && payload_.second == other.payload_.second;
}

Value Value::from_parts(ValueKind kind, std::string_view prefix, std::string_view suffix) {
  const size_t size = prefix.size() + suffix.size();
  if (prefix.empty() || suffix.empty()) {
    return from_bytes(make_header(kind), prefix.empty() ? suffix : prefix);
  }
  Value value = from_bytes(make_header(kind), size > sizeof(Payload) ? "" : prefix);
  if (size > sizeof(Payload)) {
    value.allocate_block(prefix, size);
    value.header_ += prefix.size() << kSizeShift;
  }
  value.append_string(suffix);
  return value;
}

void Value::append_string(std::string_view bytes) {
  const std::string_view prefix = get_string();
  const size_t size = prefix.size() + bytes.size();
  const bool has_capacity =
      is_on_heap() ? size <= payload_.second && get_block()->load(std::memory_order_acquire) == 1
                   : size <= sizeof(Payload);
  if (has_capacity) {
    std::ranges::copy(bytes, const_cast<char*>(prefix.data()) + prefix.size());
    header_ += bytes.size() << kSizeShift;
    return;
  }
  Value longer(header_, 0);
  longer.allocate_block(prefix, 2 * size);
  longer.append_string(bytes);
  *this = std::move(longer);
}

void Value::allocate_block(std::string_view bytes, size_t capacity) {
  auto* block = new (::operator new(sizeof(ReferenceCount) + capacity)) ReferenceCount(1);
  std::memcpy(reinterpret_cast<char*>(block + 1), bytes.data(), bytes.size());
  payload_ = {std::bit_cast<uint64_t>(block), capacity};
  header_ |= kHeapFlag;
}

void Value::release_block() noexcept {
  ReferenceCount* block = get_block();
  // No other thread can copy a value that has a single owner, so it needs no atomic decrement.
  if (block->load(std::memory_order_acquire) == 1 ||
      block->fetch_sub(1, std::memory_order_acq_rel) == 1) {
    ::operator delete(block);
  }
}

}  // namespace tessera
