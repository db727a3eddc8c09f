#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/parser/copy_statement.h"
#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

// For SET TIME ZONE INTERVAL '...'.
std::string format_zone_interval(const TypeCast& cast) {
  const std::string text = cast_node<String>(&cast_node<A_Const>(cast.arg).val).sval;
  if (cast.typeName->typmods != nullptr) {
    // The grammar's mask of HOUR TO MINUTE, which does not change the value of hh:mm.
    constexpr int kHourToMinute = 3 << 10;
    const auto& fields = cast_node<A_Const>(get_cells(cast.typeName->typmods)[0].ptr_value);
    if (fields.val.ival.ival != kHourToMinute || std::ranges::count(text, ':') != 1) {
      throw_unsupported("an interval setting with these fields");
    }
  }
  return fmt::format("interval '{}'", text);
}

// Returns the text of an Integer, Float, Boolean, String or A_Star node.
std::string format_value(const void* node) {
  switch (nodeTag(node)) {
    case T_Integer:
      return std::to_string(cast_node<Integer>(node).ival);
    case T_Float:
      return cast_node<Float>(node).fval;
    case T_Boolean:
      return cast_node<Boolean>(node).boolval ? "true" : "false";
    case T_String:
      return cast_node<String>(node).sval;
    case T_A_Star:
      return "*";
    case T_TypeName:
      // The grammar reads a word that is not reserved, such as off, as a type.
      return absl::StrJoin(convert_names(cast_node<TypeName>(node).names), ".");
    case T_A_Const:
      return format_value(&cast_node<A_Const>(node).val);
    case T_TypeCast:
      return format_zone_interval(cast_node<TypeCast>(node));
    default:
      throw_unsupported("a setting that is not a word, a string or a number");
  }
}

std::vector<std::string> format_values(const void* list) {
  std::vector<std::string> values;
  for (const ListCell& cell : get_cells(list)) values.push_back(format_value(cell.ptr_value));
  return values;
}

}  // namespace

std::vector<ast::Option> convert_options(const List* list) {
  std::vector<ast::Option> options;
  for (const ListCell& cell : get_cells(list)) {
    const auto& element = cast_node<DefElem>(cell.ptr_value);
    ast::Option& option = options.emplace_back();
    option.name = element.defnamespace == nullptr
                      ? element.defname
                      : fmt::format("{}.{}", element.defnamespace, element.defname);
    option.position = element.location + 1;
    if (element.arg == nullptr) continue;
    if (IsA(element.arg, List)) {
      option.list = format_values(element.arg);
    } else {
      option.value = format_value(element.arg);
    }
  }
  return options;
}

