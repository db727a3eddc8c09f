#include "coordinator/commands/indexes/concurrent_index_ddl.h"

#include <algorithm>
#include <exception>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_readers.h"
#include "coordinator/commands/indexes/index_storage.h"
#include "coordinator/commands/indexes/online_changes.h"
#include "transaction/index_versions.h"

namespace tessera {
namespace {

// Each further attempt needs another change of the table's definition.
constexpr int kMaxBackfillAttemptCount = 100;

static_assert(is_version_accepted(kDroppingIndexVersion, kValidIndexVersion));

SqlError make_dropped_index_error(const IndexDescriptor& index) {
  return {SqlState::kObjectNotInPrerequisiteState,
          R"(index "{}" was dropped, or its table rewritten, during the statement)", index.name};
}

uint32_t get_position(const RelationDescriptor& table, const IndexDescriptor& index) {
  const auto found = std::ranges::find(table.indexes, index.id, &IndexDescriptor::id);
  if (found == table.indexes.end()) throw make_dropped_index_error(index);
  return found - table.indexes.begin();
}

bool has_dependent_key(const RelationDescriptor& table, uint32_t index_oid) {
  return std::ranges::any_of(table.referencing_keys, [&](const ReferencingKey& referencing) {
    return referencing.key.index_oid == index_oid;
  });
}

Task<> report_partial_commit(Task<> steps) {
  try {
    co_await std::move(steps);
  } catch (const SqlError& error) {
    constexpr SqlState kRetryableStates[] = {SqlState::kSerializationFailure,
                                             SqlState::kDeadlockDetected, SqlState::kStalePlan,
                                             SqlState::kNotPrimary};
    if (std::ranges::count(kRetryableStates, error.sqlstate) == 0) throw;
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "could not complete the concurrent index operation: {}", error.message)
        .with_hint("Check pg_index.indisvalid, and drop or reindex an invalid index.");
  }
}

// Two successive versions of the table can be in use at once, so an index passes through states of
// which each is compatible with the one before. An entry is never written while some writer would
// not delete it, and the backfill starts only once every writer inserts entries. A removal
// passes through the states in reverse.
class ConcurrentIndexChange {
 public:
  ConcurrentIndexChange(SessionContext& session, DescriptorPtr table)
      : session_(session), table_(std::move(table)) {}

  // `replaced_index` can be null.
  Task<> add_index(NewIndex index, const IndexDescriptor* replaced_index) {
    co_await build_index(index);
    co_await publish_index(index.descriptor, replaced_index);
  }

  Task<> drop_index(IndexDescriptor index) {
    while (true) {
      co_await remove_index(index, IndexState::kValid);
      // A concurrent REINDEX can have given the index another id.
      const auto rebuilt = std::ranges::find(table_->indexes, index.oid, &IndexDescriptor::oid);
      if (rebuilt == table_->indexes.end()) co_return;
      index = *rebuilt;
    }
  }

 private:
  // Leaves `new_index` complete and in the state kBuilding.
  Task<> build_index(NewIndex& new_index) {
    IndexDescriptor& index = new_index.descriptor;
    index.id = session_.loop.id_allocator.allocate_unique_id();
    index.state = IndexState::kDeleteOnly;
    index.has_outdated_entries = false;
    session_.progress.start_phase("waiting for writers before build");
    co_await change_table(
        [&](RelationDescriptor& table) { return append_index(new_index, table); });
    co_await set_state(index, IndexState::kBuilding);
    std::exception_ptr failure;
    for (int attempt_count = 1; !failure; ++attempt_count) {
      try {
        co_return co_await backfill_index(session_, table_, get_position(*table_, index));
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kStalePlan) {
          failure = std::current_exception();
        } else if (attempt_count == kMaxBackfillAttemptCount) {
          throw;
        }
      }
      if (const DescriptorPtr current = co_await session_.catalog.find_entry(
              get_oid_key(*table_), SessionCatalog::Source::kCatalog)) {
        table_ = current;
      }
    }
    co_await set_state(index, IndexState::kDeleteOnly);
    std::rethrow_exception(failure);
  }

  Task<> publish_index(const IndexDescriptor& index, const IndexDescriptor* replaced_index) {
    session_.progress.start_phase("waiting for writers before validation");
    co_await change_table(
        [&](RelationDescriptor& table) { return mark_valid(index, replaced_index, table); });
    if (replaced_index != nullptr) co_await remove_index(*replaced_index, IndexState::kDropping);
  }

  // If the index is in `established_state`, no open transaction has written it in another one.
  Task<> remove_index(const IndexDescriptor& index, IndexState established_state) {
    while (true) {
      co_await change_table([&](RelationDescriptor& table) {
        return advance_removal(index, established_state, table);
      });
      const auto stored = std::ranges::find(table_->indexes, index.id, &IndexDescriptor::id);
      if (stored == table_->indexes.end()) break;
      established_state = stored->state;
      // No statement starts to scan the index in this state.
      if (established_state == IndexState::kDroppingDeleteOnly)
        co_await wait_for_index_readers(session_, std::vector(1, index.id));
    }
    // Writers that still had the index can have written tombstones after its removal.
    co_await run_own_transaction(
        session_, [&] { return change_table_storage(session_, *table_, {index.id, 0, 0}); });
  }

