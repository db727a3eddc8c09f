#include "coordinator/schema/catalog/catalog_store.h"

#include "catalog/object_dependencies.h"
#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "common/shared_memory_pool.h"
#include "coordinator/schema/catalog/catalog_setup.h"
#include "coordinator/schema/catalog/column_numbering.h"
#include "coordinator/schema/catalog/definition_log.h"
#include "coordinator/schema/catalog/shared_catalog_read.h"
#include "coordinator/schema/locks/access_share_locks.h"
#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/state/undo_scope.h"
#include "sql/plan/stored_text.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

// The base of this state is the last ClusterMap::abandonment_version that has raised the counter.
constexpr int64_t kOidAbandonmentId = 2;
// Covers the OIDs of constraints, triggers and roles, which are not the keys of entries.
constexpr int64_t kLostOidMargin = 65536;
// The system catalogs derive higher OIDs for objects that have none.
constexpr int64_t kMaxOid = int64_t{1} << 30;
// Each event loop can hold several copies of an entry. Those above this size can together have
// 1 / kLargeEntryShareDivisor of the statements' memory.
constexpr int64_t kLargeEntrySize = int64_t{64} << 10;
constexpr size_t kLargeEntryShareDivisor = 16;
// The same for all entries.
constexpr size_t kEntryShareDivisor = 4;
constexpr size_t kCheckCountPerLimit = 32;
constexpr int64_t kOidReservationSize = int64_t{32} * kOidStride;
// The low bits of a version count the online changes since it was allocated: see
// kAcceptsPreviousVersion. No statement is planned for one of those before it has committed.
constexpr int kOnlineChangeBitCount = 13;

// Reuses the descriptors of earlier listings.
std::vector<DescriptorPtr> decode_catalog_rows(const std::vector<Row>& rows, CatalogState& state) {
  constexpr size_t kMinRetainedEntryCount = 10'000;
  if (state.listed_entries.size() > kMinRetainedEntryCount + 2 * rows.size())
    state.listed_entries.clear();
  std::vector<DescriptorPtr> entries;
  entries.reserve(rows.size());
  for (const Row& row : rows) {
    const std::string_view bytes = row[0].get_string();
    DescriptorPtr& entry = state.listed_entries[absl::string_view(bytes.data(), bytes.size())];
    if (!entry) entry = decode_catalog_row(row);
    entries.push_back(entry);
  }
  return entries;
}

// Returns `entry`, which can be null, and the entries that point to its indexes and partitions.
std::vector<DescriptorPtr> list_stored_entries(const DescriptorPtr& entry) {
  if (!entry) return {};
  std::vector<DescriptorPtr> entries{entry};
  const auto add_pointer = [&](RelationKind kind, const std::string& name, uint32_t oid,
                               uint32_t partition_oid) -> RelationDescriptor& {
    const bool is_index = kind == RelationKind::kIndex;
    const auto pointer = std::make_shared<RelationDescriptor>(RelationDescriptor{
        .id = oid,
        .version = 1,
        .name = name,
        .schema = partition_oid == 0
                      ? entry->schema
                      : entry->partitioning.get_partition(partition_oid).properties.schema,
        .oid = oid,
        .kind = kind,
        .definition =
            IndexLocation{is_index ? entry->get_declaring_oid(partition_oid) : entry->oid},
        .database_oid = entry->database_oid,
        .persistence = entry->persistence});
    entries.push_back(pointer);
    return *pointer;
  };
  if (!entry->primary_key_name.empty())
    add_pointer(RelationKind::kIndex, entry->primary_key_name, entry->primary_key_oid, 0);
  for (const IndexDescriptor& index : entry->indexes)
    add_pointer(RelationKind::kIndex, index.name, index.oid, index.partition_oid);
  for (const Partition& partition : entry->partitioning.get_tree().partitions) {
    if (partition.parent_oid == 0) continue;
    RelationDescriptor& pointer = add_pointer(RelationKind::kPartition, partition.properties.name,
                                              partition.oid, partition.oid);
    // DROP ROLE searches the entries for these.
    pointer.owner_oid = partition.properties.owner_oid;
    pointer.acl = partition.properties.acl;
  }
  return entries;
}

bool is_partition_pointer(const DescriptorPtr& entry) {
  return entry && entry->kind == RelationKind::kPartition;
}

// Returns the key of the entry that has the definition of `entry`, which can be a partition.
CatalogKey make_root_key(const RelationDescriptor& entry) {
  return {.database_oid = entry.database_oid,
          .oid = entry.kind == RelationKind::kPartition ? entry.get_indexed_table_oid()
                                                        : entry.get_root_oid()};
}

