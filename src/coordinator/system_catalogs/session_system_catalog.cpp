#include "coordinator/system_catalogs/session_system_catalog.h"

#include "coordinator/session_context.h"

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
    work();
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
    const auto catalog = co_await session_.system_catalog.load_reader();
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

const CatalogReader* SessionSystemCatalog::find_reader() const {
  const bool is_current = statement_number_ == session_.transaction.get_statement_number() &&
                          scope_id_ == session_.catalog.get_scope_id();
  return is_current ? reader_.get() : nullptr;
}

Task<std::shared_ptr<const CatalogReader>> SessionSystemCatalog::load_reader() {
  if (find_reader() != nullptr) co_return reader_;
  const bool has_changes = session_.catalog.has_changes();
  if (!snapshot_ || has_changes || has_changes_ || !session_.transaction.is_repeatable_read()) {
    co_await load_snapshot();
    has_changes_ = has_changes;
  }
  auto roles = co_await session_.access.load_roles();
  DescriptorPtr database = co_await session_.access.load_database();
  statement_number_ = session_.transaction.get_statement_number();
  scope_id_ = session_.catalog.get_scope_id();
  co_return reader_ =
      std::make_shared<CatalogReader>(session_, snapshot_, std::move(roles), std::move(database));
}

Task<> SessionSystemCatalog::load_snapshot() {
  SessionCatalog& catalog = session_.catalog;
  if (catalog.has_changes()) {
    // The descriptors of unchanged entries keep their addresses.
    std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
    if (!snapshot_ || snapshot_->get_entries() != entries) {
      snapshot_ = co_await build_snapshot(session_.loop.event_loop, std::move(entries));
    }
    co_return;
  }
  const uint32_t database_oid = catalog.get_database_oid();
  auto& cache = session_.loop.catalog_snapshots;
  const Value digest = co_await catalog.fetch_digest(database_oid);
  if (const auto cached = cache.find(database_oid);
      cached != cache.end() && cached->second.first == digest) {
    snapshot_ = cached->second.second;
    co_return;
  }
  std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
  snapshot_ = co_await build_snapshot(session_.loop.event_loop, std::move(entries));
  // Otherwise DDL has committed in between, and may be undone later.
  const bool matches_digest = co_await catalog.fetch_digest(database_oid) == digest;
  if (cache.size() == kMaxCachedDatabaseCount) cache.clear();
  if (matches_digest) cache[database_oid] = {digest, snapshot_};
}

std::unique_ptr<RowSource> SessionSystemCatalog::open_table(const RelationDescriptor& relation,
                                                            std::vector<ColumnLookup> lookups) {
  return std::make_unique<SystemTableSource>(session_, get_system_table(relation),
                                             std::move(lookups));
}

}  // namespace tessera
