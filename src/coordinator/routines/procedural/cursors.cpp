// The statements of Interpreter on cursors, which are those of the session.

#include "coordinator/execution/cursor_types.h"
#include "coordinator/routines/procedural/interpreter.h"

namespace tessera::procedural {

Task<Portal> Interpreter::create_cursor_portal(VariableIndex cursor,
                                               std::span<const EmbeddedSql> arguments) {
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the parser has checked it.
  const BoundCursor& declaration = *routine_.variables[cursor].cursor;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Target parameter{.variable = declaration.parameters[index]};
    co_await sql_.assign_expression(parameter, arguments[index]);
  }
  co_return co_await sql_.create_portal(declaration.query);
}

std::string Interpreter::get_cursor_name(VariableIndex cursor) {
  const TypedValue name = variables_.get_value({.variable = cursor});
  const std::string& variable_name = routine_.variables[cursor].name;
  if (name.type.id != TypeId::kRefcursor) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(variable "{}" must be of type cursor or refcursor)", variable_name);
  }
  if (name.value.is_null())
    throw SqlError(SqlState::kNullValueNotAllowed, R"(cursor variable "{}" is null)",
                   variable_name);
  return std::string(name.value.get_string());
}

Task<Interpreter::Jump> Interpreter::run_statement(const Open& open) {
  const Target target{.variable = open.cursor};
  if (variables_.get_value(target).value.is_null()) {
    const TypedValue name{
        Value::from_string(fmt::format("<unnamed portal {}>", ++session_.unnamed_cursor_count)),
        TypeId::kRefcursor};
    co_await variables_.assign_value(target, name);
  }
  Portal portal = co_await (open.query ? sql_.create_portal(*open.query)
                                       : create_cursor_portal(open.cursor, open.arguments));
  const CompiledStatement& query = *portal.statement->compiled;
  if (query.find_node<ast::SelectStatement>() == nullptr) {
    throw SqlError(
        query.returns_rows ? SqlState::kFeatureNotSupported : SqlState::kInvalidCursorDefinition,
        "cannot open another statement than SELECT as cursor");
  }
  const std::optional<BoundCursor>& bound = routine_.variables[open.cursor].cursor;
  const ScrollOption option = bound ? bound->scroll_option : open.scroll_option;
  const ast::DeclareCursorStatement declaration{
      .name = get_cursor_name(open.cursor),
      .can_scroll = option != ScrollOption::kNoScroll && !query.plan->takes_locks};
  session_.transaction.get_speculation().require_interactive();
  co_await session_.commands->declare_cursor(portal, declaration);
  sql_.end_statement();
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Fetch& fetch) {
  using enum Fetch::Direction;
  using Kind = ast::FetchStatement::Kind;
  ast::FetchStatement statement{
      .name = get_cursor_name(fetch.cursor),
      .is_move = fetch.targets.empty(),
      .kind = fetch.direction == kRelative ? Kind::kRelative : Kind::kAbsolute,
      .count = fetch.is_all ? INT64_MAX : 1};
  if (fetch.count) {
    const Value count = co_await sql_.evaluate_as_type(*fetch.count, TypeId::kInt4);
    if (count.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed,
                     "relative or absolute cursor position is null");
    statement.count = count.get_integer();
  }
  if (fetch.direction == kForward || fetch.direction == kBackward) statement.kind = Kind::kScan;
  if (fetch.direction == kBackward || fetch.direction == kLast) statement.count = -statement.count;
  session_.transaction.get_speculation().require_interactive();
  FetchedTypes types;
  if (!statement.is_move) {
    types = co_await resolve_fetched_types(session_.catalog,
                                           session_.cursors.get_cursor(statement.name));
  }
  const auto rows = convert_cursor_rows(co_await session_.commands->move_cursor(statement),
                                        types.casts, session_.transaction.get_format_context());
  sql_.end_statement();
  row_count_ = rows->get_affected_row_count();
  if (!statement.is_move) {
    const Row row = (co_await read_first_row(*rows)).value_or(Row());
    co_await variables_.assign_row(fetch.targets, row, types.columns);
  }
  set_found(row_count_ > 0);
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Close& close) {
  session_.transaction.get_speculation().require_interactive();
  session_.cursors.close_cursor(get_cursor_name(close.cursor));
  co_return Jump{};
}

}  // namespace tessera::procedural
