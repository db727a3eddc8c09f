#include "coordinator/schema/catalog/catalog_store.h"

#include "catalog/table_indexes.h"
#include "common/shared_memory_pool.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/catalog/lost_invalidations.h"
#include "coordinator/schema/locks/access_share_locks.h"
#include "coordinator/state/undo_scope.h"
#include "sql/plan/stored_text.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

// As in PostgreSQL.
constexpr uint32_t kPublicSchemaOid = 2200;
constexpr uint32_t kPostgresDatabaseOid = 5;
// OIDs come from the sequence state with this id, which no sequence has.
constexpr int64_t kOidCounterId = 1;
// The system catalogs derive higher OIDs for objects that have none.
constexpr int64_t kMaxOid = int64_t{1} << 30;
// Each event loop can hold several copies of an entry. Those above this size can together have
// 1 / kLargeEntryShareDivisor of the statements' memory.
constexpr int64_t kLargeEntrySize = int64_t{64} << 10;
constexpr size_t kLargeEntryShareDivisor = 16;
constexpr int64_t kOidReservationSize = int64_t{32} * kOidStride;
// The low bits of a version count the online changes since it was allocated: see
// kAcceptsPreviousVersion. No statement is planned for one of those before it has committed.
constexpr int kOnlineChangeBitCount = 13;

Row make_key_parameters(const CatalogKey& key) {
  return {Value::from_integer(key.database_oid), Value::from_string(key.schema),
          Value::from_string(key.name)};
}

Row make_row_parameters(const RelationDescriptor& entry) {
  Row parameters = make_key_parameters(get_catalog_key(entry));
  parameters.push_back(Value::from_string(encode_relation_descriptor(entry)));
  return parameters;
}

DescriptorPtr decode_catalog_row(const std::optional<Row>& row) {
  if (!row) return nullptr;
  return std::make_shared<RelationDescriptor>(
      decode_relation_descriptor(row->front().get_string()));
}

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

bool can_be_initial_entry(const CatalogKey& key) {
  return key.schema.empty() && (key.database_oid == 0 || key.name == "public");
}

// Such a cached entry does not expire, so that statements on tables do not depend on the catalog's
// shard. For the absence of a schema, see SessionCatalog::search_schemas.
bool is_checked_by_shards(const CatalogKey& key, const DescriptorPtr& entry) {
  return entry ? entry->kind == RelationKind::kTable : key.schema.empty() && key.database_oid != 0;
}

// Whether `key` is that of a database, a schema or the roles.
bool is_authorization_key(const CatalogKey& key) {
  return key.schema.empty() || key.schema == "pg_catalog";
}

// Returns the kIndex entries of `table`.
CatalogStore::Changes list_index_entries(const RelationDescriptor& table) {
  CatalogStore::Changes entries;
  const auto add_entry = [&](const std::string& name, uint32_t oid) {
    const auto entry =
        std::make_shared<RelationDescriptor>(RelationDescriptor{.id = oid,
                                                                .version = 1,
                                                                .name = name,
                                                                .schema = table.schema,
                                                                .oid = oid,
                                                                .kind = RelationKind::kIndex,
                                                                .database_oid = table.database_oid,
                                                                .index_table = table.name,
                                                                .persistence = table.persistence});
    if (name == table.name || !entries.emplace(get_catalog_key(*entry), entry).second) {
      throw make_duplicate_table_error(name);
    }
  };
  if (!table.primary_key_name.empty()) add_entry(table.primary_key_name, table.primary_key_oid);
  for (const IndexDescriptor& index : table.indexes) add_entry(index.name, index.oid);
  return entries;
}

RelationDescriptor make_database(std::string name, uint32_t oid) {
  return {.id = oid,
          .version = 1,
          .name = std::move(name),
          .schema = "",
          .oid = oid,
          .kind = RelationKind::kDatabase};
}

// Tools connect to "postgres" to create and drop other databases.
std::vector<RelationDescriptor> make_initial_entries(const std::string& database_name) {
  return {make_database(database_name, kInitialDatabaseOid),
          make_public_schema(kInitialDatabaseOid),
          make_database(database_name == "postgres" ? "tessera" : "postgres", kPostgresDatabaseOid),
          make_public_schema(kPostgresDatabaseOid)};
}

}  // namespace