namespace {

ast::DoStatement convert_do(const DoStmt& node) {
  std::optional<std::string> body;
  std::optional<std::string> language;
  for (const ast::Option& option : convert_options(node.args)) {
    if (std::exchange(option.name == "as" ? body : language, option.value))
      throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
  }
  if (!body) throw SqlError(SqlState::kSyntaxError, "no inline code specified");
  return {std::move(*body), language.value_or("plpgsql")};
}

ast::TransactionModes convert_transaction_modes(const List* list) {
  using ast::IsolationLevel;
  ast::TransactionModes modes;
  for (const ast::Option& option : convert_options(list)) {
    if (option.name == "transaction_read_only") {
      modes.is_read_only = option.value == "1";
    } else if (option.name == "transaction_deferrable") {
      modes.is_deferrable = option.value == "1";
    } else {
      modes.isolation_level = option.value == "serializable"      ? IsolationLevel::kSerializable
                              : option.value == "repeatable read" ? IsolationLevel::kRepeatableRead
                              : option.value == "read committed"  ? IsolationLevel::kReadCommitted
                                                                 : IsolationLevel::kReadUncommitted;
    }
  }
  return modes;
}

ast::TransactionStatement convert_transaction(const TransactionStmt& node) {
  using Kind = ast::TransactionStatement::Kind;
  switch (node.kind) {
    case TRANS_STMT_BEGIN:
      return {.kind = Kind::kBegin, .modes = convert_transaction_modes(node.options)};
    case TRANS_STMT_START:
      return {.kind = Kind::kStartTransaction, .modes = convert_transaction_modes(node.options)};
    case TRANS_STMT_COMMIT:
      return {.kind = Kind::kCommit, .is_chained = node.chain};
    case TRANS_STMT_ROLLBACK:
      return {.kind = Kind::kRollback, .is_chained = node.chain};
    case TRANS_STMT_SAVEPOINT:
      return {.kind = Kind::kSavepoint, .savepoint_name = node.savepoint_name};
    case TRANS_STMT_RELEASE:
      return {.kind = Kind::kRelease, .savepoint_name = node.savepoint_name};
    case TRANS_STMT_ROLLBACK_TO:
      return {.kind = Kind::kRollbackTo, .savepoint_name = node.savepoint_name};
    default:
      throw_unsupported("PREPARE TRANSACTION");
  }
}

void convert_set(const VariableSetStmt& node, ast::Statement& statement) {
  using Kind = ast::SetStatement::Kind;
  const std::string name = copy_optional_string(node.name);
  if (node.kind == VAR_SET_CURRENT) throw_unsupported("SET FROM CURRENT");
  if (node.kind == VAR_SET_MULTI) {
    if (name == "TRANSACTION SNAPSHOT") {
      statement.node = ast::SetTransactionStatement{.snapshot_id = format_values(node.args).at(0)};
      return;
    }
    statement.node = ast::SetTransactionStatement{name == "SESSION CHARACTERISTICS", node.is_local,
                                                  convert_transaction_modes(node.args)};
    return;
  }
  const Kind kind = node.kind == VAR_SET_VALUE     ? Kind::kSetValue
                    : node.kind == VAR_SET_DEFAULT ? Kind::kSetDefault
                    : node.kind == VAR_RESET       ? Kind::kReset
                                                   : Kind::kResetAll;
  statement.node = ast::SetStatement{kind, name, format_values(node.args), node.is_local};
}

ast::DiscardStatement convert_discard(const DiscardStmt& node) {
  using Target = ast::DiscardStatement::Target;
  return {node.target == DISCARD_ALL         ? Target::kAll
          : node.target == DISCARD_PLANS     ? Target::kPlans
          : node.target == DISCARD_SEQUENCES ? Target::kSequences
                                             : Target::kTemporary};
}

ast::NotificationStatement convert_notification(const Node* node) {
  using enum ast::NotificationStatement::Action;
  if (const auto* listen = get_if_tagged<ListenStmt>(node, T_ListenStmt))
    return {kListen, listen->conditionname};
  if (const auto* unlisten = get_if_tagged<UnlistenStmt>(node, T_UnlistenStmt))
    return {kUnlisten, copy_optional_string(unlisten->conditionname)};
  const auto& notify = cast_node<NotifyStmt>(node);
  return {kNotify, notify.conditionname, copy_optional_string(notify.payload)};
}

ast::FetchStatement convert_fetch(const FetchStmt& node) {
  using enum ast::FetchStatement::Kind;
  return {node.portalname, node.ismove,
          node.direction == FETCH_ABSOLUTE   ? kAbsolute
          : node.direction == FETCH_RELATIVE ? kRelative
                                             : kScan,
          node.direction == FETCH_BACKWARD ? -node.howMany : node.howMany};
}

ast::VacuumStatement convert_vacuum(const VacuumStmt& node) {
  ast::VacuumStatement vacuum{.is_vacuum = node.is_vacuumcmd,
                              .options = convert_options(node.options)};
  for (const ListCell& cell : get_cells(node.rels)) {
    const auto& relation = cast_node<VacuumRelation>(cell.ptr_value);
    if (relation.va_cols != nullptr) throw_unsupported("ANALYZE with a column list");
    vacuum.tables.push_back(convert_table_name(*relation.relation));
  }
  return vacuum;
}

// Returns SELECT columns FROM table.
ast::Statement make_copy_query(const ast::CopyStatement& copy) {
  ast::SelectStatement select{.from = {{.source = copy.table}}};
  for (const ast::ColumnName& column : copy.columns) {
    select.items.push_back({.expression = {.kind = ast::ExpressionKind::kColumn,
                                           .integer = includes_generated_columns(copy) ? 0 : 1,
                                           .text = column.name}});
  }
  if (copy.columns.empty()) {
    select.items.push_back({.expression = {.kind = ast::ExpressionKind::kStar, .integer = 1}});
  }
  return {.node = std::move(select), .referenced_tables = {copy.table}};
}

// Returns `source` without leading white space and comments.
std::string_view skip_comments(std::string_view source) {
  while (true) {
    source.remove_prefix(std::min(source.size(), source.find_first_not_of(" \t\r\n\f")));
    if (!source.starts_with("--") && !source.starts_with("/*")) return source;
    const std::string_view terminator = source.starts_with("--") ? "\n" : "*/";
    const size_t end = source.find(terminator);
    if (end == std::string_view::npos) return {};
    source.remove_prefix(end + terminator.size());
  }
}

// Removes the first keyword from `source` and returns it in uppercase.
std::string take_keyword(std::string_view& source) {
  source = skip_comments(source);
  std::string keyword;
  for (; !source.empty() && absl::ascii_isalpha(source[0]); source.remove_prefix(1)) {
    keyword += absl::ascii_toupper(source[0]);
  }
  return keyword;
}

}  // namespace

