#include <span>

#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Kind = ast::ExpressionKind;

// Quotes every name and parenthesizes every operator, so that the text depends on neither the
// keyword list nor operator precedence.
class ExpressionFormatter {
 public:
  explicit ExpressionFormatter(const FormatHooks* hooks = nullptr) : hooks_(hooks) {}

  std::string take_text() { return std::move(text_); }

  void append_expression(const ast::Expression& expression) {
    if (hooks_ != nullptr && hooks_->replace_expression) {
      const std::string replacement = hooks_->replace_expression(expression);
      if (!replacement.empty()) return append(replacement);
    }
    const std::span<const ast::Expression> arguments = expression.arguments;
    const std::string_view negation = expression.is_negated ? "NOT " : "";
    switch (expression.kind) {
      case Kind::kNull:
        return append("NULL");
      case Kind::kBoolean:
        return append(expression.integer != 0 ? "TRUE" : "FALSE");
      case Kind::kInteger:
        return append_number(std::to_string(expression.integer));
      case Kind::kNumber:
        return append_number(expression.text);
      case Kind::kString:
        return append_quoted(expression.text, '\'');
      case Kind::kParameter:
        return append("$", std::to_string(expression.integer));
      case Kind::kColumn:
      case Kind::kStar:
        return append_column(expression);
      case Kind::kDefault:
        return append("DEFAULT");
      case Kind::kOperator:
        if (arguments.size() == 1) return append("(", expression.text, " ", arguments[0], ")");
        return append("(", arguments[0], " ", expression.text, " ", arguments[1], ")");
      case Kind::kFunction:
        return append_function(expression);
      case Kind::kNamedArgument:
        append_quoted(expression.text, '"');
        return append(" => ", arguments[0]);
      case Kind::kValueFunction:
        append(expression.text);
        if (expression.integer >= 0) append("(", std::to_string(expression.integer), ")");
        return;
      case Kind::kCast:
        return append("CAST(", arguments[0], " AS ", *expression.type, ")");
      case Kind::kCollate:
        return append("(", arguments[0], " COLLATE ", format_name(expression.text), ")");
      case Kind::kAnd:
        return append_list("(", arguments, " AND ");
      case Kind::kOr:
        return append_list("(", arguments, " OR ");
      case Kind::kNot:
        return append("(NOT ", arguments[0], ")");
      case Kind::kIsNull:
        return append("(", arguments[0], " IS ", negation, "NULL)");
      case Kind::kIsTrue:
        return append("(", arguments[0], " IS ", negation, "TRUE)");
      case Kind::kIsFalse:
        return append("(", arguments[0], " IS ", negation, "FALSE)");
      case Kind::kIsUnknown:
        return append("(", arguments[0], " IS ", negation, "UNKNOWN)");
      case Kind::kIsDistinctFrom:
        return append("(", arguments[0], " IS ", negation, "DISTINCT FROM ", arguments[1], ")");
      case Kind::kBetween:
        return append("(", arguments[0], " ", negation, "BETWEEN ",
                      expression.integer != 0 ? "SYMMETRIC " : "", arguments[1], " AND ",
                      arguments[2], ")");
      case Kind::kInList:
        append("(", arguments[0], " ", negation);
        append_list("IN (", arguments.subspan(1));
        return append(")");
      case Kind::kSearchedCase:
        append("CASE");
        return append_case_branches(arguments);
      case Kind::kSimpleCase:
        append("CASE ", arguments[0]);
        return append_case_branches(arguments.subspan(1));
      case Kind::kCoalesce:
        return append_list("COALESCE(", arguments);
      case Kind::kNullIf:
        return append_list("NULLIF(", arguments);
      case Kind::kGreatest:
        return append_list("GREATEST(", arguments);
      case Kind::kLeast:
        return append_list("LEAST(", arguments);
      case Kind::kRow:
        return append_list(expression.integer != 0 ? "ROW(" : "(", arguments);
      case Kind::kArray:
        return append_list("ARRAY[", arguments, ", ", "]");
      case Kind::kArraySubquery:
        return append("ARRAY", *expression.subquery);
      case Kind::kArrayComparison:
        return append("(", arguments[0], " ", expression.text,
                      expression.integer != 0 ? " ALL (" : " ANY (", arguments[1], "))");
      case Kind::kField:
      case Kind::kFieldAssignment:
        append("(", arguments[0], ").");
        return expression.text.empty() ? append("*") : append_quoted(expression.text, '"');
      case Kind::kSubscript:
      case Kind::kSubscriptAssignment:
        return append_subscript(expression);
      case Kind::kScalarSubquery:
        return append_subquery(*expression.subquery);
      case Kind::kQuantifiedSubquery:
        return append("(", arguments[0], " ", expression.text,
                      expression.integer != 0 ? " ALL " : " ANY ", *expression.subquery, ")");
      case Kind::kExistsSubquery:
        return append("EXISTS ", *expression.subquery);
      case Kind::kInSubquery:
        return append("(", arguments[0], expression.is_negated ? " <> ALL " : " IN ",
                      *expression.subquery, ")");
    }
  }