// Returns the value of `change`, or the projection of a partition.
DescriptorPtr resolve_change(const CatalogChanges::Entries& changes, const DescriptorPtr& change) {
  if (!is_partition_pointer(change)) return change;
  return project_partition(changes.at(make_root_key(*change)), change->oid);
}

std::vector<DescriptorPtr> list_existing_entries(
    const std::map<uint32_t, DescriptorPtr>& entries_by_oid) {
  std::vector<DescriptorPtr> entries;
  for (const auto& [oid, entry] : entries_by_oid) {
    if (entry) entries.push_back(entry);
  }
  return entries;
}

}  // namespace

bool CatalogStore::is_lookup_blocked(const CatalogKey& key, Source source) {
  return (source == Source::kCache && !transaction_.get_cache_validation().try_use_cache()) ||
         loop_.change_tracker.is_pending(key);
}

Task<> CatalogStore::prepare_lookup(const CatalogKey& key, Source source) {
  CacheValidation& validation = transaction_.get_cache_validation();
  if (source == Source::kCache && !validation.try_use_cache()) co_await validation.validate_cache();
  co_await loop_.change_tracker.wait_for_pending_changes(key, transaction_);
}

Task<DescriptorPtr> CatalogStore::find_entry(CatalogKey key, Source source) {
  if (const auto change = get_changes().find(key); change != get_changes().end())
    co_return resolve_change(get_changes(), change->second);
  if (is_lookup_blocked(key, source)) co_await prepare_lookup(key, source);
  DescriptorCache& cache = loop_.descriptor_cache;
  TimePoint now = loop_.event_loop.get_time();
  std::optional<SharedCatalogRead> shared_read;
  if (source == Source::kCache) {
    const auto find_usable_entry = [&]() -> const DescriptorCache::Entry* {
      const DescriptorCache::Entry* cached = cache.find_entry(key);
      return cached != nullptr && cached->read_time >= table_locks_.get_min_read_time() ? cached
                                                                                        : nullptr;
    };
    if (const auto* cached = find_usable_entry()) co_return cached->descriptor;
    cache.import_entry(key);
    if (const auto* cached = find_usable_entry()) co_return cached->descriptor;
    shared_read.emplace(loop_, key);
    if (const auto entry = co_await shared_read->wait_for_result(transaction_, find_usable_entry))
      co_return entry->descriptor;
    now = loop_.event_loop.get_time();
  }
  co_await initialize_catalog();
  const uint64_t generation = cache.get_generation();
  const uint64_t shared_generation = cache.get_shared_generation();
  const DescriptorCache::Entry* previous = cache.find_entry(key);
  const uint32_t expected_oid =
      previous != nullptr && previous->descriptor ? previous->descriptor->oid : 0;
  DescriptorPtr descriptor =
      co_await read_committed_entry(transaction_, loop_.catalog_plans, key, expected_oid);
  if (is_partition_pointer(descriptor)) {
    const DescriptorPtr root = co_await find_entry(make_root_key(*descriptor), Source::kCatalog);
    descriptor = project_partition(root, descriptor->oid);
    // The partition has been dropped, detached or renamed between the two reads.
    if (!descriptor || (key.is_name() && get_name_key(*descriptor) != key))
      co_return co_await find_entry(std::move(key), Source::kCatalog);
  }
  const DescriptorCache::Entry entry{.descriptor = descriptor, .read_time = now};
  cache.store_entry(key, entry, generation);
  cache.export_entry(key, entry, shared_generation);
  if (shared_read) shared_read->set_result(entry);
  co_return descriptor;
}

