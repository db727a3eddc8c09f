#include "sql/routines/raise.h"

#include <set>

#include "sql/procedural/conditions.h"

namespace tessera::procedural {
namespace {

using OptionKind = Raise::OptionKind;

struct OptionDefinition {
  std::string_view name;
  // Null if the option is not a text field of SqlError.
  std::string SqlError::* field = nullptr;
};

// In the order of OptionKind.
constexpr OptionDefinition kOptions[] = {{"ERRCODE"},
                                         {"MESSAGE", &SqlError::message},
                                         {"DETAIL", &SqlError::detail},
                                         {"HINT", &SqlError::hint},
                                         {"COLUMN", &SqlError::column_name},
                                         {"CONSTRAINT", &SqlError::constraint_name},
                                         {"DATATYPE", &SqlError::data_type_name},
                                         {"TABLE", &SqlError::table_name},
                                         {"SCHEMA", &SqlError::schema_name}};

SqlState resolve_error_code(const std::string& text) {
  if (const std::optional<SqlState> sqlstate = parse_sqlstate(text)) return *sqlstate;
  const std::vector<SqlState> codes = find_condition_codes(text);
  if (codes.empty())
    throw SqlError(SqlState::kUndefinedObject, R"(unrecognized exception condition "{}")", text);
  return codes.front();
}

}  // namespace

Task<SqlError> evaluate_raise(const Raise& raise, EmbeddedSqlRunner& sql,
                              ScalarEvaluator& evaluator, std::shared_ptr<MemoryAccount> account) {
  AccountCharge charge(std::move(account));
  SqlError error(raise.sqlstate.value_or(SqlState::kSuccessfulCompletion), "");
  std::string condition_name = raise.condition_name;
  std::set<OptionKind> given_options;
  if (raise.sqlstate) given_options.insert(OptionKind::kErrorCode);
  if (!raise.message_parts.empty()) given_options.insert(OptionKind::kMessage);
  for (size_t index = 0; index < raise.message_parts.size(); ++index) {
    error.message += raise.message_parts[index];
    if (index == raise.arguments.size()) break;
    const TypedValue argument = co_await sql.evaluate_expression(raise.arguments[index]);
    if (argument.value.is_null()) {
      error.message += "<NULL>";
    } else {
      const std::string text = co_await evaluator.format_text(argument);
      // A string that grows is copied.
      charge.set_size(2 * error.message.size() + text.size());
      error.message += text;
    }
  }
  for (const Raise::Option& option : raise.options) {
    const OptionDefinition& definition = kOptions[static_cast<size_t>(option.kind)];
    const TypedValue value = co_await sql.evaluate_expression(option.value);
    if (value.value.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed, "RAISE statement option cannot be null");
    if (!given_options.insert(option.kind).second)
      throw SqlError(SqlState::kSyntaxError, "RAISE option already specified: {}", definition.name);
    std::string text = co_await evaluator.format_text(value);
    charge.set_size(get_error_size(error) + text.size());
    if (option.kind == OptionKind::kErrorCode) {
      error.sqlstate = resolve_error_code(text);
      condition_name = std::move(text);
    } else {
      error.*definition.field = std::move(text);
    }
  }
  if (error.sqlstate == SqlState::kSuccessfulCompletion && raise.level == Raise::Level::kException)
    error.sqlstate = SqlState::kRaiseException;
  if (!given_options.contains(OptionKind::kMessage))
    error.message = condition_name.empty() ? format_sqlstate(error.sqlstate) : condition_name;
  if (error.sqlstate == SqlState::kSuccessfulCompletion && raise.level == Raise::Level::kWarning)
    error.sqlstate = SqlState::kWarning;
  co_return error;
}

size_t get_error_size(const SqlError& error) {
  size_t byte_count = error.context.size();
  for (const OptionDefinition& option : kOptions) {
    if (option.field != nullptr) byte_count += (error.*option.field).size();
  }
  return byte_count;
}

std::string get_error_field(const SqlError& error, GetDiagnostics::ItemKind kind) {
  using enum GetDiagnostics::ItemKind;
  switch (kind) {
    case kSqlState:
      return format_sqlstate(error.sqlstate);
    case kMessage:
      return error.message;
    case kDetail:
      return error.detail;
    case kHint:
      return error.hint;
    case kExceptionContext:
      return error.context;
    case kColumn:
      return error.column_name;
    case kConstraint:
      return error.constraint_name;
    case kTable:
      return error.table_name;
    case kSchema:
      return error.schema_name;
    default:
      return error.data_type_name;
  }
}

}  // namespace tessera::procedural
