#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {

ast::ForeignKeyConstraint convert_foreign_key(const Constraint& node,
                                              std::vector<std::string> columns) {
  return {.name = copy_optional_string(node.conname),
          .columns = node.fk_attrs != nullptr ? convert_names(node.fk_attrs) : std::move(columns),
          .referenced_table = convert_table_name(*node.pktable),
          .referenced_columns = convert_names(node.pk_attrs),
          .on_update = node.fk_upd_action,
          .on_delete = node.fk_del_action,
          .delete_set_columns = convert_names(node.fk_del_set_cols),
          .is_match_full = node.fk_matchtype == FKCONSTR_MATCH_FULL,
          .is_deferrable = node.deferrable,
          .is_initially_deferred = node.initdeferred,
          .is_not_valid = node.skip_validation};
}

size_t apply_timing_clauses(std::span<const ListCell> clauses, bool& is_key_deferrable,
                            bool& is_initially_deferred) {
  std::optional<bool> is_deferrable;
  std::optional<bool> is_deferred;
  size_t clause_count = 0;
  for (const ListCell& cell : clauses) {
    const auto& clause = cast_node<Constraint>(cell.ptr_value);
    const ConstrType type = clause.contype;
    const bool is_initially = type == CONSTR_ATTR_DEFERRED || type == CONSTR_ATTR_IMMEDIATE;
    if (!is_initially && type != CONSTR_ATTR_DEFERRABLE && type != CONSTR_ATTR_NOT_DEFERRABLE)
      break;
    std::optional<bool>& setting = is_initially ? is_deferred : is_deferrable;
    if (setting) {
      throw_at(
          SqlError(SqlState::kSyntaxError, "multiple {} clauses not allowed",
                   is_initially ? "INITIALLY IMMEDIATE/DEFERRED" : "DEFERRABLE/NOT DEFERRABLE"),
          clause.location);
    }
    setting = type == CONSTR_ATTR_DEFERRED || type == CONSTR_ATTR_DEFERRABLE;
    if (is_deferred == true && is_deferrable == false) {
      throw_at(SqlError(SqlState::kSyntaxError,
                        "constraint declared INITIALLY DEFERRED must be DEFERRABLE"),
               clause.location);
    }
    ++clause_count;
  }
  is_initially_deferred = is_deferred.value_or(false);
  is_key_deferrable = is_deferrable.value_or(is_initially_deferred);
  return clause_count;
}

ast::SetConstraintsStatement convert_set_constraints(const ConstraintsSetStmt& node) {
  ast::SetConstraintsStatement statement{.is_deferred = node.deferred};
  for (const ListCell& cell : get_cells(node.constraints)) {
    statement.constraints.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return statement;
}

ast::LockTableStatement convert_lock_table(const LockStmt& node) {
  // PostgreSQL numbers the modes from 1.
  ast::LockTableStatement statement{
      .policy = {static_cast<tessera::LockMode>(node.mode - 1),
                 node.nowait ? tessera::LockWaitPolicy::kNoWait : tessera::LockWaitPolicy::kWait}};
  for (const ListCell& cell : get_cells(node.relations)) {
    statement.tables.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return statement;
}

}  // namespace tessera::raw_tree