Task<std::vector<DescriptorPtr>> CatalogStore::list_overloads(CatalogKey key, Source source) {
  DescriptorCache& cache = loop_.descriptor_cache;
  if (is_lookup_blocked(key, source)) co_await prepare_lookup(key, source);
  const auto find_usable_entry = [&]() -> const DescriptorCache::Entry* {
    const DescriptorCache::Entry* cached = cache.find_entry(key);
    return cached != nullptr && cached->read_time >= table_locks_.get_min_read_time() ? cached
                                                                                      : nullptr;
  };
  std::vector<uint32_t> oids;
  if (const auto* cached = source == Source::kCache ? find_usable_entry() : nullptr) {
    oids = cached->overload_oids;
  } else {
    SharedCatalogRead shared_read(loop_, key);
    std::optional<DescriptorCache::Entry> entry;
    if (source == Source::kCache)
      entry = co_await shared_read.wait_for_result(transaction_, find_usable_entry);
    if (!entry) {
      const TimePoint now = loop_.event_loop.get_time();
      co_await initialize_catalog();
      entry = {.read_time = now};
      const uint64_t generation = cache.get_generation();
      Row parameters = make_key_parameters(key);
      parameters.pop_back();
      const std::vector<Row> rows = co_await transaction_.read_rows_separately(
          loop_.catalog_plans.select_overloads, std::move(parameters));
      for (const Row& row : rows) entry->overload_oids.push_back(row[0].get_integer());
      cache.store_entry(key, *entry, generation);
      shared_read.set_result(*entry);
    }
    oids = std::move(entry->overload_oids);
  }
  const auto has_name = [&](const DescriptorPtr& entry) {
    return entry && entry->kind == RelationKind::kRoutine && entry->name == key.name &&
           entry->schema == key.schema;
  };
  for (const auto& [changed_key, entry] : get_changes()) {
    if (has_name(entry) && std::ranges::count(oids, entry->oid) == 0) oids.push_back(entry->oid);
  }
  std::vector<DescriptorPtr> routines;
  for (const uint32_t oid : oids) {
    CatalogKey oid_key{.database_oid = key.database_oid, .oid = oid};
    DescriptorPtr entry = co_await find_entry(std::move(oid_key), source);
    if (has_name(entry)) routines.push_back(std::move(entry));
  }
  co_return routines;
}

Task<DescriptorPtr> CatalogStore::lock_entry(CatalogKey key, EntryLock mode) {
  if (!key.is_name()) co_return co_await lock_object(std::move(key), mode);
  const auto resolve = [&] { return find_entry(key, Source::kCatalog); };
  const auto lock = [&](const DescriptorPtr& entry) {
    return lock_object(get_oid_key(*entry), mode);
  };
  co_return co_await lock_resolved_entry(resolve, lock);
}

Task<DescriptorPtr> CatalogStore::lock_resolved_entry(
    absl::FunctionRef<Task<DescriptorPtr>()> resolve, EntryLocker lock) {
  DistributedTransaction& transaction = transaction_.get_distributed_transaction();
  const size_t lock_count = table_locks_.get_lock_count();
  DescriptorPtr entry = co_await resolve();
  while (entry) {
    const uint32_t savepoint_id = transaction.get_savepoint_id();
    for (const uint32_t oid = entry->oid; entry && entry->oid == oid;) {
      const DescriptorPtr locked = co_await lock(entry);
      entry = co_await resolve();
      if (locked && is_same_version(entry, locked)) co_return entry;
    }
    if (transaction_.has_started()) {
      transaction.start_rollback(savepoint_id);
      co_await transaction.finish_rollback();
    }
    table_locks_.release_locks(lock_count);
  }
  co_return nullptr;
}

// DDL that holds ACCESS EXCLUSIVE needs the row, and the row's holder can request ACCESS EXCLUSIVE.
// The first attempt therefore waits for neither lock while it holds the other.
Task<DescriptorPtr> CatalogStore::lock_object(CatalogKey key, EntryLock mode) {
  if (const auto change = get_changes().find(key); change != get_changes().end()) {
    DescriptorPtr entry = resolve_change(get_changes(), change->second);
    if (entry && mode == EntryLock::kExclusive) co_await lock_row(key, mode);
    co_return entry;
  }
  UndoScope scope(transaction_);
  DescriptorPtr entry = co_await lock_row(key, mode);
  if (is_shared_relation(entry) && !entry->is_partition() &&
      !co_await table_locks_.request_lock(*entry, LockWaitPolicy::kNoWait)) {
    co_await scope.undo_requests();
    co_await table_locks_.lock_table(*entry);
    entry = co_await lock_row(key, mode);
  }
  if (!entry || !(is_partition_pointer(entry) || entry->is_partition())) co_return entry;
  // The root's lock comes first, because DDL on the root can change the partition's row.
  co_await scope.undo_requests();
  const DescriptorPtr root = co_await lock_object(
      make_root_key(*entry), mode == EntryLock::kReference ? mode : EntryLock::kChange);
  DescriptorPtr partition = project_partition(root, key.oid);
  if (!partition) co_return co_await lock_object(std::move(key), mode);
  co_return co_await lock_row(key, mode) ? partition : nullptr;
}

Task<DescriptorPtr> CatalogStore::wait_for_entry(const RelationDescriptor& entry) {
  UndoScope scope(transaction_);
  DescriptorPtr current = decode_catalog_row(co_await transaction_.run_plan(
      loop_.catalog_plans.lock_object_for_share, make_key_parameters(make_root_key(entry)),
      IsolationLevel::kReadCommitted));
  co_await scope.undo_requests();
  co_return entry.is_partition() ? project_partition(current, entry.oid) : current;
}

