#include "coordinator/events/triggers/text_vector_trigger.h"

#include "catalog/triggers.h"
#include "coordinator/state/session_computation.h"
#include "sql/functions/search/dictionaries.h"
#include "sql/functions/search/vector_builder.h"

namespace tessera {
namespace {

uint32_t resolve_argument_column(const RelationDescriptor& relation, const std::string& name,
                                 TypeId type) {
  const std::optional<uint32_t> index = relation.find_column(name);
  if (!index) throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" does not exist)", name);
  const TypeId actual_type = relation.columns[*index].type.id;
  if (actual_type == type || (type == TypeId::kText &&
                              (actual_type == TypeId::kVarchar || actual_type == TypeId::kCitext)))
    return *index;
  throw SqlError(SqlState::kDatatypeMismatch, R"(column "{}" is not of type {})", name,
                 format_type_name(type));
}

class TextVectorTrigger final : public TriggerFunction {
 public:
  TextVectorTrigger(SessionContext& session, const RelationDescriptor& relation,
                    const TriggerDescriptor& trigger)
      : session_(session),
        column_count_(relation.columns.size()),
        vector_column_name_(trigger.arguments[0]),
        vector_column_(resolve_argument_column(relation, trigger.arguments[0], TypeId::kTsVector)) {
    const std::string& configuration = trigger.arguments[1];
    if (trigger.function_oid == kTextVectorColumnTriggerOid) {
      configuration_column_ = resolve_argument_column(relation, configuration, TypeId::kRegconfig);
    } else if (configuration.find('.') == std::string::npos) {
      throw SqlError(SqlState::kInvalidParameterValue,
                     R"(text search configuration name "{}" must be schema-qualified)",
                     configuration);
    } else {
      configuration_oid_ = parse_search_object_name(configuration, TypeId::kRegconfig);
    }
    for (const std::string& name : get_text_column_names(trigger))
      text_columns_.push_back(resolve_argument_column(relation, name, TypeId::kText));
  }

  Task<bool> call_function(TriggerType /*event*/, std::span<Value> row) override {
    co_await run_session_computation(session_, [&] { store_vector(row.subspan(column_count_)); });
    co_return true;
  }
  [[nodiscard]] bool is_row_local() const override { return true; }
  [[nodiscard]] bool can_change_column(const std::string& name) const override {
    return name == vector_column_name_;
  }

 private:
  void store_vector(std::span<Value> row) const {
    if (configuration_column_ && row[*configuration_column_].is_null())
      throw SqlError(SqlState::kNullValueNotAllowed, "the configuration column must not be null");
    TextVectorBuilder builder(get_language(
        configuration_column_ ? row[*configuration_column_].get_integer() : configuration_oid_));
    for (const uint32_t index : text_columns_) {
      if (!row[index].is_null()) builder.add_text(row[index].get_string());
    }
    row[vector_column_] = builder.build_vector();
  }

  SessionContext& session_;
  size_t column_count_;
  std::string vector_column_name_;
  uint32_t vector_column_;
  std::optional<uint32_t> configuration_column_;
  uint32_t configuration_oid_ = 0;
  std::vector<uint32_t> text_columns_;
};

}  // namespace

std::shared_ptr<TriggerFunction> create_text_vector_trigger(SessionContext& session,
                                                            const RelationDescriptor& relation,
                                                            const TriggerDescriptor& trigger) {
  return std::make_shared<TextVectorTrigger>(session, relation, trigger);
}

}  // namespace tessera
