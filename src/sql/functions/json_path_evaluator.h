#pragma once

#include <absl/functional/function_ref.h>

#include "common/sql_error.h"
#include "sql/functions/function.h"
#include "types/json_path.h"
#include "types/jsonb.h"

namespace tessera {

// An error that depends on the document. It makes a predicate unknown, and `silent` suppresses it.
struct JsonPathError : SqlError {
  explicit JsonPathError(SqlError error) : SqlError(std::move(error)) {}
};

// Receives an item, which is valid during the call, and returns whether it wants more.
using ItemConsumer = absl::FunctionRef<bool(JsonbView)>;

// `variables` is an object. Throws JsonPathError and SqlError.
void evaluate_json_path(const JsonPath& path, JsonbView document, JsonbView variables,
                        FunctionContext& context, bool is_existence_test, ItemConsumer consume);

}  // namespace tessera