Task<bool> CatalogStore::try_lock_entry(const RelationDescriptor& entry) {
  const std::optional<Row> row = co_await transaction_.run_plan(
      loop_.catalog_plans.try_lock_object, make_key_parameters(make_root_key(entry)),
      IsolationLevel::kReadCommitted);
  co_return row.has_value();
}

Task<DescriptorPtr> CatalogStore::lock_row(const CatalogKey& key, EntryLock mode) {
  if (mode == EntryLock::kReference) {
    // The locking request reads at a snapshot from before its wait.
    if (!co_await retain_row(key)) co_return nullptr;
    co_return co_await find_entry(key, Source::kCatalog);
  }
  const CatalogPlans& plans = loop_.catalog_plans;
  DescriptorPtr descriptor = decode_catalog_row(co_await transaction_.run_plan(
      mode == EntryLock::kChange ? plans.lock_object_for_no_key_update
                                 : plans.lock_object_for_update,
      make_key_parameters(key), select_isolation_level(key)));
  if (descriptor || !transaction_.is_repeatable_read()) co_return descriptor;
  if (const DescriptorPtr newer = co_await find_entry(key, Source::kCatalog)) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent update")
        .with_detail(
            fmt::format(R"(The definition of "{}" has changed since the transaction's snapshot.)",
                        newer->name));
  }
  co_return nullptr;
}

Task<bool> CatalogStore::retain_row(const CatalogKey& key) {
  // The entry can be newer than the transaction's snapshot.
  const std::optional<Row> row =
      co_await transaction_.run_plan(loop_.catalog_plans.lock_object_for_key_share,
                                     make_key_parameters(key), IsolationLevel::kReadCommitted);
  co_return row.has_value();
}

Task<std::vector<DescriptorPtr>> CatalogStore::list_dependents(const RelationDescriptor& entry) {
  const std::vector<Row> rows = co_await transaction_.read_rows_separately(
      loop_.catalog_plans.select_dependents, make_key_parameters(get_oid_key(entry)));
  std::map<uint32_t, DescriptorPtr> dependents;
  for (const Row& row : rows) {
    const DescriptorPtr dependent = decode_catalog_row(row);
    dependents[dependent->oid] = dependent;
  }
  for (auto added = new_dependencies_.lower_bound({entry.oid, 0});
       added != new_dependencies_.end() && added->first == entry.oid; ++added) {
    dependents.try_emplace(added->second);
  }
  for (auto& [oid, dependent] : dependents) {
    const auto change = get_changes().find({.database_oid = entry.database_oid, .oid = oid});
    if (change == get_changes().end()) continue;
    const bool is_dependent =
        change->second && list_dependencies(*change->second).contains(entry.oid);
    dependent = is_dependent ? change->second : nullptr;
  }
  co_return list_existing_entries(dependents);
}

Task<std::vector<DescriptorPtr>> CatalogStore::list_entries(uint32_t database_oid) {
  co_await initialize_catalog();
  Row parameters{Value::from_integer(database_oid)};
  std::vector<Row> rows = co_await transaction_.read_rows_separately(
      loop_.catalog_plans.select_objects, std::move(parameters));
  std::vector<DescriptorPtr> listed_entries = decode_catalog_rows(rows, loop_.catalog_state);
  if (get_changes().empty()) co_return listed_entries;
  std::map<uint32_t, DescriptorPtr> entries;
  for (const DescriptorPtr& entry : listed_entries)
    entries.emplace_hint(entries.end(), entry->oid, entry);
  for (const auto& [key, entry] : get_changes()) {
    if (key.database_oid == database_oid && !key.is_name()) entries[key.oid] = entry;
  }
  co_return list_existing_entries(entries);
}

Task<std::vector<DescriptorPtr>> CatalogStore::lock_entries(
    uint32_t database_oid, absl::FunctionRef<bool(const RelationDescriptor&)> predicate) {
  // A listing is final once all of its entries were locked before it started.
  std::set<CatalogKey> locked_keys;
  while (true) {
    std::vector<DescriptorPtr> entries = co_await list_entries(database_oid);
    project_listed_partitions(entries);
    std::erase_if(entries, [&](const DescriptorPtr& entry) { return !predicate(*entry); });
    bool is_final = true;
    for (const DescriptorPtr& entry : entries) {
      const CatalogKey key = get_oid_key(*entry);
      if (locked_keys.contains(key)) continue;
      is_final = false;
      if (co_await lock_entry(key)) locked_keys.insert(key);
    }
    if (is_final) co_return entries;
  }
}

uint64_t CatalogStore::allocate_version() {
  return loop_.id_allocator.allocate_unique_id() << kOnlineChangeBitCount;
}

