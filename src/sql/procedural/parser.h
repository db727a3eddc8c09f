#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/procedural/syntax_tree.h"

namespace tessera::ast {
struct Statement;
}

namespace tessera::procedural {

// The deepest nesting of statements. A deeper body gets 54001, so recursion over a tree is safe.
inline constexpr int kMaxStatementDepth = 200;
// The highest number of names and levels in one scope. A body with more gets 54000.
inline constexpr size_t kMaxScopeSize = 5000;

// The properties of a routine that decide which bodies are valid.
struct Signature {
  // A DO block is a function that returns kVoid.
  enum class Kind : uint8_t { kFunction, kProcedure, kTrigger, kEventTrigger };
  enum class Result : uint8_t { kValue, kSet, kVoid };
  struct Parameter {
    // Empty if the parameter is only known as $n.
    std::string name;
    // OUT, INOUT or a column of RETURNS TABLE.
    bool is_output = false;
    TypeClass type_class = TypeClass::kUnknown;
    bool is_input = true;
  };

  // Without a schema. It is the label of the parameters.
  std::string name;
  Kind kind = Kind::kFunction;
  // For kFunction.
  Result result = Result::kValue;
  // Declares $0.
  bool has_polymorphic_result = false;
  std::vector<Parameter> parameters;
};

// Returns the class of a kName or kColumnType that is not built in. Can throw SqlError.
using TypeClassifier = std::function<TypeClass(const TypeReference&)>;

// Parses `body` and checks the grammar of its embedded SQL. Throws
// SqlError with a position in `body`. Thread-safe.
//
// Without `classify_type`, types of the catalog are TypeClass::kUnknown. A caller that cannot look
// up types synchronously parses once, loads the types of Routine::variables, and parses again.
Routine parse_routine(std::string_view body, const Signature& signature,
                      const TypeClassifier& classify_type = {});

// The same for LANGUAGE sql. Each statement becomes a PERFORM, and that of the result a RETURN
// QUERY. `owner` is the routine if its body is bound.
Routine parse_sql_routine(std::string_view body, const Signature& signature,
                          const std::shared_ptr<const RelationDescriptor>& owner = nullptr);

// Returns the statement of `sql`, which is a SELECT for an expression, or an ast::RejectedStatement
// if it is not supported. Positions are relative to `sql.text`.
ast::Statement parse_embedded_sql(const EmbeddedSql& sql, const VariableResolver& resolver = {});

}  // namespace tessera::procedural
