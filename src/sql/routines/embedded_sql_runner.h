#pragma once

#include <memory>
#include <vector>

#include "sql/parser/parsed_text.h"
#include "sql/routines/simple_expression.h"
#include "sql/routines/variable_store.h"

namespace tessera::procedural {

// A static statement or an expression of a routine. Each runner adds its form of the plan.
struct CachedStatement {
  std::shared_ptr<const ParsedText> source{};
  // The variable or field of each parameter.
  std::vector<Target> parameters{};
  // The remaining members are valid only with this.
  bool is_compiled = false;
  std::vector<DataType> parameter_types{};
  // Set if the plan only evaluates this expression.
  std::shared_ptr<const SimpleExpression> simple_expression{};
};

struct SqlResult {
  enum class Kind : uint8_t { kUtility, kQuery, kModification };

  Kind kind = Kind::kQuery;
  // Null if the statement returns no rows.
  std::shared_ptr<const std::vector<ResultColumn>> columns;
  // The rows returned or modified.
  uint64_t row_count = 0;
  // Empty if there is none.
  Row first_row;
};

// Evaluates the expressions of one call of a routine. Their variables become parameters, so each is
// planned once for their types. A subclass makes and runs the plans.
class EmbeddedSqlRunner {
 public:
  EmbeddedSqlRunner(const Routine& routine, VariableStore& variables, ScalarEvaluator& evaluator)
      : routine_(routine), variables_(variables), evaluator_(evaluator) {}
  virtual ~EmbeddedSqlRunner() = default;

  Task<TypedValue> evaluate_expression(const EmbeddedSql& sql);
  // The same without a coroutine. Returns nothing, and has no effect, if it needs one.
  std::optional<TypedValue> try_evaluate_arithmetic(const EmbeddedSql& sql);
  Task<Value> evaluate_as_type(const EmbeddedSql& sql, DataType type);
  Task<> assign_expression(const Target& target, const EmbeddedSql& sql);
  // `target` is an array, jsonb or a row.
  Task<> assign_element(const Target& target, std::span<const Indirection> subscripts,
                        const EmbeddedSql& value_sql);

 protected:
  using SyntaxBuilder = absl::FunctionRef<std::shared_ptr<const ParsedText>()>;

  // The result is valid until compile_statement for `sql`.
  virtual const CachedStatement& get_statement(const EmbeddedSql& sql) = 0;
  // Makes get_statement return a statement for the current types of the variables.
  virtual Task<> compile_statement(const EmbeddedSql& sql) = 0;
  // Reads at most two rows of the result of get_statement.
  virtual Task<SqlResult> run_expression(const EmbeddedSql& sql, Row parameters) = 0;
  // Runs the query of `build_syntax`, which is the same for the same `site` and `types`.
  virtual Task<SqlResult> run_assignment(const Indirection* site, SyntaxBuilder build_syntax,
                                         const std::vector<DataType>& types, Row parameters) = 0;

  // Fills `parameters` as for CachedStatement.
  ParsedText parse_statement(const EmbeddedSql& sql, std::vector<Target>& parameters) const;
  [[nodiscard]] std::vector<DataType> list_types(std::span<const Target> parameters) const;
  // Stores the current values in `parameters`. Returns false if `cached` needs compile_statement.
  // `unread_arrays` get NULL.
  bool try_bind_parameters(const CachedStatement& cached, Row& parameters,
                           std::span<const SimpleExpression::ElementRead> unread_arrays = {}) const;

  const Routine& routine_;
  VariableStore& variables_;

 private:
  // Sets the parameters of SimpleExpression::element_root, if that avoids the copy of an array.
  bool try_bind_elements(const CachedStatement& cached);

  ScalarEvaluator& evaluator_;
};

// Adds `line` as the last line of the context of `error`.
void append_error_context(SqlError& error, std::string_view line);
// The same for the line that quotes the statement `text`.
void append_sql_context(SqlError& error, std::string_view text);

}  // namespace tessera::procedural