Task<> CatalogStore::retain_dependencies(const RelationDescriptor* old_entry,
                                         const RelationDescriptor& entry) {
  const std::set<uint32_t> old_oids =
      old_entry != nullptr ? list_dependencies(*old_entry) : std::set<uint32_t>();
  const std::vector<TypeId> types = list_used_types(entry);
  for (const uint32_t oid : list_dependencies(entry)) {
    if (old_oids.contains(oid)) continue;
    new_dependencies_.emplace(oid, entry.oid);
    // The owner of a sequence is locked, or is a new table that is inserted after the sequence.
    if (oid == get_owner_table_oid(entry)) continue;
    const CatalogKey key{.database_oid = entry.database_oid, .oid = oid};
    bool is_current = false;
    if (const auto type = std::ranges::find(types, oid, get_type_entry_oid); type != types.end()) {
      const DescriptorPtr current = co_await lock_object(key, EntryLock::kReference);
      if (current && current->kind == RelationKind::kView && entry.kind != RelationKind::kRoutine) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(the row type of view "{}" is not supported in a definition)",
                       current->name);
      }
      is_current = current && find_entry_type(*current) == *type;
    } else if (const auto change = get_changes().find(key); change != get_changes().end()) {
      is_current = change->second != nullptr;
    } else {
      is_current = co_await retain_row(key);
    }
    if (!is_current) {
      throw SqlError(
          SqlState::kSerializationFailure,
          R"(could not define "{}" due to a concurrent change of the object with OID {})",
          entry.name, oid);
    }
  }
}

Task<Value> CatalogStore::fetch_digest(uint32_t database_oid) {
  co_await initialize_catalog();
  Row parameters{Value::from_integer(database_oid)};
  const std::vector<Row> rows = co_await transaction_.read_rows_separately(
      loop_.catalog_plans.select_digest, std::move(parameters));
  co_return rows[0][0];
}

Task<std::vector<DescriptorPtr>> CatalogStore::list_snapshot_entries(uint32_t database_oid) {
  Row parameters{Value::from_integer(database_oid)};
  const std::vector<Row> rows = co_await transaction_.read_rows_at_snapshot(
      loop_.catalog_plans.select_objects, std::move(parameters));
  std::vector<DescriptorPtr> entries = decode_catalog_rows(rows, loop_.catalog_state);
  if (!entries.empty()) co_return entries;
  if (!(co_await fetch_snapshot_digest(0)).is_null()) co_return entries;
  // The snapshot precedes set_up_catalog.
  const std::vector<Row> legacy_rows =
      co_await transaction_.read_rows_at_snapshot(loop_.catalog_plans.select_legacy_databases, {});
  if (!legacy_rows.empty()) {
    co_await initialize_catalog();
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access: the catalog was upgraded after the snapshot");
  }
  for (RelationDescriptor& entry : make_initial_entries(loop_.options.database)) {
    if (entry.database_oid == database_oid)
      entries.push_back(std::make_shared<RelationDescriptor>(std::move(entry)));
  }
  co_return entries;
}

Task<Value> CatalogStore::fetch_snapshot_digest(uint32_t database_oid) {
  Row parameters{Value::from_integer(database_oid)};
  const std::vector<Row> rows = co_await transaction_.read_rows_at_snapshot(
      loop_.catalog_plans.select_digest, std::move(parameters));
  co_return rows[0][0];
}

Task<DescriptorPtr> CatalogStore::insert_entry(RelationDescriptor entry) {
  co_await initialize_catalog();
  if (entry.id == 0) {
    entry.id = loop_.id_allocator.allocate_unique_id();
    entry.version = 1;
  }
  co_await assign_oids(entry);
  DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(entry));
  co_await write_rows(nullptr, stored);
  table_locks_.record_new_table(stored->oid);
  co_return stored;
}

Task<DescriptorPtr> CatalogStore::replace_entry(const RelationDescriptor& old_entry,
                                                RelationDescriptor entry) {
  if (old_entry.partitioning) {
    // A change of one partition replaces the root, of which the caller can have an older version.
    const DescriptorPtr root = co_await lock_object(make_root_key(old_entry), EntryLock::kChange);
    if (!root)
      throw SqlError(SqlState::kSerializationFailure,
                     R"(could not serialize access: table "{}" was dropped concurrently)",
                     old_entry.name);
    if (old_entry.is_partition()) {
      const DescriptorPtr stored =
          co_await replace_entry(*root, merge_partition(*root, old_entry, entry));
      co_return project_partition(stored, old_entry.oid);
    }
    if (entry.partitioning == old_entry.partitioning) entry.partitioning = root->partitioning;
    if (root->partitioning != old_entry.partitioning)
      co_return co_await replace_entry(*root, std::move(entry));
  }
  if (entry.kind != RelationKind::kTable) entry.version = allocate_version();
  remove_unused_references(entry);
  co_await assign_oids(entry);
  DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(entry));
  co_await write_rows(&old_entry, stored);
  co_return stored;
}