RelationDescriptor make_public_schema(uint32_t database_oid) {
  return {.id = kPublicSchemaOid,
          .version = 1,
          .name = "public",
          .schema = "",
          .oid = kPublicSchemaOid,
          .kind = RelationKind::kSchema,
          .database_oid = database_oid};
}

SqlError make_duplicate_table_error(std::string_view name) {
  return {SqlState::kDuplicateTable, R"(relation "{}" already exists)", name};
}

SqlError make_duplicate_entry_error(const RelationDescriptor& entry) {
  switch (entry.kind) {
    case RelationKind::kSchema:
      return {SqlState::kDuplicateSchema, R"(schema "{}" already exists)", entry.name};
    case RelationKind::kDatabase:
      return {SqlState::kDuplicateDatabase, R"(database "{}" already exists)", entry.name};
    case RelationKind::kEnum:
      return {SqlState::kDuplicateObject, R"(type "{}" already exists)", entry.name};
    default:
      return make_duplicate_table_error(entry.name);
  }
}

Task<DescriptorPtr> CatalogStore::find_entry(CatalogKey key, Source source,
                                             TimePoint min_read_time) {
  if (const auto change = changes_.find(key); change != changes_.end()) co_return change->second;
  DescriptorCache& cache = loop_.descriptor_cache;
  const TimePoint now = loop_.event_loop.get_time();
  if (source == Source::kCache) {
    min_read_time = std::max(min_read_time, table_locks_.get_min_read_time());
    const auto find_usable_entry = [&]() -> const DescriptorCache::Entry* {
      const DescriptorCache::Entry* cached = cache.find_entry(key);
      if (cached == nullptr || cached->read_time < min_read_time) return nullptr;
      const TimePoint expiry_time = cached->read_time + kUncheckedEntryLifetime;
      const bool is_valid = now < expiry_time || (is_authorization_key(key) &&
                                                  is_extended_by_outage(loop_, expiry_time));
      return is_valid || is_checked_by_shards(key, cached->descriptor) ? cached : nullptr;
    };
    if (const auto* cached = find_usable_entry()) co_return cached->descriptor;
    cache.import_entry(key);
    if (const auto* cached = find_usable_entry()) co_return cached->descriptor;
  }
  if (can_be_initial_entry(key)) co_await initialize_catalog();
  const uint64_t generation = cache.get_generation();
  const uint64_t shared_generation = cache.get_shared_generation();
  DescriptorPtr descriptor = decode_catalog_row(co_await transaction_.run_plan_separately(
      loop_.catalog_plans.select_row, make_key_parameters(key)));
  if (descriptor) co_await verify_initial_database_name();
  const DescriptorCache::Entry entry{descriptor, now, loop_.event_loop.get_time()};
  cache.store_entry(key, entry, generation);
  cache.export_entry(key, entry, shared_generation);
  co_return descriptor;
}

// DDL that holds ACCESS EXCLUSIVE needs the row, and the row's holder can request ACCESS EXCLUSIVE.
// The first attempt therefore waits for neither lock while it holds the other.
Task<DescriptorPtr> CatalogStore::lock_entry(CatalogKey key) {
  if (const auto change = changes_.find(key); change != changes_.end()) co_return change->second;
  if (can_be_initial_entry(key)) co_await initialize_catalog();
  UndoScope scope(transaction_);
  DescriptorPtr entry = co_await lock_row(key);
  if (!is_shared_relation(entry) ||
      co_await table_locks_.request_lock(*entry, LockWaitPolicy::kNoWait)) {
    co_return entry;
  }
  co_await scope.undo_requests();
  co_await table_locks_.lock_table(*entry);
  entry = co_await lock_row(key);
  if (is_shared_relation(entry)) co_await table_locks_.lock_table(*entry);
  co_return entry;
}

Task<DescriptorPtr> CatalogStore::wait_for_entry(CatalogKey key) {
  UndoScope scope(transaction_);
  DescriptorPtr entry = decode_catalog_row(co_await transaction_.run_plan(
      loop_.catalog_plans.share_row, make_key_parameters(key), IsolationLevel::kReadCommitted));
  co_await scope.undo_requests();
  co_return entry;
}

Task<bool> CatalogStore::try_lock_entry(CatalogKey key) {
  const std::optional<Row> row = co_await transaction_.run_plan(
      loop_.catalog_plans.try_lock_row, make_key_parameters(key), IsolationLevel::kReadCommitted);
  co_return row.has_value();
}

