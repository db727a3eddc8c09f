#include "coordinator/introspection/system_catalogs/session_system_catalog.h"

#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/state/session_context.h"
#include "runtime/computation.h"

namespace tessera {
namespace {

constexpr size_t kMaxCachedDatabaseCount = 16;
// Building a snapshot or a large table takes about a millisecond for this many entries.
constexpr size_t kMaxInlineEntryCount = 100;
// A migration alternates DDL with a few queries about single tables. Beyond these limits, computing
// and keeping all rows is faster.
constexpr size_t kMaxRelationKeyCount = 16;
constexpr int kMaxPartialWriteCount = 32;

// Runs `work` on another thread if it would stall the loop's other sessions.
Task<> run_catalog_work(EventLoop& loop, size_t entry_count, absl::FunctionRef<void()> work) {
  if (entry_count <= kMaxInlineEntryCount) {
    co_await run_computation(loop, work);
  } else {
    co_await loop.run_blocking(BlockingPool::kBackground, work);
  }
}

Task<std::shared_ptr<const CatalogSnapshot>> build_snapshot(EventLoop& loop,
                                                            std::vector<DescriptorPtr> entries) {
  std::shared_ptr<const CatalogSnapshot> snapshot;
  co_await run_catalog_work(loop, entries.size(), [&] {
    snapshot = std::make_shared<CatalogSnapshot>(std::move(entries));
  });
  co_return snapshot;
}

std::shared_ptr<const CatalogSnapshot> find_cached_snapshot(const SessionContext& session,
                                                            const Value& digest) {
  const auto& cache = session.loop.catalog_snapshots;
  const auto cached = cache.find(session.catalog.get_database_oid());
  return cached != cache.end() && cached->second.first == digest ? cached->second.second : nullptr;
}

void cache_snapshot(SessionContext& session, const Value& digest,
                    std::shared_ptr<const CatalogSnapshot> snapshot) {
  auto& cache = session.loop.catalog_snapshots;
  if (cache.size() == kMaxCachedDatabaseCount) cache.clear();
  cache[session.catalog.get_database_oid()] = {digest, std::move(snapshot)};
}

class SystemTableSource final : public RowSource {
 public:
  SystemTableSource(SessionContext& session, const SystemTable& table,
                    std::vector<ColumnLookup> lookups)
      : session_(session), table_(table), lookups_(std::move(lookups)) {}

  Task<bool> read_rows(RowBatch& batch) override {
    if (!rows_) {
      rows_ = co_await load_rows();
      row_indexes_ = rows_->find_rows(lookups_);
    }
    while (next_index_ < row_indexes_.size() && batch.get_row_count() < kBatchRowCount) {
      std::ranges::copy(rows_->get_row(row_indexes_[next_index_++]), batch.append_row().begin());
    }
    co_return next_index_ < row_indexes_.size();
  }

 private:
  Task<std::shared_ptr<const SystemRows>> load_rows() {
    if (table_.write_catalog_rows != nullptr) co_return co_await load_catalog_rows();
    const auto rows = std::make_shared<SystemRows>(table_);
    if (table_.write_session_rows != nullptr) co_await table_.write_session_rows(session_, *rows);
    co_return rows;
  }

  Task<std::shared_ptr<const SystemRows>> load_catalog_rows() {
    const PortalNames* names = session_.statement->portal_names;
    std::shared_ptr<const CatalogReader> catalog =
        names != nullptr ? names->get_catalog() : nullptr;
    if (!catalog) catalog = co_await session_.system_catalog.load_relation_reader();
    CachedRows& cached = catalog->get_cached_rows(table_);
    if (cached.rows) co_return cached.rows;
    Row relation_keys;
    for (const ColumnLookup& lookup : lookups_) {
      const bool is_partial = lookup.column_index == table_.relation_column &&
                              lookup.values.size() <= kMaxRelationKeyCount;
      if (is_partial && ++cached.partial_write_count <= kMaxPartialWriteCount)
        relation_keys = lookup.values;
    }
    if (!relation_keys.empty()) co_return compute_rows(*catalog, table_, std::move(relation_keys));
    std::shared_ptr<const SystemRows> rows;
    co_await run_catalog_work(session_.loop.event_loop, catalog->get_objects().get_entries().size(),
                              [&] { rows = compute_rows(*catalog, table_); });
    co_return catalog->get_cached_rows(table_).rows = rows;
  }

