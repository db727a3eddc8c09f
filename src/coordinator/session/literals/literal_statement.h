#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "coordinator/session/literals/literal_lexer.h"
#include "coordinator/session/portal_table.h"

namespace tessera {

// Runs a Query message with the cached plan of its StatementShape, called a template, instead of
// parsing and planning it. Whenever the template could behave otherwise than a plan with the
// literals, the text is compiled after all. So every error that planning can raise comes from that.
class LiteralStatement {
 public:
  LiteralStatement(SessionContext& session, StatementCompiler& compiler)
      : session_(session), compiler_(compiler) {}

  // Returns null unless `text` has a template. `text` must outlive the execution of the result.
  PreparedStatementPtr find_template(std::string_view text);
  // Sets the parameters of `portal`, whose statement find_template has returned. Returns false if
  // the text must be compiled instead.
  bool bind_literals(Portal& portal);
  // Follows bind_literals if the template has foldable expressions. Returns false like it.
  Task<bool> fold_constants(const Portal& portal);
  // Caches the template if the shape recurs. `compiled` is from the text given to find_template.
  Task<> offer_template(const CompiledStatement& compiled);

 private:
  [[nodiscard]] PlanCache::Key get_key() const;

  SessionContext& session_;
  StatementCompiler& compiler_;
  StatementShape shape_;
  bool is_template_missing_ = false;
};

}  // namespace tessera
