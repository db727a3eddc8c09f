#include "storage/version_filter.h"

#include "storage/change_index.h"
#include "storage/key_format.h"

namespace tessera {

bool is_version_shadowed(KeyValueCursor& cursor, std::string_view version_key, Timestamp horizon) {
  if (!is_version_key(version_key) || get_timestamp(version_key) >= horizon) return false;
  std::string visible_key(remove_timestamp(version_key));
  append_timestamp(visible_key, horizon);
  cursor.seek_key(visible_key);
  return cursor.is_valid() && cursor.get_key().size() == version_key.size() &&
         cursor.get_key() < version_key;
}

bool VersionFilter::is_garbage(std::string_view key, std::string_view value) {
  if (!is_version_key(key) || get_timestamp(key) > horizon_) return false;
  if (get_relation_id(key) == kChangeIndexId) return true;
  if (remove_timestamp(key) == shadowed_row_) return true;
  shadowed_row_ = remove_timestamp(key);
  // A tombstone must outlive every older version of its row. Those can be outside the compaction:
  // on a lower level, in the next file of any level, or on a higher level after a log replay. So
  // all other files are read. An older version that is replayed after this check is followed
  // by a new copy of the tombstone, which this removal does not affect.
  return is_tombstone(value) && finder_ && !finder_->can_have_older_version(key);
}

}  // namespace tessera
