#include "catalog/row_expiry.h"

#include "common/sql_error.h"
#include "types/interval.h"

namespace tessera {

std::optional<RowExpiry> parse_row_expiry(const RelationDescriptor& table) {
  const auto column = table.options.find(std::string(kExpiryColumnOption));
  const auto age = table.options.find(std::string(kExpiryAgeOption));
  if (column == table.options.end() && age == table.options.end()) return std::nullopt;
  if (column == table.options.end() || age == table.options.end()) {
    throw SqlError(SqlState::kInvalidParameterValue, "{} and {} must be set and reset together",
                   kExpiryColumnOption, kExpiryAgeOption);
  }
  if (table.persistence == RelationPersistence::kTemporary || !table.get_view().query.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "row expiry is not supported for temporary tables and materialized views");
  }
  const std::optional<uint32_t> index = table.find_column(column->second);
  const TypeId type = index ? table.columns[*index].type.id : TypeId::kNone;
  if (type != TypeId::kTimestamp && type != TypeId::kTimestamptz) {
    throw SqlError(index ? SqlState::kDatatypeMismatch : SqlState::kUndefinedColumn,
                   R"({} "{}" must be a timestamp column of table "{}")", kExpiryColumnOption,
                   column->second, table.name)
        .with_hint("To drop or convert the column, RESET expiry_column and expiry_age first.");
  }
  const Interval interval = parse_interval_text(age->second);
  if (interval.months < 0 || interval.days < 0 || interval.microseconds < 0) {
    throw SqlError(SqlState::kInvalidParameterValue, R"({} "{}" must not be negative)",
                   kExpiryAgeOption, age->second);
  }
  if (interval.microseconds != 0 &&
      age->second.find_first_not_of("0123456789.+ ") == std::string::npos) {
    throw SqlError(SqlState::kInvalidParameterValue, R"({} "{}" needs a unit, as in '30 days')",
                   kExpiryAgeOption, age->second);
  }
  return RowExpiry{*index, age->second};
}

}  // namespace tessera
