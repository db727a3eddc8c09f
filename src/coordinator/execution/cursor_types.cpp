#include "coordinator/execution/cursor_types.h"

#include <set>
#include <utility>

#include "catalog/entry_types.h"
#include "coordinator/state/session_context.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

class ConvertedRows final : public StatementExecution {
 public:
  ConvertedRows(std::unique_ptr<StatementExecution> rows, std::vector<Cast> casts,
                const FormatContext& context)
      : rows_(std::move(rows)), casts_(std::move(casts)), context_(context) {}

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await rows_->read_rows(batch, max_row_count);
    for (size_t row_index = 0; row_index < batch.get_row_count(); ++row_index) {
      const std::span<Value> row = batch.get_row(row_index);
      for (size_t index = 0; index < row.size(); ++index) {
        if (!row[index].is_null()) row[index] = apply_cast(casts_[index], row[index], context_);
      }
    }
    co_return has_more;
  }
  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return rows_->get_affected_row_count();
  }

 private:
  std::unique_ptr<StatementExecution> rows_;
  std::vector<Cast> casts_;
  FormatContext context_;
};

// Like replace_type_version, also within records that have no name.
TypeId replace_nested_version(TypeId type, TypeId new_version) {
  if (find_named_type(type) != TypeId::kNone || !contains_type(type, get_type_oid(new_version)))
    return replace_type_version(type, new_version);
  if (is_array_type(type))
    return get_array_type(replace_nested_version(get_element_type(type), new_version));
  const std::span<const RecordField> old_fields = get_record_fields(type);
  std::vector<RecordField> fields(old_fields.begin(), old_fields.end());
  for (RecordField& field : fields) {
    field.type = field.type.get_base_type();
    field.type.id = replace_nested_version(field.type.id, new_version);
  }
  return intern_record_type(std::move(fields));
}

SqlError make_changed_type_error(TypeId type) {
  return SqlError(SqlState::kFeatureNotSupported,
                  "FETCH is not supported after this change of type {}", format_type_name(type))
      .with_hint("Declare the cursor again.");
}

// `entries` have the current versions of the named types in `types.columns`.
void replace_column_types(std::span<const DescriptorPtr> entries, FetchedTypes& types) {
  const RecordTypeScope scope(&types.references);
  for (ResultColumn& column : types.columns) {
    const TypeId stored_type = column.type.id;
    for (const DescriptorPtr& entry : entries)
      column.type.id = replace_nested_version(column.type.id, find_entry_type(*entry));
    const std::optional<Cast> cast = find_cast(stored_type, column.type.id, CastContext::kImplicit);
    if (!cast) throw make_changed_type_error(stored_type);
    types.casts.push_back(*cast);
    add_type_reference(stored_type, types.references);
    add_type_reference(column.type.id, types.references);
  }
}

}  // namespace

Task<FetchedTypes> resolve_fetched_types(SessionCatalog& catalog, const Cursor& cursor) {
  std::set<TypeId> types;
  for (const ResultColumn& column : cursor.get_columns()) {
    contains_type(column.type.id, [&](TypeId part) {
      if (is_composite_type(part) || is_enum_type(part)) types.insert(part);
      return false;
    });
  }
  FetchedTypes result{.columns = cursor.get_columns()};
  if (types.empty() || cursor.uses_snapshot_types) co_return result;
  std::vector<DescriptorPtr> entries;
  for (const TypeId type : types) {
    entries.push_back(
        co_await catalog.find_object(get_type_entry_oid(type), SessionCatalog::Source::kCatalog));
    if (!entries.back()) throw make_changed_type_error(type);
  }
  replace_column_types(entries, result);
  if (result.columns == cursor.get_columns()) result.casts.clear();
  co_return result;
}

std::unique_ptr<StatementExecution> convert_cursor_rows(std::unique_ptr<StatementExecution> rows,
                                                        std::vector<Cast> casts,
                                                        const FormatContext& context) {
  if (casts.empty()) return rows;
  return std::make_unique<ConvertedRows>(std::move(rows), std::move(casts), context);
}

}  // namespace tessera