ast::Statement Converter::convert_statement(const Node* node) {
  ast::Statement statement;
  convert_statement_node(node, statement);
  statement.referenced_tables = std::move(referenced_tables_);
  return statement;
}

// A statement has at most one nested statement, which holds all of its table references.
std::shared_ptr<const ast::Statement> Converter::convert_nested_statement(const Node* node) {
  auto statement = std::make_shared<ast::Statement>(convert_statement(node));
  statement->source_offset = source_offset_;
  statement->source_length = source_.size();
  referenced_tables_ = statement->referenced_tables;
  return statement;
}

void Converter::convert_statement_node(const Node* node, ast::Statement& statement) {
  if (std::optional<ast::SchemaChangeStatement> change = convert_schema_change(node)) {
    statement.node = std::move(*change);
    return;
  }
  switch (nodeTag(node)) {
    case T_SelectStmt:
      statement.node = convert_select(cast_node<SelectStmt>(node));
      return;
    case T_InsertStmt:
      statement.node = convert_insert(cast_node<InsertStmt>(node));
      return;
    case T_UpdateStmt:
      statement.node = convert_update(cast_node<UpdateStmt>(node));
      return;
    case T_DeleteStmt:
      statement.node = convert_delete(cast_node<DeleteStmt>(node));
      return;
    case T_MergeStmt:
      statement.node = convert_merge(cast_node<MergeStmt>(node));
      return;
    case T_CreateStmt:
      statement.node = convert_create_table(cast_node<CreateStmt>(node));
      return;
    case T_CreateSeqStmt:
      statement.node = convert_create_sequence(cast_node<CreateSeqStmt>(node));
      return;
    case T_IndexStmt:
      statement.node = convert_create_index(cast_node<IndexStmt>(node));
      return;
    case T_ReindexStmt:
      statement.node = convert_reindex(cast_node<ReindexStmt>(node));
      return;
    case T_DropStmt:
      if (cast_node<DropStmt>(node).removeType != OBJECT_INDEX) break;
      statement.node = convert_drop_index(cast_node<DropStmt>(node));
      return;
    case T_TruncateStmt:
      statement.node = convert_truncate(cast_node<TruncateStmt>(node));
      return;
    case T_ConstraintsSetStmt:
      statement.node = convert_set_constraints(cast_node<ConstraintsSetStmt>(node));
      return;
    case T_LockStmt:
      statement.node = convert_lock_table(cast_node<LockStmt>(node));
      return;
    case T_DoStmt:
      statement.node = convert_do(cast_node<DoStmt>(node));
      return;
    case T_CallStmt:
      statement.node = convert_procedure_call(*cast_node<CallStmt>(node).funccall);
      return;
    case T_ListenStmt:
    case T_UnlistenStmt:
    case T_NotifyStmt:
      statement.node = convert_notification(node);
      return;
    case T_DeclareCursorStmt: {
      const auto& cursor = cast_node<DeclareCursorStmt>(node);
      if ((cursor.options & CURSOR_OPT_BINARY) != 0) throw_unsupported("a BINARY cursor");
      const bool takes_locks = cast_node<SelectStmt>(cursor.query).lockingClause != nullptr;
      if (takes_locks && (cursor.options & (CURSOR_OPT_SCROLL | CURSOR_OPT_HOLD)) != 0)
        throw_unsupported("a SCROLL or WITH HOLD cursor with a locking clause");
      statement.node = ast::DeclareCursorStatement{
          cursor.portalname, !takes_locks && (cursor.options & CURSOR_OPT_NO_SCROLL) == 0,
          (cursor.options & CURSOR_OPT_HOLD) != 0, convert_nested_statement(cursor.query)};
      return;
    }
    case T_FetchStmt:
      statement.node = convert_fetch(cast_node<FetchStmt>(node));
      return;
    case T_ClosePortalStmt: {
      auto& result = statement.node.emplace<ast::CloseStatement>();
      if (const char* name = cast_node<ClosePortalStmt>(node).portalname) result.name = name;
      return;
    }
    case T_CopyStmt:
      statement.node = convert_copy(cast_node<CopyStmt>(node));
      return;
    case T_TransactionStmt:
      statement.node = convert_transaction(cast_node<TransactionStmt>(node));
      return;
    case T_VariableSetStmt:
      convert_set(cast_node<VariableSetStmt>(node), statement);
      return;
    case T_VariableShowStmt:
      statement.node = ast::ShowStatement{cast_node<VariableShowStmt>(node).name};
      return;
    case T_DiscardStmt:
      statement.node = convert_discard(cast_node<DiscardStmt>(node));
      return;
    case T_PrepareStmt: {
      const auto& prepare = cast_node<PrepareStmt>(node);
      auto& result = statement.node.emplace<ast::PrepareStatement>();
      result.name = prepare.name;
      for (const ListCell& cell : get_cells(prepare.argtypes)) {
        result.parameter_types.push_back(convert_type_name(cast_node<TypeName>(cell.ptr_value)));
      }
      // The prepared statement has its own parameters, and cannot use the variables of a routine.
      resolver_ = nullptr;
      result.statement = convert_nested_statement(prepare.query);
      return;
    }
    case T_ExecuteStmt: {
      auto& result = statement.node.emplace<ast::ExecuteStatement>();
      result.name = cast_node<ExecuteStmt>(node).name;
      append_expressions(cast_node<ExecuteStmt>(node).params, result.arguments);
      return;
    }
    case T_DeallocateStmt: {
      auto& result = statement.node.emplace<ast::DeallocateStatement>();
      if (const char* name = cast_node<DeallocateStmt>(node).name) result.name = name;
      return;
    }
    case T_VacuumStmt:
      statement.node = convert_vacuum(cast_node<VacuumStmt>(node));
      return;
    case T_ExplainStmt: {
      const auto& explain = cast_node<ExplainStmt>(node);
      statement.node = ast::ExplainStatement{convert_nested_statement(explain.query),
                                             convert_options(explain.options)};
      return;
    }
    default:
      break;
  }
  reject_statement(nodeTag(node));
}