  void append_subquery(const ast::SelectStatement& select) {
    append("(");
    append_query(select);
    append(")");
  }

  void append_statement(const ast::Statement& statement) {
    const auto& node = statement.node;
    if (const auto* select = std::get_if<ast::SelectStatement>(&node)) return append_query(*select);
    if (const auto* insert = std::get_if<ast::InsertStatement>(&node))
      return append_insert(*insert);
    if (const auto* update = std::get_if<ast::UpdateStatement>(&node)) {
      append_target("UPDATE ", *update);
      append_assignments(update->assignments);
      return append_row_selection(" FROM ", *update);
    }
    if (const auto* deletion = std::get_if<ast::DeleteStatement>(&node)) {
      append_target("DELETE FROM ", *deletion);
      return append_row_selection(" USING ", *deletion);
    }
    if (const auto* merge = std::get_if<ast::MergeStatement>(&node)) return append_merge(*merge);
    if (const auto* rejected = std::get_if<ast::RejectedStatement>(&node)) throw rejected->error;
    throw SqlError(SqlState::kFeatureNotSupported, "a utility statement is not supported here");
  }

  void append_query(const ast::SelectStatement& select) {
    append_with(select.with);
    if (select.set_operation) {
      append_set_operation(*select.set_operation);
    } else {
      append(!select.values.empty() ? "VALUES" : select.is_distinct ? "SELECT DISTINCT" : "SELECT");
    }
    if (!select.distinct_on.empty()) append_list(" DISTINCT ON (", select.distinct_on);
    append_clause(" ", select.values, [&](const auto& row) { append_list("(", row); });
    append_items(" ", select.items);
    append_clause(" FROM ", select.from, [&](const auto& item) { append_from(item); });
    if (select.where) append(" WHERE ", *select.where);
    append_group_by(select);
    if (select.having) append(" HAVING ", *select.having);
    append_clause(" WINDOW ", select.windows, [&](const ast::WindowDefinition& window) {
      append_quoted(window.name, '"');
      append(" AS ");
      append_window(window);
    });
    append_order(select.order_by);
    if (select.limit) {
      append(select.has_ties ? " FETCH FIRST (" : " LIMIT ", *select.limit,
             select.has_ties ? ") ROWS WITH TIES" : "");
    }
    if (select.offset) append(" OFFSET ", *select.offset);
    if (select.locking) append_locking(*select.locking);
  }

  void append_group_by(const ast::SelectStatement& select) {
    if (select.grouping_sets.empty()) {
      return append_clause(" GROUP BY ", select.group_by, [&](const auto& key) { append(key); });
    }
    append(select.has_distinct_sets ? " GROUP BY DISTINCT" : " GROUP BY");
    append_clause(" GROUPING SETS (", select.grouping_sets, [&](const auto& set) {
      append("(");
      append_clause("", set, [&](uint32_t index) { append(select.group_by[index]); });
      append(")");
    });
    append(")");
  }

  void append_window(const ast::WindowDefinition& window) {
    append("(");
    if (!window.base_name.empty()) append_quoted(window.base_name, '"');
    append_clause(" PARTITION BY ", window.partition_by, [&](const auto& key) { append(key); });
    append_order(window.order_by);
    if (window.frame) {
      constexpr std::string_view kModes[] = {" RANGE", " ROWS", " GROUPS"};
      constexpr std::string_view kExclusions[] = {"NO OTHERS", "CURRENT ROW", "GROUP", "TIES"};
      append(kModes[static_cast<size_t>(window.frame->mode)], " BETWEEN ");
      append_frame_bound(window.frame->start, "UNBOUNDED PRECEDING");
      append(" AND ");
      append_frame_bound(window.frame->end, "UNBOUNDED FOLLOWING");
      append(" EXCLUDE ", kExclusions[static_cast<size_t>(window.frame->exclusion)]);
    }
    append(")");
  }

