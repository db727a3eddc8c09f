#include "transaction/participant/spill/spilled_row.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "common/check.h"
#include "types/key_codec.h"

namespace tessera {

std::string make_spill_key(RelationId relation_id, std::string_view key) {
  std::string spill_key(sizeof(RelationId), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(spill_key.data()), relation_id);
  append_key_value(Value::from_string(key), spill_key);
  return spill_key;
}

void UndoneLevels::add_levels(uint32_t first_level, uint32_t last_level) {
  while (!bounds_.empty() && bounds_.back() > first_level) bounds_.pop_back();
  bounds_.insert(bounds_.end(), {first_level, last_level + 1});
}

bool UndoneLevels::contains_level(uint32_t level) const {
  return (std::ranges::upper_bound(bounds_, level) - bounds_.begin()) % 2 == 1;
}

proto::SpilledRow decode_spilled_row(std::string_view bytes) {
  proto::SpilledRow row;
  TESSERA_CHECK(row.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
                "malformed spilled row of {} bytes", bytes.size());
  return row;
}

void remove_undone_changes(proto::SpilledRow& row, const UndoneLevels& undone_levels) {
  const auto remove_undone = [&](auto& items) {
    const auto is_undone = [&](const auto& item) {
      return undone_levels.contains_level(item.level());
    };
    items.erase(std::remove_if(items.begin(), items.end(), is_undone), items.end());
  };
  remove_undone(*row.mutable_grants());
  remove_undone(*row.mutable_writes());
  remove_undone(*row.mutable_successors());
}

LockModes get_lock_modes(const proto::SpilledRow& row) {
  LockModes modes = 0;
  for (const auto& grant : row.grants()) modes |= grant.lock_modes();
  return modes;
}

}  // namespace tessera