ast::CopyStatement Converter::convert_copy(const CopyStmt& node) {
  if (node.is_program) throw_unsupported("COPY with PROGRAM");
  if (node.filename != nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported, "COPY with a server file is not supported")
        .with_hint("Use STDIN or STDOUT, or psql's \\copy.");
  }
  if (node.whereClause != nullptr) throw_unsupported("COPY with WHERE");
  ast::CopyStatement copy{.is_from = node.is_from, .options = convert_options(node.options)};
  if (node.query != nullptr) {
    if (const auto* select = get_if_tagged<SelectStmt>(node.query, T_SelectStmt);
        select != nullptr && select->intoClause != nullptr)
      throw_unsupported("COPY (SELECT INTO)");
    if (nodeTag(node.query) == T_MergeStmt) throw_unsupported("MERGE in COPY");
    copy.query = convert_nested_statement(node.query);
    return copy;
  }
  copy.table = reference_table(*node.relation);
  for (std::string& name : convert_names(node.attlist)) copy.columns.push_back({std::move(name)});
  if (!copy.is_from) copy.query = std::make_shared<ast::Statement>(make_copy_query(copy));
  return copy;
}

void Converter::reject_statement(NodeTag tag) const {
  // The leading keywords do not identify these statements, which can also be nested.
  if (tag == T_CreateRangeStmt) throw_unsupported("CREATE TYPE ... AS RANGE");
  if (tag == T_AlterTypeStmt) throw_unsupported("ALTER TYPE ... SET");
  constexpr std::string_view kIncompleteKeywords[] = {
      "ACCESS",     "ALTER",   "COMMENT", "CREATE",   "DATA",         "DEFAULT", "DROP",
      "EVENT",      "FOREIGN", "IMPORT",  "LARGE",    "MATERIALIZED", "ON",      "OR",
      "PROCEDURAL", "REPLACE", "SEARCH",  "SECURITY", "SET",          "TEXT",    "TRUSTED"};
  std::string_view remainder = source_;
  std::string last_keyword = take_keyword(remainder);
  std::string command = last_keyword;
  while (true) {
    const std::string keyword = take_keyword(remainder);
    const bool is_suffix =
        (last_keyword == "OPERATOR" && (keyword == "CLASS" || keyword == "FAMILY")) ||
        (last_keyword == "USER" && keyword == "MAPPING");
    if (keyword.empty() ||
        (!is_suffix && std::ranges::count(kIncompleteKeywords, last_keyword) == 0))
      break;
    command += " " + keyword;
    last_keyword = keyword;
  }
  if (command == "CREATE TYPE") command += " without AS";
  throw_unsupported(command);
}

}  // namespace tessera::raw_tree