Task<> CatalogStore::delete_entry(const RelationDescriptor& entry) {
  return write_rows(&entry, nullptr);
}

Task<> CatalogStore::overwrite_entries(std::span<const DescriptorPtr> old_entries,
                                       std::span<const DescriptorPtr> new_entries) {
  const auto add_index_entries = [](std::span<const DescriptorPtr> entries) {
    std::vector<DescriptorPtr> stored_entries;
    for (const DescriptorPtr& entry : entries)
      std::ranges::copy(list_stored_entries(entry), std::back_inserter(stored_entries));
    return stored_entries;
  };
  const std::vector<DescriptorPtr> old_rows = add_index_entries(old_entries);
  const std::vector<DescriptorPtr> new_rows = add_index_entries(new_entries);
  ++change_count_;
  co_await write_catalog_rows(transaction_, loop_.catalog_plans, old_rows, new_rows);
  for (const DescriptorPtr& entry : old_rows) record_change(*entry, nullptr);
  for (const DescriptorPtr& entry : new_rows) record_change(*entry, entry);
}

Task<> CatalogStore::check_entry_growth(const RelationDescriptor* old_entry,
                                        const RelationDescriptor& new_entry) {
  const SharedMemoryPool* pool = loop_.get_memory_pool();
  // A restore must accept whatever has been stored.
  if (pool == nullptr || transaction_.get_settings().get_login_role().is_superuser) co_return;
  const auto compute_size = [](const RelationDescriptor& entry) {
    return std::ssize(encode_relation_descriptor(entry));
  };
  const int64_t new_size = compute_size(new_entry);
  const int64_t old_size = old_entry == nullptr ? 0 : compute_size(*old_entry);
  if (new_size <= old_size) co_return;
  if (new_size / kLargeEntrySize > old_size / kLargeEntrySize) {
    co_await check_total_size(new_entry, new_size - old_size, kLargeEntrySize,
                              pool->capacity / kLargeEntryShareDivisor);
  }
  // A check reads the whole catalog, so it follows only a role's substantial growth.
  const uint32_t role_oid = transaction_.get_settings().get_login_role().oid;
  const size_t max_size = pool->capacity / kEntryShareDivisor;
  auto& unchecked_growth = loop_.catalog_state.unchecked_growth;
  if ((unchecked_growth[role_oid] += new_size - old_size) < max_size / kCheckCountPerLimit)
    co_return;
  co_await check_total_size(new_entry, new_size - old_size, /*min_entry_size=*/0, max_size);
  unchecked_growth.erase(role_oid);
}

Task<> CatalogStore::check_total_size(const RelationDescriptor& new_entry, int64_t growth,
                                      int64_t min_entry_size, size_t max_size) {
  Row parameters{Value::from_integer(min_entry_size)};
  const std::optional<Row> row =
      co_await transaction_.run_plan(loop_.catalog_plans.select_large_entry_size,
                                     std::move(parameters), IsolationLevel::kReadCommitted);
  if (!row || std::cmp_less_equal(row->front().get_integer() + growth, max_size)) co_return;
  throw SqlError(SqlState::kProgramLimitExceeded, R"(the definition of "{}" is too large)",
                 new_entry.name)
      .with_detail(fmt::format(
          "Definitions{}, with their comments, can have {} bytes in all.",
          min_entry_size == 0 ? "" : fmt::format(" of more than {} bytes", min_entry_size),
          max_size))
      .with_hint("Drop large definitions or comments, or raise the coordinator's --memory-mib.");
}

Task<> CatalogStore::write_rows(const RelationDescriptor* old_entry, DescriptorPtr new_entry) {
  if (new_entry && new_entry->kind != RelationKind::kRoleList)
    co_await check_entry_growth(old_entry, *new_entry);
  if (new_entry && new_entry->partitioning) {
    validate_partitioned_table(*new_entry);
    validate_column_orders(*new_entry);
  }
  if (new_entry) co_await retain_dependencies(old_entry, *new_entry);
  ++change_count_;
  record_name_changes(old_entry, new_entry.get());
  const std::vector<DescriptorPtr> old_entries = list_stored_entries(
      old_entry != nullptr ? std::make_shared<RelationDescriptor>(*old_entry) : nullptr);
  const std::vector<DescriptorPtr> new_entries = list_stored_entries(new_entry);
  co_await write_catalog_rows(transaction_, loop_.catalog_plans, old_entries, new_entries);
  co_await log_definition_change(transaction_, loop_.catalog_plans, old_entry, new_entry.get());
  for (const DescriptorPtr& entry : old_entries) record_change(*entry, nullptr);
  for (const DescriptorPtr& entry : new_entries) {
    record_change(*entry, entry);
    if (entry->persistence == RelationPersistence::kTemporary)
      temporary_schema_.used_names.insert(entry->name);
  }
}

