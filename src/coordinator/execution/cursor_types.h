#pragma once

#include <memory>
#include <vector>

#include "coordinator/execution/cursor.h"
#include "sql/functions/casts.h"

// FETCH returns the current attributes and labels of the types in a cursor's rows.
namespace tessera {

class SessionCatalog;

struct FetchedTypes {
  std::vector<ResultColumn> columns;
  // From the stored rows, for each column. Empty if no type has changed.
  std::vector<Cast> casts{};
  RecordTypeReferences references{};
};

// Throws 0A000 if a type has been dropped, or an attribute has no implicit cast to its new type.
Task<FetchedTypes> resolve_fetched_types(SessionCatalog& catalog, const Cursor& cursor);

// Applies such `casts` to `rows`.
std::unique_ptr<StatementExecution> convert_cursor_rows(std::unique_ptr<StatementExecution> rows,
                                                        std::vector<Cast> casts,
                                                        const FormatContext& context);

}  // namespace tessera
