#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "types/data_type.h"

// The lifetime of the record types of defined_types.h. One that has been interned only inside
// scopes can be freed once it has no reference. A later use of its TypeId throws XX000.
namespace tessera {

// Keeps record types, and the types of their fields, from being freed.
using RecordTypeReferences = absl::flat_hash_set<std::shared_ptr<const void>>;

// These do nothing for a built-in type. A descriptor has no references, so its types are pinned.
void pin_type(TypeId id);
void add_type_reference(TypeId id, RecordTypeReferences& references);
// Returns the estimated memory of the types that are never freed.
size_t get_pinned_type_size();

// While it is the innermost scope of its thread, each record type that the thread interns is added
// to `references`, or is never freed if that is null. It must not span a suspension.
class RecordTypeScope {
 public:
  explicit RecordTypeScope(RecordTypeReferences* references);
  RecordTypeScope(const RecordTypeScope&) = delete;
  RecordTypeScope& operator=(const RecordTypeScope&) = delete;
  ~RecordTypeScope();

 private:
  RecordTypeReferences* outer_references_;
};

// Returns a pointer to `*object` that also owns `references`.
template <typename Object>
std::shared_ptr<const Object> attach_type_references(std::shared_ptr<const Object> object,
                                                     const RecordTypeReferences& references) {
  if (references.empty()) return object;
  const auto owner = std::make_shared<std::pair<RecordTypeReferences, decltype(object)>>(
      references, std::move(object));
  return {owner, owner->second.get()};
}

}  // namespace tessera
