// The statements of SessionInterpreter on cursors, and the queries of its loops.

#include "coordinator/execution/cursor_row_sink.h"
#include "coordinator/execution/cursor_types.h"
#include "coordinator/routines/procedural/session_interpreter.h"

namespace tessera::procedural {
namespace {

// Returns how many rows a loop reads from its query at once.
size_t choose_fetch_row_count(const CompiledStatement& query, bool is_first_fetch,
                              bool can_end_transaction) {
  // PostgreSQL's counts, which are visible if the query locks rows or has side effects.
  constexpr size_t kFirstVisibleFetchRowCount = 10;
  constexpr size_t kLaterVisibleFetchRowCount = 50;
  if (query.find_node<ast::SelectStatement>() == nullptr) return kNoRowLimit;
  // With a limit, such a plan would buffer its rows a second time.
  if (!query.plan->takes_locks && !can_suspend_plan(*query.plan)) return kNoRowLimit;
  if (!query.plan->takes_locks && !query.plan->has_session_calls) return kBatchRowCount;
  if (can_end_transaction) return 1;
  return is_first_fetch ? kFirstVisibleFetchRowCount : kLaterVisibleFetchRowCount;
}

}  // namespace

// The query of a running loop, and the rows that it has returned.
class SessionInterpreter::LoopQuery final : public LoopRows {
 public:
  LoopQuery(SessionInterpreter& owner, Portal portal) : owner_(owner), portal_(std::move(portal)) {
    session_.portals->attach_to_savepoint(portal_);
    owner.loop_queries_.push_back(this);
  }
  LoopQuery(const LoopQuery&) = delete;
  LoopQuery& operator=(const LoopQuery&) = delete;
  ~LoopQuery() override { owner_.loop_queries_.pop_back(); }

  Task<bool> read_rows(RowBatch& batch) override {
    if (!fetched_rows_) {
      if (read_count_ == cursor_.get_rows().get_row_count()) {
        co_await fill_cursor(choose_fetch_row_count(*portal_.statement->compiled, read_count_ == 0,
                                                    owner_.can_end_transaction_));
      }
      const size_t row_count = cursor_.get_rows().get_row_count() - read_count_;
      if (row_count == 0) co_return false;
      read_count_ += row_count;
      fetched_rows_ = cursor_.move_position({.count = static_cast<int64_t>(row_count)});
    }
    if (!co_await fetched_rows_->read_rows(batch, kNoRowLimit)) fetched_rows_.reset();
    co_return true;
  }
  [[nodiscard]] const std::vector<ResultColumn>& get_columns() const override {
    return cursor_.get_columns();
  }
  // Appends at most `row_count` rows to the cursor.
  Task<> fill_cursor(size_t row_count) {
    CursorRowSink sink(session_, portal_, cursor_);
    co_await owner_.runner_.run_portal(portal_, sink, row_count);
  }

 private:
  SessionInterpreter& owner_;
  SessionContext& session_ = owner_.session_;
  Portal portal_;
  Cursor cursor_{{.can_scroll = false}, create_cursor_spool(session_), session_.memory_account};
  size_t read_count_ = 0;
  // The last of those rows, until read_rows has returned all of them.
  std::unique_ptr<StatementExecution> fetched_rows_;
};

Task<std::unique_ptr<LoopRows>> SessionInterpreter::open_loop_rows(const Loop::Control& control) {
  const auto* cursor_loop = std::get_if<CursorLoop>(&control);
  if (cursor_loop != nullptr &&
      !session_variables_.get_value({.variable = cursor_loop->cursor}).value.is_null())
    session_.cursors.check_name_is_unused(get_cursor_name(cursor_loop->cursor));
  Task<Portal> creation = cursor_loop != nullptr
                              ? create_cursor_portal(cursor_loop->cursor, cursor_loop->arguments)
                              : runner_.create_portal(std::get<QueryLoop>(control).query);
  Portal portal = co_await creation;
  if (!portal.statement->compiled->returns_rows)
    throw SqlError(SqlState::kInvalidCursorDefinition,
                   "cannot open a statement that returns no rows as cursor");
  co_return std::make_unique<LoopQuery>(*this, std::move(portal));
}

Task<> SessionInterpreter::materialize_loop_queries() {
  for (LoopQuery* query : loop_queries_) co_await query->fill_cursor(kNoRowLimit);
}

Task<Portal> SessionInterpreter::create_cursor_portal(VariableIndex cursor,
                                                      std::span<const EmbeddedSql> arguments) {
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the parser has checked it.
  const BoundCursor& declaration = *routine_.variables[cursor].cursor;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Target parameter{.variable = declaration.parameters[index]};
    co_await runner_.assign_expression(parameter, arguments[index]);
  }
  co_return co_await runner_.create_portal(declaration.query);
}

std::string SessionInterpreter::get_cursor_name(VariableIndex cursor) {
  const TypedValue name = session_variables_.get_value({.variable = cursor});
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

Task<> SessionInterpreter::open_cursor(const Open& open) {
  const Target target{.variable = open.cursor};
  if (session_variables_.get_value(target).value.is_null()) {
    const TypedValue name{
        Value::from_string(fmt::format("<unnamed portal {}>", ++session_.unnamed_cursor_count)),
        TypeId::kRefcursor};
    co_await session_variables_.assign_value(target, name);
  }
  Portal portal = co_await (open.query ? runner_.create_portal(*open.query)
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
  runner_.end_statement();
}

Task<> SessionInterpreter::fetch_from_cursor(const Fetch& fetch) {
  using enum Fetch::Direction;
  using Kind = ast::FetchStatement::Kind;
  ast::FetchStatement statement{
      .name = get_cursor_name(fetch.cursor),
      .is_move = fetch.targets.empty(),
      .kind = fetch.direction == kRelative ? Kind::kRelative : Kind::kAbsolute,
      .count = fetch.is_all ? INT64_MAX : 1};
  if (fetch.count) {
    const Value count = co_await runner_.evaluate_as_type(*fetch.count, TypeId::kInt4);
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
  runner_.end_statement();
  row_count_ = rows->get_affected_row_count();
  if (!statement.is_move) {
    const Row row = (co_await read_first_row(*rows)).value_or(Row());
    co_await session_variables_.assign_row(fetch.targets, row, types.columns);
  }
  set_found(row_count_ > 0);
}

Task<> SessionInterpreter::close_cursor(const Close& close) {
  session_.transaction.get_speculation().require_interactive();
  session_.cursors.close_cursor(get_cursor_name(close.cursor));
  co_return;
}

}  // namespace tessera::procedural