void CatalogStore::record_change(const RelationDescriptor& entry, const DescriptorPtr& value) {
  changes_.set_entry(get_name_key(entry), value);
  changes_.set_entry(get_oid_key(entry), value);
  // The commit then invalidates the cached list of overloads.
  if (entry.kind == RelationKind::kRoutine)
    changes_.set_entry(make_overload_key(entry.database_oid, entry.get_qualified_name()), nullptr);
  if (is_temporary_name(get_name_key(entry))) temporary_oids_.insert(entry.oid);
  if (entry.persistence != RelationPersistence::kTemporary && entry.kind != RelationKind::kIndex &&
      !(entry.kind == RelationKind::kSchema && is_temporary_schema(entry.name))) {
    transaction_.get_distributed_transaction().record_schema_change(
        entry.schema.empty() ? entry.name : fmt::format("{}.{}", entry.schema, entry.name));
  }
}

void CatalogStore::record_name_changes(const RelationDescriptor* old_entry,
                                       const RelationDescriptor* new_entry) {
  const RelationDescriptor& entry = new_entry != nullptr ? *new_entry : *old_entry;
  if (entry.persistence == RelationPersistence::kTemporary ||
      (entry.kind == RelationKind::kSchema && is_temporary_schema(entry.name)))
    return;
  const bool keeps_name = old_entry != nullptr && new_entry != nullptr &&
                          get_name_key(*old_entry) == get_name_key(*new_entry);
  const bool adds_name = new_entry != nullptr && !keeps_name;
  if (adds_name && !entry.schema.empty() && entry.database_oid != 0)
    new_names_.push_back(entry.get_qualified_name());
  for (const Partition& partition : entry.partitioning.get_tree().partitions) {
    const Partition* old_partition =
        old_entry != nullptr ? old_entry->partitioning.find_partition(partition.oid) : nullptr;
    const PartitionProperties& properties = partition.properties;
    if (partition.parent_oid == 0 ||
        (old_partition != nullptr && old_partition->properties.name == properties.name &&
         old_partition->properties.schema == properties.schema))
      continue;
    new_names_.push_back({properties.schema, properties.name});
  }
}

bool CatalogStore::is_temporary_name(const CatalogKey& key) const {
  return !temporary_schema_.name.empty() &&
         (key.schema.empty() ? key.name : key.schema) == temporary_schema_.name;
}

Task<> CatalogStore::assign_oids(RelationDescriptor& entry) {
  std::vector<uint32_t*> oids{&entry.oid};
  if (entry.primary_key_name.empty()) {
    entry.primary_key_oid = 0;
  } else {
    oids.push_back(&entry.primary_key_oid);
  }
  for (CheckConstraint& check : entry.check_constraints) oids.push_back(&check.oid);
  for (IndexDescriptor& index : entry.indexes) oids.push_back(&index.oid);
  for (ForeignKey& key : entry.foreign_keys) oids.push_back(&key.oid);
  for (TriggerDescriptor& trigger : entry.triggers) oids.push_back(&trigger.oid);
  for (PolicyDescriptor& policy : entry.policies) oids.push_back(&policy.oid);
  std::vector<DomainCheck> domain_checks;
  if (is_domain_type(entry.get_defined_type()))
    domain_checks = get_domain_definition(entry.get_defined_type()).checks;
  for (DomainCheck& check : domain_checks) oids.push_back(&check.oid);
  // A foreign key selects its index by the order of the OIDs.
  const uint32_t max_index_oid = get_max_index_oid(entry);
  for (uint32_t* oid : oids) {
    if (*oid == 0) *oid = co_await allocate_oid(max_index_oid);
  }
  // A schema also has the comments of its extensions.
  if (entry.kind == RelationKind::kSchema) co_return;
  std::erase_if(entry.comments, [&](const auto& comment) {
    return entry.partitioning.find_partition(comment.first) == nullptr &&
           std::ranges::none_of(
               oids, [&](const uint32_t* oid) { return comment.first - *oid < kOidStride; });
  });
}

