#pragma once

#include <span>
#include <string>
#include <string_view>

#include "coordinator/introspection/system_catalogs/catalog_snapshot.h"
#include "sql/functions/function.h"

namespace tessera {

// A row of pg_proc. All functions are in pg_catalog.
struct FunctionObject {
  uint32_t oid = 0;
  FunctionSignature signature;
  bool is_aggregate = false;
  bool is_strict = true;
  Volatility volatility = Volatility::kImmutable;
};

// The functions that SQL can call, and the input and output functions that pg_type names. Their
// OIDs can differ between releases.
const ObjectMap<FunctionObject>& get_function_objects();
std::span<const FunctionObject* const> find_function_objects(std::string_view name);

// `suffix` is "in", "out", "recv" or "send".
std::string get_io_function_name(const TypeInfo& type, std::string_view suffix);

}  // namespace tessera
