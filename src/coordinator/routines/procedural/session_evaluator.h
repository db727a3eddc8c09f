#pragma once

#include "coordinator/state/session_context.h"
#include "sql/routines/scalar_evaluator.h"

namespace tessera::procedural {

// Evaluates with the settings, the privileges and the functions of a session.
class SessionEvaluator final : public ScalarEvaluator {
 public:
  explicit SessionEvaluator(SessionContext& session,
                            std::vector<Conversion>* builtin_conversions = nullptr);

  // Call it after anything that can change the session's settings or end its transaction.
  void reload_settings();
  Task<Value> evaluate_expression(const Expression& expression) override;

 private:
  [[nodiscard]] BindingContext create_binding_context() const override {
    return session_.create_binding_context({});
  }
  Task<> authorize_domain(TypeId domain) override;

  SessionContext& session_;
};

}  // namespace tessera::procedural