Task<DescriptorPtr> CatalogStore::lock_row(const CatalogKey& key) {
  DescriptorPtr descriptor = decode_catalog_row(
      co_await transaction_.run_plan(loop_.catalog_plans.lock_row, make_key_parameters(key)));
  if (descriptor) co_await verify_initial_database_name();
  if (descriptor || !transaction_.is_repeatable_read()) co_return descriptor;
  if (co_await find_entry(key, Source::kCatalog)) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent update")
        .with_detail(fmt::format(
            R"(The definition of "{}" has changed since the transaction's snapshot.)", key.name));
  }
  co_return nullptr;
}

Task<bool> CatalogStore::retain_entry(CatalogKey key) {
  if (!co_await find_entry(key, Source::kCatalog)) co_return false;
  // The entry can be newer than the transaction's snapshot.
  const std::optional<Row> row = co_await transaction_.run_plan(
      loop_.catalog_plans.share_row, make_key_parameters(key), IsolationLevel::kReadCommitted);
  co_return row.has_value();
}

Task<std::vector<DescriptorPtr>> CatalogStore::list_entries(uint32_t database_oid) {
  co_await initialize_catalog();
  Row parameters{Value::from_integer(database_oid)};
  std::vector<Row> rows = co_await transaction_.read_rows_separately(
      loop_.catalog_plans.select_rows, std::move(parameters));
  std::vector<DescriptorPtr> listed_entries = decode_catalog_rows(rows, loop_.catalog_state);
  if (changes_.empty()) co_return listed_entries;
  Changes entries;
  for (const DescriptorPtr& entry : listed_entries) {
    entries.emplace_hint(entries.end(), get_catalog_key(*entry), entry);
  }
  for (const auto& [key, entry] : changes_) {
    if (key.database_oid == database_oid) entries[key] = entry;
  }
  std::vector<DescriptorPtr> descriptors;
  for (auto& [key, entry] : entries) {
    if (entry) descriptors.push_back(std::move(entry));
  }
  co_return descriptors;
}

