#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

// The session functions that describe objects.
namespace tessera {

struct CatalogCall {
  const CatalogReader& catalog;
  const SessionFunction& function;
  std::span<const Value> arguments;

  // An argument of a type that is a name or an OID gives the OID, as a cast to `alias_type` would.
  [[nodiscard]] uint32_t get_object_oid(size_t index, TypeId alias_type) const;
};

struct CatalogFunction {
  SessionFunctionDefinition definition;
  // Exactly one is set.
  SystemValue (*compute_result)(const CatalogCall& call) = nullptr;
  Task<Value> (*fetch_result)(SessionContext& session, CatalogCall call) = nullptr;

  // These functions bind stored SQL text, and use nothing that only the event loop may use.
  [[nodiscard]] bool can_be_long() const {
    return definition.name == "pg_get_expr" ||
           (definition.name.starts_with("pg_get_") && definition.name.ends_with("def"));
  }
};

class CatalogFunctionList {
 public:
  // Adds a strict, stable function.
  CatalogFunction& add_function(std::string name, std::vector<TypeId> argument_types,
                                TypeId result_type,
                                SystemValue (*compute_result)(const CatalogCall& call));
  // Adds a strict, volatile function that asks other nodes.
  void add_waiting_function(std::string name, std::vector<TypeId> argument_types,
                            TypeId result_type,
                            Task<Value> (*fetch_result)(SessionContext& session, CatalogCall call));

  std::vector<CatalogFunction> functions;
};

void add_privilege_functions(CatalogFunctionList& list);
void add_replication_functions(CatalogFunctionList& list);
void add_slot_functions(CatalogFunctionList& list);
void add_size_functions(CatalogFunctionList& list);
void add_updatability_functions(CatalogFunctionList& list);

// The `signature` and `id` of the definitions are not set.
std::span<const CatalogFunction> get_catalog_functions();

}  // namespace tessera