 private:
  void append_with(const ast::WithClause& with) {
    append_clause(with.is_recursive ? "WITH RECURSIVE " : "WITH ", with.tables,
                  [&](const auto& table) { append_common_table(table); });
  }

  void append_items(std::string_view keyword, const std::vector<ast::SelectItem>& items) {
    append_clause(keyword, items, [&](const ast::SelectItem& item) {
      const std::string replacement =
          hooks_ != nullptr && hooks_->replace_item ? hooks_->replace_item(item) : "";
      if (!replacement.empty()) return append(replacement);
      append(item.expression);
      append_alias(item.alias);
    });
  }

  template <typename Modification>
  void append_target(std::string_view keyword, const Modification& statement) {
    append_with(statement.with);
    ast::TableName table = statement.table;
    if (hooks_ != nullptr && hooks_->change_target) hooks_->change_target(table);
    append(keyword, table);
    append_alias(statement.alias);
  }

  template <typename Modification>
  void append_row_selection(std::string_view from_keyword, const Modification& statement) {
    append_clause(from_keyword, statement.from, [&](const auto& item) { append_from(item); });
    if (statement.where) append(" WHERE ", *statement.where);
    append_items(" RETURNING ", statement.returning);
  }

  // Appends the column list and OVERRIDING.
  void append_insert_columns(const ast::InsertStatement& insert) {
    append_clause(" (", insert.columns, [&](const ast::ColumnName& column) {
      append_quoted(column.name, '"');
      if (column.part) append_assigned_part(*column.part);
    });
    append(insert.columns.empty() ? " " : ") ",
           insert.overrides_system_value ? "OVERRIDING SYSTEM VALUE "
           : insert.overrides_user_value ? "OVERRIDING USER VALUE "
                                         : "");
  }

  void append_merge(const ast::MergeStatement& merge) {
    append_target("MERGE INTO ", merge);
    append(" USING ");
    append_from(merge.source);
    append(" ON ", merge.condition);
    for (const ast::MergeClause& clause : merge.clauses) append_merge_clause(clause);
  }

  void append_merge_clause(const ast::MergeClause& clause) {
    append(clause.is_matched ? " WHEN MATCHED" : " WHEN NOT MATCHED");
    if (clause.condition) append(" AND ", *clause.condition);
    switch (clause.action) {
      case ast::MergeClause::Action::kNothing:
        return append(" THEN DO NOTHING");
      case ast::MergeClause::Action::kDelete:
        return append(" THEN DELETE");
      case ast::MergeClause::Action::kUpdate:
        append(" THEN UPDATE");
        return append_assignments(clause.assignments);
      case ast::MergeClause::Action::kInsert:
        append(" THEN INSERT");
        append_insert_columns(clause.insert);
        return clause.values.empty() ? append("DEFAULT VALUES")
                                     : append_list("VALUES (", clause.values);
    }
  }

  void append_insert(const ast::InsertStatement& insert) {
    append_target("INSERT INTO ", insert);
    append_insert_columns(insert);
    insert.source ? append_query(*insert.source) : append("DEFAULT VALUES");
    if (insert.on_conflict) append_conflict_clause(*insert.on_conflict);
    append_items(" RETURNING ", insert.returning);
  }

  void append_conflict_clause(const ast::OnConflictClause& clause) {
    append(" ON CONFLICT");
    if (!clause.constraint_name.empty())
      append(" ON CONSTRAINT ", format_name(clause.constraint_name));
    append_clause(" (", clause.index_keys, [&](const ast::Expression& key) {
      key.kind == Kind::kColumn && !key.variable ? append_quoted(key.text, '"')
                                                 : append("(", key, ")");
    });
    if (!clause.index_keys.empty()) append(")");
    if (clause.index_predicate) append(" WHERE ", *clause.index_predicate);
    append(clause.assignments.empty() ? " DO NOTHING" : " DO UPDATE");
    append_assignments(clause.assignments);
    if (clause.where) append(" WHERE ", *clause.where);
  }

  // Appends the fields and subscripts of a partial assignment, and returns the assigned value.
  const ast::Expression& append_assigned_part(const ast::Expression& part) {
    if (!ast::is_partial_assignment(part)) return part;
    part.kind == Kind::kFieldAssignment ? append(".", format_name(part.text)) : append_bounds(part);
    return append_assigned_part(part.arguments.back());
  }

