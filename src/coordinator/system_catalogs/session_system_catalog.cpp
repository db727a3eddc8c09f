#include "coordinator/system_catalogs/session_system_catalog.h"

#include "coordinator/session_context.h"

namespace tessera {
namespace {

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
    if (table_.write_catalog_rows != nullptr) {
      co_return (co_await session_.system_catalog.load_reader())->get_rows(table_);
    }
    const auto rows = std::make_shared<SystemRows>(table_);
    if (table_.write_session_rows != nullptr) co_await table_.write_session_rows(session_, *rows);
    co_return rows;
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
                          scope_hash_ == session_.catalog.get_scope_hash();
  return is_current ? reader_.get() : nullptr;
}

Task<std::shared_ptr<const CatalogReader>> SessionSystemCatalog::load_reader() {
  if (find_reader() != nullptr) co_return reader_;
  const bool has_changes = session_.catalog.has_changes();
  if (!snapshot_ || has_changes || has_changes_ || !session_.transaction.is_repeatable_read()) {
    co_await load_snapshot();
    has_changes_ = has_changes;
  }
  statement_number_ = session_.transaction.get_statement_number();
  scope_hash_ = session_.catalog.get_scope_hash();
  co_return reader_ = std::make_shared<CatalogReader>(session_, snapshot_);
}

Task<> SessionSystemCatalog::load_snapshot() {
  // The descriptors of unchanged entries keep their addresses.
  std::vector<DescriptorPtr> entries = co_await session_.catalog.list_entries();
  if (snapshot_ && snapshot_->get_entries() == entries) co_return;
  auto& cached = session_.loop.catalog_snapshot;
  snapshot_ = cached && cached->get_entries() == entries
                  ? cached
                  : std::make_shared<CatalogSnapshot>(std::move(entries));
  if (!session_.catalog.has_changes()) cached = snapshot_;
}

std::unique_ptr<RowSource> SessionSystemCatalog::open_table(const RelationDescriptor& relation,
                                                            std::vector<ColumnLookup> lookups) {
  return std::make_unique<SystemTableSource>(session_, get_system_table(relation),
                                             std::move(lookups));
}

}  // namespace tessera
