#pragma once

#include <absl/container/flat_hash_set.h>

#include "coordinator/state/session_context.h"
#include "sql/routines/variable_store.h"

namespace tessera::procedural {

// Variables whose types are those of a session's catalog, and follow its changes.
class SessionVariables final : public VariableStore {
 public:
  SessionVariables(SessionContext& session, const Routine& routine, ScalarEvaluator& evaluator)
      : VariableStore(routine, evaluator, session.loop.get_memory_pool()), session_(session) {}

  [[nodiscard]] bool needs_type_refresh() const override {
    return has_named_types_ && catalog_stamp_ != session_.catalog.get_stamp();
  }
  Task<> refresh_types() override;

 private:
  Task<DataType> look_up_type(const TypeReference& reference) override;
  // Returns the type that the declaration of a row variable names now, if DDL has changed or
  // dropped its declared type and that is another one. `current_type` is the declared type's last
  // version.
  Task<std::optional<DataType>> find_replacing_type(VariableIndex index, DataType current_type);

  SessionContext& session_;
  // The row variables whose declaration has named no type at the last refresh.
  absl::flat_hash_set<VariableIndex> unresolved_variables_;
  // Taken before the last lookup of `declared_types_`.
  SessionCatalog::Stamp catalog_stamp_ = session_.catalog.get_stamp();
};

}  // namespace tessera::procedural
