#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/execution_context.h"

namespace tessera {

// Keys that await a check go to a temporary file once they take this much memory.
inline constexpr size_t kMaxPendingKeySize = size_t{4} << 20;
// Fewer bytes are not worth a write.
inline constexpr size_t kMinSpilledKeySize = 4096;

size_t get_memory_size(const ReferenceChange& change);
// Whether the order of the values matters: one can take the key that another one frees.
bool is_update_cascade(const ReferenceChange& change);
// Moves the `values` of `change` to a new block of its `spilled_values`.
Task<> spill_values(ReferenceChange& change, const std::shared_ptr<SpillFile>& file);
// The same for the `operations` of `keys`.
Task<> spill_operations(DeferrableKeyWrites& keys, const std::shared_ptr<SpillFile>& file);
// The inverse of spill_values for one block.
Task<ReferenceChange::Values> read_values(const SpilledBlock& block);

// The keys of foreign keys and deferrable unique constraints that one statement has written, and
// that are enforced when it ends.
class PendingKeys {
 public:
  explicit PendingKeys(ExecutionContext& context) : context_(context), memory_(context) {}

  void add_reference_changes(std::string_view encoded_changes);
  // `operation` is an encoded kVerify.
  void add_deferrable_key(RelationId index_id, std::string_view operation);
  // Both take an index in get_trigger_events. The first follows each row of TriggerEvents::rows.
  void record_changed_row(size_t modification_index) {
    ++open_row_range(modification_index).row_count;
  }
  void record_modification_end(size_t modification_index) {
    open_row_range(modification_index).is_last = true;
  }
  [[nodiscard]] bool should_spill() const {
    return memory_.get_byte_count() > kMaxPendingKeySize && context_.spill_storage != nullptr;
  }
  Task<> spill_keys();
  // Returns a stream that calls spill_keys as needed before it reads from `stream`.
  std::unique_ptr<ShardStream> limit_memory(std::unique_ptr<ShardStream> stream);

  [[nodiscard]] bool has_keys() const {
    return memory_.get_byte_count() > 0 || file_ || !events_.trigger_events.empty();
  }
  // The modifications that have started.
  std::vector<TriggerEvents>& get_trigger_events() { return events_.trigger_events; }
  // Gives all keys to the session.
  Task<> enforce_keys();

 private:
  ChangedRowRange& open_row_range(size_t modification_index);
  DeferrableKeyWrites& find_or_add_key_writes(RelationId index_id);
  // Reads the spilled values of an update cascade back, unless their order is irrelevant.
  Task<> restore_chained_updates(ReferenceChange& change);

  ExecutionContext& context_;
  MemoryReservation memory_;
  std::shared_ptr<SpillFile> file_;
  StatementEvents events_;
};

}  // namespace tessera