  // Each column of SET (a, b) = source has a copy of the source, whose last arguments are the
  // column's index and the column count.
  void append_assignments(const std::vector<ast::Assignment>& assignments) {
    const ast::Expression* shared_source = nullptr;
    append_clause(" SET ", assignments, [&](const ast::Assignment& assignment) {
      const size_t offset = text_.size();
      append_quoted(assignment.column.name, '"');
      const ast::Expression& value = append_assigned_part(assignment.value);
      const std::span<const ast::Expression> arguments = value.arguments;
      if ((value.kind != Kind::kScalarSubquery && value.kind != Kind::kField) ||
          arguments.size() < 2)
        return append(" = ", value);
      const int index = arguments[arguments.size() - 2].integer;
      if (index == 0) {
        text_.insert(offset, "(");
        shared_source = &value;
      }
      if (index + 1 < arguments.back().integer) return;
      append(") = ");
      value.subquery ? append(*shared_source->subquery) : append(shared_source->arguments[0]);
    });
  }

  void append_part(const ast::Join& join) {
    const std::string outputs =
        hooks_ != nullptr && hooks_->format_join_outputs ? hooks_->format_join_outputs(join) : "";
    if (outputs.empty()) return append_join(join);
    append("(SELECT ", outputs, " FROM ");
    append_join(join);
    append(")");
  }
  void append_join(const ast::Join& join) {
    constexpr std::string_view kKinds[] = {" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN "};
    const bool is_cross = !join.condition && join.using_columns.empty();
    append("(");
    append_from(join.left);
    const std::string condition =
        hooks_ != nullptr && hooks_->replace_using ? hooks_->replace_using(join) : "";
    if (!condition.empty()) {
      append(kKinds[static_cast<size_t>(join.kind)]);
      append_from(join.right);
      return append(" ON ", condition, ")");
    }
    if (const std::vector<std::string>* names =
            join.is_natural && hooks_ != nullptr && hooks_->find_natural_columns
                ? hooks_->find_natural_columns(join)
                : nullptr) {
      append(kKinds[static_cast<size_t>(join.kind)]);
      append_from(join.right);
      append_names(" USING (", *names);
      return append(names->empty() ? " ON TRUE)" : ")");
    }
    append(join.is_natural ? " NATURAL"
           : is_cross      ? " CROSS"
                           : "",
           kKinds[static_cast<size_t>(join.kind)]);
    append_from(join.right);
    append_names(" USING (", join.using_columns);
    if (join.condition) append(" ON ", *join.condition);
    append(")");
  }
  void append_part(std::string_view text) { text_ += text; }
  void append_part(const ast::Expression& expression) { append_expression(expression); }
  void append_part(const ast::SelectStatement& select) { append_subquery(select); }
  void append_part(const ast::TableName& table) {
    if (table.is_only) append("ONLY ");
    if (!table.schema.empty()) {
      append_quoted(table.schema, '"');
      append(".");
    }
    append_quoted(table.name, '"');
  }

  template <typename... Parts>
  void append(const Parts&... parts) {
    (append_part(parts), ...);
  }

  void append_number(std::string_view number) {
    number.starts_with('-') ? append("(", number, ")") : append(number);
  }

  void append_quoted(std::string_view text, char quote) {
    text_ += quote;
    for (const char character : text) text_.append(character == quote ? 2 : 1, character);
    text_ += quote;
  }

  // Appends `opening`, the elements and `closing`.
  void append_list(std::string_view opening, std::span<const ast::Expression> elements,
                   std::string_view separator = ", ", std::string_view closing = ")") {
    append(opening);
    for (const ast::Expression& element : elements) {
      append(&element == elements.data() ? "" : separator, element);
    }
    append(closing);
  }

  // Appends `keyword` and the comma-separated `items`, unless there are none.
  template <typename Item, typename Appender>
  void append_clause(std::string_view keyword, const std::vector<Item>& items,
                     Appender append_item) {
    for (const Item& item : items) {
      append(&item == items.data() ? keyword : ", ");
      append_item(item);
    }
  }

  void append_alias(std::string_view alias) {
    if (alias.empty()) return;
    append(" AS ");
    append_quoted(alias, '"');
  }