Task<uint32_t> CatalogStore::allocate_oid(uint32_t min_oid) {
  CatalogState& state = loop_.catalog_state;
  int64_t reservation_size = kOidReservationSize;
  // An abandonment can lose reservations of OIDs that the catalog has kept.
  const uint64_t abandonment_version = loop_.cluster_view.get_map().abandonment_version;
  int64_t min_end_oid = 0;
  Row marker{Value::from_integer(kOidAbandonmentId)};
  if (state.oid_abandonment_version != abandonment_version) {
    const CatalogPlans& plans = loop_.catalog_plans;
    const std::optional<Row> stored =
        co_await transaction_.run_plan_separately(plans.select_sequence_state, marker);
    if (!stored || (*stored)[1].get_integer() != static_cast<int64_t>(abandonment_version)) {
      const auto rows = co_await transaction_.read_rows_separately(plans.select_max_oid, {});
      min_end_oid = rows.at(0)[0].get_integer() + kLostOidMargin;
    }
    state.next_oid = state.end_oid;
  }
  DistributedTransaction& transaction = transaction_.get_distributed_transaction();
  const uint64_t skipped_id_block = loop_.cluster_view.get_map().skipped_id_block;
  while (state.next_oid == state.end_oid || state.next_oid <= min_oid ||
         state.oid_skipped_id_block != skipped_id_block) {
    Row parameters{Value::from_integer(kOidCounterId),
                   Value::from_integer(kInitialDatabaseOid + kOidStride),
                   Value::from_integer(reservation_size), Value::from_integer(0)};
    const std::vector<Row> rows = co_await transaction_.read_rows_separately(
        loop_.catalog_plans.reserve_sequence_values, std::move(parameters));
    const int64_t end_oid = rows.at(0)[1].get_integer() + rows.at(0)[2].get_integer();
    if (end_oid > kMaxOid) {
      throw SqlError(SqlState::kProgramLimitExceeded, "the cluster has used all OIDs up to {}",
                     kMaxOid);
    }
    if (end_oid < min_end_oid) {
      reservation_size = std::max(kOidReservationSize, min_end_oid - end_oid);
      continue;
    }
    if (std::exchange(min_end_oid, 0) != 0) {
      marker.insert(marker.end(), {Value::from_integer(static_cast<int64_t>(abandonment_version)),
                                   Value::from_integer(0)});
      co_await transaction_.run_plan_separately(loop_.catalog_plans.reset_sequence, marker);
    }
    state.end_oid = end_oid;
    state.next_oid = end_oid - kOidReservationSize;
    state.oid_abandonment_version = abandonment_version;
    state.oid_reservation_timestamp = transaction.get_latest_timestamp();
    state.oid_skipped_id_block = skipped_id_block;
  }
  transaction.observe_timestamp(state.oid_reservation_timestamp);
  co_return std::exchange(state.next_oid, state.next_oid + kOidStride);
}

Task<> CatalogStore::initialize_catalog() {
  const CatalogKey key{.oid = kInitialDatabaseOid};
  while (!loop_.catalog_state.is_initialized) {
    const std::optional<Row> row = co_await transaction_.run_plan_separately(
        loop_.catalog_plans.select_object, make_key_parameters(key));
    if (!is_catalog_current(row)) {
      co_await set_up_catalog(loop_);
    } else if (decode_catalog_row(row)->name == loop_.options.database) {
      // Without the registration, a coordinator with an old map could omit this one's caches.
      co_await fetch_lock_announcements(loop_, transaction_);
      loop_.catalog_state.is_initialized = true;
    } else {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(this coordinator's --database "{}" is not the cluster's first database)",
                     loop_.options.database)
          .with_hint("Restart it with the --database that the cluster was created with.");
    }
  }
}

std::vector<CatalogKey> CatalogStore::list_changed_keys() const {
  std::vector<CatalogKey> keys;
  for (const auto& [key, descriptor] : get_changes()) {
    if (!is_temporary_name(key) && !temporary_oids_.contains(key.oid)) keys.push_back(key);
  }
  return keys;
}

void CatalogStore::discard_changes() {
  change_count_ += get_changes().size();
  changes_.clear_entries();
  table_locks_.clear_new_tables();
  new_names_.clear();
  created_ids_.clear();
  unreadable_index_ids_.clear();
  locked_ids_.clear();
  new_dependencies_.clear();
  temporary_oids_.clear();
}

// Only this loop can have cached the session's temporary objects.
void CatalogStore::finish_changes() {
  for (const auto& [key, descriptor] : get_changes()) loop_.descriptor_cache.invalidate_key(key);
  discard_changes();
}

}  // namespace tessera