  SessionContext& session_;
  const SystemTable& table_;
  const std::vector<ColumnLookup> lookups_;
  std::shared_ptr<const SystemRows> rows_;
  std::vector<uint32_t> row_indexes_;
  size_t next_index_ = 0;
};

}  // namespace

bool SessionSystemCatalog::can_use_transaction_catalog() const {
  return session_.transaction.is_repeatable_read() && session_.transaction.has_started() &&
         !session_.catalog.has_changes();
}

bool SessionSystemCatalog::uses_only_transaction_catalog() const {
  return session_.settings.get_transaction_modes().is_read_only && can_use_transaction_catalog();
}

bool SessionSystemCatalog::is_dump_transaction() const {
  return (has_imported_snapshot_ || transaction_catalog_) && uses_only_transaction_catalog();
}

bool SessionSystemCatalog::is_current(const StatementReader& cached) const {
  return cached.reader && cached.statement_number == session_.transaction.get_statement_number() &&
         cached.scope_id == session_.catalog.get_scope_id();
}

SessionSystemCatalog::StatementReader SessionSystemCatalog::create_reader(
    std::shared_ptr<const CatalogSnapshot> objects, std::shared_ptr<const RoleDirectory> roles,
    DescriptorPtr database) const {
  return {std::make_shared<CatalogReader>(session_, std::move(objects), std::move(roles),
                                          std::move(database)),
          session_.transaction.get_statement_number(), session_.catalog.get_scope_id()};
}

const CatalogReader* SessionSystemCatalog::find_reader() const {
  const StatementReader& cached =
      uses_only_transaction_catalog() ? transaction_reader_ : latest_reader_;
  return is_current(cached) ? cached.reader.get() : nullptr;
}

Task<std::shared_ptr<const CatalogReader>> SessionSystemCatalog::load_reader() {
  return uses_only_transaction_catalog() ? load_relation_reader() : load_latest_reader();
}

Task<std::shared_ptr<const CatalogReader>> SessionSystemCatalog::load_relation_reader() {
  if (!can_use_transaction_catalog()) co_return co_await load_latest_reader();
  if (!is_current(transaction_reader_)) {
    const auto catalog = co_await load_transaction_catalog();
    transaction_reader_ = create_reader(catalog->objects, catalog->roles, catalog->database);
  }
  co_return transaction_reader_.reader;
}

Task<std::shared_ptr<const CatalogReader>> SessionSystemCatalog::load_latest_reader() {
  if (!is_current(latest_reader_)) {
    co_await load_latest_objects();
    auto roles = co_await session_.access.load_roles();
    DescriptorPtr database = co_await session_.access.load_database();
    latest_reader_ = create_reader(latest_objects_, std::move(roles), std::move(database));
  }
  co_return latest_reader_.reader;
}

Task<std::vector<DescriptorPtr>> SessionSystemCatalog::list_databases() {
  if (!can_use_transaction_catalog()) co_return co_await session_.catalog.list_entries(0);
  co_return (co_await load_transaction_catalog())->databases;
}

Task<std::shared_ptr<const TransactionCatalog>> SessionSystemCatalog::load_transaction_catalog() {
  if (transaction_catalog_) co_return transaction_catalog_;
  SessionCatalog& store = session_.catalog;
  const uint32_t database_oid = store.get_database_oid();
  const auto catalog = std::make_shared<TransactionCatalog>();
  catalog->databases = co_await store.list_snapshot_entries(0);
  const auto database =
      std::ranges::find(catalog->databases, database_oid, &RelationDescriptor::oid);
  if (database == catalog->databases.end() || (*database)->name != store.get_database_name()) {
    throw SqlError(
        SqlState::kSerializationFailure,
        R"(could not serialize access: database "{}" was created or renamed after the snapshot)",
        store.get_database_name())
        .with_cause(ErrorCause::kOutdatedSnapshot);
  }
  catalog->database = *database;
  const std::vector<DescriptorPtr> role_lists =
      co_await store.list_snapshot_entries(kRoleListDatabaseOid);
  catalog->roles = std::make_shared<RoleDirectory>(
      role_lists.empty() ? ""
                         : role_lists.front()->get_definition<RoleListDefinition>().encoded_roles,
      session_.loop.options.user);
  const Value digest = co_await store.fetch_snapshot_digest(database_oid);
  catalog->objects = find_cached_snapshot(session_, digest);
  if (!catalog->objects) {
    std::vector<DescriptorPtr> entries = co_await store.list_snapshot_entries(database_oid);
    catalog->objects = co_await build_snapshot(session_.loop.event_loop, std::move(entries));
    // The digest is also NULL before the initial entries are stored.
    if (!digest.is_null()) cache_snapshot(session_, digest, catalog->objects);
  }
  co_return transaction_catalog_ = catalog;
}

Task<> SessionSystemCatalog::load_latest_objects() {
  SessionCatalog& catalog = session_.catalog;
  if (catalog.has_changes()) {
    // The descriptors of unchanged entries keep their addresses.
    std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
    if (!latest_objects_ || latest_objects_->get_stored_entries() != entries) {
      latest_objects_ = co_await build_snapshot(session_.loop.event_loop, std::move(entries));
    }
    co_return;
  }
  const uint32_t database_oid = catalog.get_database_oid();
  const Value digest = co_await catalog.fetch_digest(database_oid);
  latest_objects_ = find_cached_snapshot(session_, digest);
  if (latest_objects_) co_return;
  std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
  latest_objects_ = co_await build_snapshot(session_.loop.event_loop, std::move(entries));
  // Otherwise DDL has committed in between, and may be undone later.
  if (co_await catalog.fetch_digest(database_oid) == digest)
    cache_snapshot(session_, digest, latest_objects_);
}

std::unique_ptr<RowSource> SessionSystemCatalog::open_table(const RelationDescriptor& relation,
                                                            std::vector<ColumnLookup> lookups) {
  return std::make_unique<SystemTableSource>(session_, get_system_table(relation),
                                             std::move(lookups));
}

}  // namespace tessera