  Task<> change_table(absl::FunctionRef<Task<>(RelationDescriptor&)> change) {
    table_ = co_await change_table_online(session_, table_, change);
  }

  Task<> append_index(const NewIndex& index, RelationDescriptor& table) const {
    if (table.id != table_->id || table.columns != table_->columns) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(table "{}" was altered during the statement)", table.name);
    }
    check_index_count(table);
    append_new_index(index, table);
    co_return;
  }

  Task<> set_state(const IndexDescriptor& index, IndexState state) {
    co_await change_table(
        [&](RelationDescriptor& table) { return assign_state(index, state, table); });
  }

  static Task<> assign_state(const IndexDescriptor& index, IndexState state,
                             RelationDescriptor& table) {
    table.indexes[get_position(table, index)].state = state;
    co_return;
  }

  // Shards refuse to read the index at a snapshot before this transaction.
  Task<> mark_valid(const IndexDescriptor& index, const IndexDescriptor* replaced_index,
                    RelationDescriptor& table) {
    IndexDescriptor& new_index = table.indexes[get_position(table, index)];
    if (new_index.state != IndexState::kBuilding) throw make_dropped_index_error(index);
    new_index.state = IndexState::kValid;
    // A worker was abandoned during the build, and the verification has skipped this index.
    if (index.id >> kIdBlockBitCount <= table.verified_id_block) table.verified_id_block = 0;
    if (replaced_index != nullptr) {
      IndexDescriptor& original = table.indexes[get_position(table, *replaced_index)];
      // The original keeps its name and OID, and the copy gets the old entries.
      std::swap(original.id, new_index.id);
      std::swap(original.state, new_index.state);
      std::swap(original.has_outdated_entries, new_index.has_outdated_entries);
      if (new_index.state == IndexState::kValid) co_await mark_dropping(new_index, table);
      new_index.name =
          co_await session_.catalog.choose_relation_name(table.schema, original.name, "", "ccold");
    }
    co_await change_table_storage(session_, table, {index.id, 0, kValidIndexVersion});
  }

  // SERIALIZABLE transactions that have read the index fail their validation from then on.
  Task<> mark_dropping(IndexDescriptor& index, const RelationDescriptor& table) {
    index.state = IndexState::kDropping;
    return change_table_storage(
        session_, table, {index.id, kValidIndexVersion, kDroppingIndexVersion, kOnlineChangeLock});
  }

  // A state that a concurrent or interrupted statement has stored is kept for one more version, to
  // wait for the writers of the state before it.
  Task<> advance_removal(const IndexDescriptor& index, IndexState established_state,
                         RelationDescriptor& table) {
    const auto stored = table.indexes.begin() + get_position(table, index);
    // The table is not locked between the steps, or between the attempts of one.
    if (stored->is_constraint ||
        (stored->state == IndexState::kValid && has_dependent_key(table, stored->oid)))
      throw make_required_index_error(stored->name);
    if (stored->state != established_state) co_return;
    if (stored->is_delete_only()) {
      const RelationChange change{index.id, get_index_storage(*stored).version, 0};
      table.indexes.erase(stored);
      co_await change_table_storage(session_, table, change);
    } else if (stored->state == IndexState::kValid) {
      co_await mark_dropping(*stored, table);
    } else {
      stored->state = stored->state == IndexState::kDropping ? IndexState::kDroppingDeleteOnly
                                                             : IndexState::kDeleteOnly;
    }
  }

  SessionContext& session_;
  DescriptorPtr table_;
};

}  // namespace

SqlError make_required_index_error(std::string_view name) {
  return SqlError(SqlState::kDependentObjectsStillExist,
                  "cannot drop index {} because a constraint requires it", name)
      .with_hint("Drop the constraint instead.");
}

Task<> add_index_concurrently(SessionContext& session, DescriptorPtr table, NewIndex index) {
  ConcurrentIndexChange change(session, std::move(table));
  co_await report_partial_commit(change.add_index(std::move(index), nullptr));
}

Task<> remove_index_concurrently(SessionContext& session, DescriptorPtr table,
                                 IndexDescriptor index) {
  ConcurrentIndexChange change(session, std::move(table));
  co_await report_partial_commit(change.drop_index(std::move(index)));
}

Task<> rebuild_index_concurrently(SessionContext& session, DescriptorPtr table,
                                  IndexDescriptor index) {
  IndexDescriptor copy = index;
  copy.name = co_await session.catalog.choose_relation_name(table->schema, index.name, "", "ccnew");
  copy.oid = 0;
  copy.is_constraint = false;
  ConcurrentIndexChange change(session, std::move(table));
  co_await report_partial_commit(change.add_index({std::move(copy)}, &index));
}

}  // namespace tessera