Task<std::vector<DescriptorPtr>> CatalogStore::lock_entries(
    uint32_t database_oid, absl::FunctionRef<bool(const RelationDescriptor&)> predicate) {
  // A listing is final once all of its entries were locked before it started.
  std::set<CatalogKey> locked_keys;
  while (true) {
    std::vector<DescriptorPtr> entries = co_await list_entries(database_oid);
    std::erase_if(entries, [&](const DescriptorPtr& entry) { return !predicate(*entry); });
    bool is_final = true;
    for (const DescriptorPtr& entry : entries) {
      const CatalogKey key = get_catalog_key(*entry);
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

Task<> CatalogStore::lock_used_enums(const RelationDescriptor& entry) {
  std::set<TypeId> locked_types;
  for (const TypeId type : list_used_enums(entry)) {
    if (!locked_types.insert(type).second) continue;
    const EnumDefinition& definition = get_enum_definition(type);
    const CatalogKey key{entry.database_oid, definition.schema, definition.name};
    const DescriptorPtr current = co_await lock_entry(key);
    if (!current || current->enum_type != type) {
      throw SqlError(SqlState::kSerializationFailure,
                     R"(could not create "{}" due to a concurrent change of type "{}")", entry.name,
                     key.name);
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
      loop_.catalog_plans.select_rows, std::move(parameters));
  std::vector<DescriptorPtr> entries = decode_catalog_rows(rows, loop_.catalog_state);
  if (!entries.empty()) co_return entries;
  if (!(co_await fetch_snapshot_digest(0)).is_null()) co_return entries;
  // The snapshot precedes initialize_catalog.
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
  if (can_be_initial_entry(get_catalog_key(entry))) co_await initialize_catalog();
  co_await lock_used_enums(entry);
  if (entry.id == 0) {
    entry.id = loop_.id_allocator.allocate_unique_id();
    entry.version = 1;
  }
  co_await assign_oids(entry);
  DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(entry));
  co_await write_rows(nullptr, stored);
  co_return stored;
}

Task<DescriptorPtr> CatalogStore::replace_entry(const RelationDescriptor& old_entry,
                                                RelationDescriptor entry) {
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

Task<> CatalogStore::check_entry_growth(const RelationDescriptor* old_entry,
                                        const RelationDescriptor& new_entry) {
  const SharedMemoryPool* pool = loop_.get_memory_pool();
  // A restore must accept whatever has been stored.
  if (pool == nullptr || transaction_.get_settings().get_login_role().is_superuser) co_return;
  const auto compute_size = [](const RelationDescriptor& entry) {
    return std::ssize(make_row_parameters(entry).back().get_string());
  };
  const int64_t new_size = compute_size(new_entry);
  if (new_size < kLargeEntrySize) co_return;
  const int64_t old_size = old_entry == nullptr ? 0 : compute_size(*old_entry);
  if (new_size / kLargeEntrySize <= old_size / kLargeEntrySize) co_return;
  Row parameters{Value::from_integer(kLargeEntrySize)};
  const std::optional<Row> row =
      co_await transaction_.run_plan(loop_.catalog_plans.select_large_entry_size,
                                     std::move(parameters), IsolationLevel::kReadCommitted);
  const size_t max_size = pool->capacity / kLargeEntryShareDivisor;
  if (row && std::cmp_greater(row->front().get_integer() + new_size - old_size, max_size)) {
    throw SqlError(SqlState::kProgramLimitExceeded, R"(the definition of "{}" is too large)",
                   new_entry.name)
        .with_detail(fmt::format(
            "Definitions of more than {} bytes, with their comments, can have {} bytes in all.",
            kLargeEntrySize, max_size))
        .with_hint("Drop large definitions or comments, or raise the coordinator's --memory-mib.");
  }
}

Task<> CatalogStore::write_rows(const RelationDescriptor* old_entry, DescriptorPtr new_entry) {
  if (new_entry && new_entry->kind != RelationKind::kRoleList)
    co_await check_entry_growth(old_entry, *new_entry);
  ++change_count_;
  record_name_changes(old_entry, new_entry.get());
  Changes old_rows;
  if (old_entry != nullptr) {
    old_rows = list_index_entries(*old_entry);
    old_rows[get_catalog_key(*old_entry)] = nullptr;
  }
  std::vector<DescriptorPtr> new_rows;
  if (new_entry) {
    new_rows.push_back(new_entry);
    for (const auto& [key, index] : list_index_entries(*new_entry)) new_rows.push_back(index);
  }
  const CatalogPlans& plans = loop_.catalog_plans;
  for (const DescriptorPtr& row : new_rows) {
    const CatalogKey key = get_catalog_key(*row);
    const auto old_row = old_rows.extract(key);
    if (old_row && old_row.mapped() && *old_row.mapped() == *row) continue;
    try {
      co_await transaction_.run_plan(old_row ? plans.update_row : plans.insert_row,
                                     make_row_parameters(*row));
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kUniqueViolation) throw;
      throw make_duplicate_entry_error(*row);
    }
    changes_[key] = row;
    if (row->persistence == RelationPersistence::kTemporary) record_temporary_name(*row);
  }
  for (const auto& [key, row] : old_rows) {
    co_await transaction_.run_plan(plans.delete_row, make_key_parameters(key));
    changes_[key] = nullptr;
  }
}

void CatalogStore::record_name_changes(const RelationDescriptor* old_entry,
                                       const RelationDescriptor* new_entry) {
  const RelationDescriptor& entry = new_entry != nullptr ? *new_entry : *old_entry;
  if (entry.persistence == RelationPersistence::kTemporary) return;
  const bool keeps_name = old_entry != nullptr && new_entry != nullptr &&
                          get_catalog_key(*old_entry) == get_catalog_key(*new_entry);
  const bool adds_name = new_entry != nullptr && !keeps_name;
  has_unchecked_changes_ |= adds_name || entry.kind != RelationKind::kTable;
  if (adds_name && !entry.schema.empty() && entry.database_oid != 0)
    new_names_.push_back(entry.get_qualified_name());
  has_revoked_locks_ |= old_entry != nullptr &&
                        old_entry->lock_revocation_count != entry.lock_revocation_count &&
                        entry.kind != RelationKind::kRoleList;
}

void CatalogStore::record_temporary_name(const RelationDescriptor& entry) {
  temporary_schema_.used_names.insert(entry.name);
  auto& actions = temporary_schema_.commit_actions;
  const auto action = actions.lower_bound({entry.oid, ""});
  if (action != actions.end() && action->first.first == entry.oid)
    actions[{entry.oid, entry.name}] = action->second;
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
  // A foreign key selects its index by the order of the OIDs.
  const uint32_t max_index_oid = get_max_index_oid(entry);
  for (uint32_t* oid : oids) {
    if (*oid == 0) *oid = co_await allocate_oid(max_index_oid);
  }
  // A schema also has the comments of its extensions.
  if (entry.kind == RelationKind::kSchema) co_return;
  std::erase_if(entry.comments, [&](const auto& comment) {
    return std::ranges::none_of(
        oids, [&](const uint32_t* oid) { return comment.first - *oid < kOidStride; });
  });
}

Task<uint32_t> CatalogStore::allocate_oid(uint32_t min_oid) {
  CatalogState& state = loop_.catalog_state;
  if (state.next_oid == state.end_oid || state.next_oid <= min_oid) {
    Row parameters{Value::from_integer(kOidCounterId),
                   Value::from_integer(kInitialDatabaseOid + kOidStride),
                   Value::from_integer(kOidReservationSize)};
    const std::vector<Row> rows = co_await transaction_.read_rows_separately(
        loop_.catalog_plans.reserve_sequence_values, std::move(parameters));
    const int64_t end_oid = rows.at(0)[1].get_integer() + rows.at(0)[2].get_integer();
    if (end_oid > kMaxOid) {
      throw SqlError(SqlState::kProgramLimitExceeded, "the cluster has used all OIDs up to {}",
                     kMaxOid);
    }
    state.end_oid = end_oid;
    state.next_oid = end_oid - kOidReservationSize;
  }
  co_return std::exchange(state.next_oid, state.next_oid + kOidStride);
}

Task<> CatalogStore::initialize_catalog() {
  if (loop_.catalog_state.is_initialized) co_return;
  Row parameters;
  for (const RelationDescriptor& entry : make_initial_entries(loop_.options.database)) {
    std::ranges::move(make_row_parameters(entry), std::back_inserter(parameters));
  }
  co_await transaction_.read_rows_separately(loop_.catalog_plans.insert_initial_rows,
                                             std::move(parameters));
  co_await verify_initial_database_name();
  loop_.catalog_state.is_initialized = true;
}

Task<> CatalogStore::verify_initial_database_name() {
  if (loop_.catalog_state.is_database_name_verified) co_return;
  const CatalogKey key{.name = loop_.options.database};
  const DescriptorPtr database = decode_catalog_row(co_await transaction_.run_plan_separately(
      loop_.catalog_plans.select_row, make_key_parameters(key)));
  if (!database || database->oid != kInitialDatabaseOid) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(this coordinator's --database "{}" is not the cluster's first database)",
                   key.name)
        .with_hint("Restart it with the --database that the cluster was created with.");
  }
  loop_.catalog_state.is_database_name_verified = true;
}

std::vector<CatalogKey> CatalogStore::list_changed_keys() const {
  std::vector<CatalogKey> keys;
  for (const auto& [key, descriptor] : changes_) {
    if (temporary_schema_.name.empty() ||
        (key.schema.empty() ? key.name : key.schema) != temporary_schema_.name)
      keys.push_back(key);
  }
  return keys;
}

Task<> CatalogStore::publish_changes() {
  std::vector<CatalogKey> keys = list_changed_keys();
  for (const auto& [key, descriptor] : changes_) loop_.descriptor_cache.invalidate_key(key);
  const bool waits_for_expiry = has_unchecked_changes_;
  const bool waits_for_poll = has_revoked_locks_;
  discard_changes();
  if (keys.empty()) co_return;
  EventLoop& event_loop = loop_.event_loop;
  const TimePoint poll_end_time = event_loop.get_time() + kUncheckedEntryLifetime;
  const bool is_acknowledged = co_await broadcast_invalidation(loop_.rpc_node, loop_.cluster_view,
                                                               std::move(keys), waits_for_expiry);
  if (is_acknowledged) co_return;
  if (!waits_for_poll) {
    report_lost_invalidation(loop_);
  } else if (event_loop.get_time() < poll_end_time) {
    co_await event_loop.sleep_for(poll_end_time - event_loop.get_time());
  }
}

}  // namespace tessera
