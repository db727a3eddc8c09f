#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/relation_descriptor.h"

namespace tessera {

// The effect of one transaction's SET CONSTRAINTS statements.
//
// As in PostgreSQL, a savepoint saves the modes at its first SET CONSTRAINTS, and its release
// discards them. A rollback to an outer savepoint therefore keeps the change.
class ConstraintModes {
 public:
  // `oid` is that of a foreign key, an index or a trigger.
  [[nodiscard]] bool is_deferred(uint32_t oid, ConstraintTiming timing) const {
    if (timing == ConstraintTiming::kNotDeferrable) return false;
    if (const auto mode = modes_.by_oid.find(oid); mode != modes_.by_oid.end()) return mode->second;
    return modes_.for_all.value_or(timing == ConstraintTiming::kDeferred);
  }
  void set_all_modes(bool is_deferred) {
    save_modes();
    modes_ = {.for_all = is_deferred};
  }
  void set_mode(uint32_t oid, bool is_deferred) {
    save_modes();
    modes_.by_oid[oid] = is_deferred;
  }

  [[nodiscard]] size_t create_mark() {
    has_unsaved_mark_ = true;
    return saved_modes_.size();
  }
  void restore_mark(size_t mark) {
    if (mark < saved_modes_.size()) modes_ = std::move(saved_modes_[mark]);
    release_mark(mark);
  }
  void release_mark(size_t mark) {
    if (mark < saved_modes_.size()) saved_modes_.resize(mark);
    has_unsaved_mark_ = true;
  }

 private:
  struct Modes {
    std::optional<bool> for_all;
    std::map<uint32_t, bool> by_oid{};
  };

  void save_modes() {
    if (std::exchange(has_unsaved_mark_, false)) saved_modes_.push_back(modes_);
  }

  Modes modes_;
  // A mark is the index of the element that its first change adds.
  std::vector<Modes> saved_modes_;
  bool has_unsaved_mark_ = false;
};

}  // namespace tessera
