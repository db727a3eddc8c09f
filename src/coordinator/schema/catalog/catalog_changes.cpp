#include "coordinator/schema/catalog/catalog_changes.h"

namespace tessera {

CatalogChanges::Mark::~Mark() {
  if (level_ != levels_.begin()) {
    // The older level's values win. The work is proportional to the smaller level.
    Level& older = *std::prev(level_);
    if (older.size() < level_->size()) {
      for (auto& [key, value] : older) level_->insert_or_assign(key, std::move(value));
      older.swap(*level_);
    } else {
      older.merge(*level_);
    }
  }
  levels_.erase(level_);
}

void CatalogChanges::set_entry(const CatalogKey& key, DescriptorPtr entry) {
  const auto [position, is_new] = entries_.try_emplace(key);
  if (!levels_.empty())
    levels_.back().try_emplace(key, is_new ? std::nullopt : std::optional(position->second));
  position->second = std::move(entry);
}

void CatalogChanges::restore_mark(const Mark& mark) {
  for (auto level = levels_.end(); level != mark.level_;) {
    --level;
    for (auto& [key, value] : *level) {
      if (value) {
        entries_[key] = *std::move(value);
      } else {
        entries_.erase(key);
      }
    }
    level->clear();
  }
}

}  // namespace tessera
