// pg_stats.

#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/state/session_context.h"
#include "sql/planner/table_statistics.h"
#include "types/array.h"

namespace tessera {
namespace {

// As in PostgreSQL, a larger share of distinct values is shown as a negative fraction.
constexpr double kMaxConstantDistinctFraction = 0.1;

Value make_float4(double number) { return Value::from_float(static_cast<float>(number)); }

Value format_values(const Row& values, TypeId type, const FormatContext& context) {
  Row texts;
  for (const Value& value : values)
    texts.push_back(Value::from_string(format_value(value, type, context)));
  if (texts.empty()) return {};
  return Value::from_string(format_value(make_array(texts), get_array_type(TypeId::kText)));
}

void write_column(const ColumnStatistics& column, double row_count, const FormatContext& context,
                  SystemRows& rows) {
  Row values;
  Row fractions;
  for (const auto& [value, fraction] : column.common_values) {
    values.push_back(value);
    fractions.push_back(make_float4(fraction));
  }
  const double distinct_fraction = std::min(1.0, column.distinct_count / row_count);
  rows.set_fields({{"null_frac", make_float4(column.null_fraction)},
                   {"n_distinct", make_float4(distinct_fraction > kMaxConstantDistinctFraction
                                                  ? -distinct_fraction
                                                  : std::round(column.distinct_count))},
                   {"most_common_vals", format_values(values, column.type, context)},
                   {"most_common_freqs", fractions.empty() ? Value() : make_array(fractions)},
                   {"histogram_bounds", format_values(column.histogram, column.type, context)}});
}

Task<> write_column_statistics(SessionContext& session, SystemRows& rows) {
  const auto catalog = co_await session.system_catalog.load_latest_reader();
  for (const auto& [oid, relation] : catalog->get_objects().relations) {
    if (relation.kind != RelationObject::Kind::kTable || relation.is_system()) continue;
    const RelationDescriptor& table = *relation.descriptor;
    const auto statistics = catalog->find_statistics(table);
    const RoleRights& rights = catalog->get_current_rights();
    if (!statistics || statistics->row_count == 0 || rights.is_restricted_by(table)) continue;
    const Privileges table_privileges = rights.get_privileges(table);
    for (size_t index = 0; index < std::min(table.columns.size(), statistics->columns.size());
         ++index) {
      const ColumnDescriptor& column = table.columns[index];
      if (column.is_dropped || column.type.id != statistics->columns[index].type) continue;
      if (((table_privileges | rights.get_privileges(column.acl)) & kSelectPrivilege) == 0)
        continue;
      rows.add_values({table.schema, table.name, column.name, false});
      write_column(statistics->columns[index], statistics->row_count,
                   session.transaction.get_format_context(), rows);
    }
  }
}

}  // namespace

void add_column_statistics_view(SystemTableList& list) {
  list.add_session_view(
      "pg_stats",
      "schemaname name, tablename name, attname name, inherited bool, null_frac float4, "
      "avg_width int4, n_distinct float4, most_common_vals text, most_common_freqs _float4, "
      "histogram_bounds text, correlation float4, most_common_elems text, "
      "most_common_elem_freqs _float4, elem_count_histogram _float4",
      write_column_statistics);
}

}  // namespace tessera