  // Appends `opening`, the names and a closing parenthesis, unless there are no names.
  void append_names(std::string_view opening, const std::vector<std::string>& names) {
    append_clause(opening, names, [&](const auto& name) { append_quoted(name, '"'); });
    if (!names.empty()) append(")");
  }

  void append_order(const std::vector<ast::SortItem>& items) {
    append_clause(" ORDER BY ", items, [&](const ast::SortItem& item) {
      append(item.expression, item.is_descending ? " DESC" : "",
             item.nulls_first ? " NULLS FIRST" : " NULLS LAST");
    });
  }

  void append_frame_bound(const ast::FrameBound& bound, std::string_view unbounded_text) {
    using enum ast::FrameBound::Kind;
    if (!bound.offset) return append(bound.kind == kUnbounded ? unbounded_text : "CURRENT ROW");
    append(*bound.offset, bound.kind == kPreceding ? " PRECEDING" : " FOLLOWING");
  }

  void append_common_table(const ast::CommonTable& table) {
    constexpr std::string_view kKeywords[] = {" AS ", " AS MATERIALIZED ", " AS NOT MATERIALIZED "};
    append_quoted(table.name, '"');
    append_names(" (", table.column_aliases);
    append(kKeywords[static_cast<size_t>(table.materialization)]);
    append("(");
    append_statement(*table.statement);
    append(") ");
  }

  void append_set_operation(const ast::SetOperation& operation) {
    constexpr std::string_view kKeywords[] = {" UNION ", " INTERSECT ", " EXCEPT "};
    append(*operation.operands[0]);
    for (const auto& operand : std::span(operation.operands).subspan(1)) {
      append(kKeywords[static_cast<size_t>(operation.kind)], operation.is_all ? "ALL " : "",
             *operand);
    }
  }

  void append_from(const ast::FromItem& item) {
    if (hooks_ != nullptr && hooks_->change_function &&
        std::holds_alternative<ast::Expression>(item.source)) {
      ast::FromItem changed = item;
      hooks_->change_function(changed);
      // Other hooks identify the nodes of the call by their addresses.
      return append_unchanged_from(
          changed, std::holds_alternative<ast::Expression>(changed.source) ? &item : nullptr);
    }
    if (hooks_ == nullptr || !hooks_->change_table ||
        !std::holds_alternative<ast::TableName>(item.source)) {
      return append_unchanged_from(item);
    }
    ast::FromItem changed = item;
    hooks_->change_table(changed);
    append_unchanged_from(changed);
  }

  // The source is that of `original`, unless that is null.
  void append_unchanged_from(const ast::FromItem& item, const ast::FromItem* original = nullptr) {
    if (item.is_lateral) append("LATERAL ");
    if (item.is_rows_from) append("ROWS FROM (");
    std::visit(
        [&](const auto& source) {
          if constexpr (requires { *source; }) {
            append(*source);
          } else {
            append(source);
          }
        },
        (original != nullptr ? *original : item).source);
    if (item.is_rows_from) append(")");
    if (item.has_ordinality) append(" WITH ORDINALITY");
    append_alias(item.alias);
    if (item.column_types.empty()) return append_names(" (", item.column_aliases);
    append_clause(item.alias.empty() ? " AS (" : " (", item.column_types,
                  [&](const ast::TypeName& type) {
                    append_quoted(item.column_aliases[&type - item.column_types.data()], '"');
                    append(" ", type);
                  });
    append(")");
  }

  void append_locking(const ast::LockingClause& locking) {
    const auto [mode, wait_policy] = locking.policy;
    append(mode == kKeyShareLock      ? " FOR KEY SHARE"
           : mode == kShareLock       ? " FOR SHARE"
           : mode == kNoKeyUpdateLock ? " FOR NO KEY UPDATE"
                                      : " FOR UPDATE");
    append_clause(" OF ", locking.tables, [&](const auto& table) { append(table); });
    if (wait_policy == LockWaitPolicy::kNoWait) append(" NOWAIT");
    if (wait_policy == LockWaitPolicy::kSkipLocked) append(" SKIP LOCKED");
  }

  void append_column(const ast::Expression& column) {
    if (!get_column_schema(column).empty()) append(format_name(get_column_schema(column)), ".");
    if (!column.qualifier.empty()) {
      append_quoted(column.qualifier, '"');
      append(".");
    }
    column.kind == Kind::kStar ? append("*") : append_quoted(column.text, '"');
  }

