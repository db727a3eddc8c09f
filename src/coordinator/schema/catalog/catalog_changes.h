#pragma once

#include <list>
#include <map>
#include <optional>

#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

// The catalog entries that a transaction has changed, and what a savepoint needs to undo that.
class CatalogChanges {
 public:
  // Has each entry under its name and its OID. Null for a deleted entry or a former name.
  using Entries = std::map<CatalogKey, DescriptorPtr>;

  // A state that restore_mark can return to. It takes memory only for the keys that change later.
  class Mark {
   public:
    explicit Mark(CatalogChanges& changes)
        : levels_(changes.levels_), level_(levels_.emplace(levels_.end())) {}
    Mark(const Mark&) = delete;
    Mark& operator=(const Mark&) = delete;
    ~Mark();

   private:
    friend class CatalogChanges;
    // The values that keys had before their first change between a mark and the next one.
    using Level = std::map<CatalogKey, std::optional<DescriptorPtr>>;

    std::list<Level>& levels_;
    const std::list<Level>::iterator level_;
  };

  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  void set_entry(const CatalogKey& key, DescriptorPtr entry);
  // Afterwards, newer marks stand for the same state.
  void restore_mark(const Mark& mark);
  // Afterwards, all marks stand for the empty state.
  void clear_entries() {
    entries_.clear();
    for (Mark::Level& level : levels_) level.clear();
  }

 private:
  Entries entries_;
  // One for each mark, the oldest first.
  std::list<Mark::Level> levels_;
};

}  // namespace tessera
