#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/execution/compiled_statement.h"

namespace tessera {

// One event loop's compiled statements, with least-recently-used eviction. A statement is admitted
// only when it is missed a second time, so a stream of statements with distinct literals evicts
// nothing and costs no insertions.
class PlanCache {
 public:
  struct Key {
    std::string_view text;
    // As declared in Parse.
    std::span<const uint32_t> parameter_type_oids;
    // The text is that of a LiteralStatement, and not of a client.
    bool is_template = false;
    // SessionCatalog::get_scope_id.
    uint64_t scope_id = 0;
  };

  // An entry weighs the size of its text, or more if its plan is unusually large, plus
  // kEntryWeight.
  static constexpr size_t kEntryWeight = 256;
  static constexpr size_t kPlanBytesPerTextByte = 64;
  static constexpr size_t kDefaultCapacity = size_t{1} << 20;

  explicit PlanCache(size_t capacity = kDefaultCapacity);

  // Returns null if `key` is not cached. All entries are dropped when `catalog_generation` changes.
  std::shared_ptr<const CompiledStatement> find_statement(const Key& key,
                                                          uint64_t catalog_generation);
  // Returns whether `key` has been missed recently too, and is therefore worth inserting.
  bool record_miss(const Key& key);
  // `statement` was compiled from `key` with the descriptors of `catalog_generation`. It replaces
  // an earlier one.
  void insert_statement(const Key& key, uint64_t catalog_generation,
                        std::shared_ptr<const CompiledStatement> statement);

 private:
  struct Entry {
    uint64_t hash = 0;
    uint64_t scope_id = 0;
    bool is_template = false;
    std::vector<uint32_t> parameter_type_oids;
    std::shared_ptr<const CompiledStatement> statement;
  };

  void erase_entry(std::list<Entry>::iterator entry);
  void select_generation(uint64_t catalog_generation);

  const size_t capacity_;
  size_t total_weight_ = 0;
  uint64_t catalog_generation_ = 0;
  // The most recently used entry is first.
  std::list<Entry> entries_;
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entries_by_hash_;
  // A direct-mapped table of the hashes of recently missed keys.
  std::vector<uint64_t> missed_hashes_;
};

}  // namespace tessera