  void append_subscript(const ast::Expression& subscript) {
    append("(", subscript.arguments[0], ")");
    append_bounds(subscript);
  }

  void append_bounds(const ast::Expression& subscript) {
    const ast::Expression* argument = subscript.arguments.data();
    for (const char form : subscript.text) {
      append("[");
      if (ast::has_lower_bound(form)) append(*++argument);
      if (form != ast::kPlainSubscript) append(":");
      if (ast::has_upper_bound(form)) append(*++argument);
      append("]");
    }
  }

  void append_function(const ast::Expression& function) {
    if (function.is_at_time_zone)
      return append("((", function.arguments[1], ") AT TIME ZONE (", function.arguments[0], "))");
    const ast::AggregateClauses* clauses = function.call.get();
    if (hooks_ != nullptr && hooks_->replace_function_name) {
      append(hooks_->replace_function_name(function));
    } else {
      if (!function.qualifier.empty()) append(format_name(function.qualifier), ".");
      append_quoted(function.text, '"');
    }
    if (function.is_negated) {
      const size_t fixed_count = function.arguments.size() - 1;
      append_list("(", std::span(function.arguments).first(fixed_count), ", ",
                  fixed_count > 0 ? ", " : "");
      return append("VARIADIC ", function.arguments.back(), ")");
    }
    if (clauses == nullptr && function.integer > 0) {
      const std::span<const ast::Expression> arguments = function.arguments;
      const size_t fixed_count = arguments.size() - function.integer;
      append_list("(", arguments.first(fixed_count), ", ", fixed_count > 0 ? ", " : "");
      return append_list("VARIADIC ARRAY[", arguments.subspan(fixed_count), ", ", "])");
    }
    if (clauses == nullptr) return append_list("(", function.arguments);
    append_list(clauses->is_star       ? "(*"
                : clauses->is_distinct ? "(DISTINCT "
                                       : "(",
                function.arguments, ", ", clauses->is_within_group ? ") WITHIN GROUP (" : "");
    append_order(clauses->order_by);
    append(")");
    if (clauses->filter) append(" FILTER (WHERE ", *clauses->filter, ")");
    if (clauses->window == nullptr) return;
    append(" OVER ");
    const ast::WindowDefinition& window = *clauses->window;
    window.name.empty() ? append_window(window) : append_quoted(window.name, '"');
  }

  void append_part(const ast::TypeName& type) {
    if (hooks_ != nullptr && hooks_->replace_type) {
      const std::string replacement = hooks_->replace_type(type);
      if (!replacement.empty()) return append(replacement, type.is_array ? "[]" : "");
    }
    if (!type.schema.empty()) append(format_name(type.schema), ".");
    append_quoted(type.name, '"');
    for (size_t index = 0; index < type.modifiers.size(); ++index) {
      append(index == 0 ? "(" : ", ", std::to_string(type.modifiers[index]));
    }
    append(type.modifiers.empty() ? "" : ")", type.is_array ? "[]" : "");
  }

  void append_case_branches(std::span<const ast::Expression> branches) {
    for (; branches.size() > 1; branches = branches.subspan(2)) {
      append(" WHEN ", branches[0], " THEN ", branches[1]);
    }
    append(" ELSE ", branches[0], " END");
  }

  const FormatHooks* hooks_;
  std::string text_;
};

}  // namespace

std::string format_name(std::string_view name) {
  return format_expression({.kind = Kind::kColumn, .text = std::string(name)});
}

std::string format_query(const ast::SelectStatement& select, const FormatHooks& hooks) {
  ExpressionFormatter formatter(&hooks);
  formatter.append_query(select);
  return formatter.take_text();
}

std::string format_statement(const ast::Statement& statement, const FormatHooks& hooks) {
  ExpressionFormatter formatter(&hooks);
  formatter.append_statement(statement);
  return formatter.take_text();
}

std::string format_expression(const ast::Expression& expression, const FormatHooks& hooks) {
  ExpressionFormatter formatter(&hooks);
  formatter.append_expression(expression);
  return formatter.take_text();
}

std::string format_window(const ast::WindowDefinition& window) {
  ExpressionFormatter formatter;
  formatter.append_window(window);
  return formatter.take_text();
}

std::string format_subquery(const ast::SelectStatement& select) {
  ExpressionFormatter formatter;
  formatter.append_subquery(select);
  return formatter.take_text();
}

}  // namespace tessera
