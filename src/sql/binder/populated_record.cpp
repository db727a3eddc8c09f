// The domain checks of json_populate_record and its variants.

#include "sql/binder/expression_builder.h"
#include "sql/binder/relation_uses.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "types/json_text.h"
#include "types/jsonb.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Whether `document` is an object without the member `name`, or an array of such objects.
template <typename View>
bool lacks_member(View document, std::string_view name) {
  const auto is_object_without_member = [&](View item) {
    return item.get_type() == JsonType::kObject && !item.find_member(name);
  };
  if (document.get_type() != JsonType::kArray) return is_object_without_member(document);
  bool result = true;
  document.visit_items(
      [&](std::string_view, View item) { result = result && is_object_without_member(item); });
  return result;
}

// Whether each result of `call`, which populates a record, provably has the field `name` of a base
// record that is not NULL.
bool keeps_base_field(const Expression& call, std::string_view name) {
  const Expression& base = *call.children[0];
  const Expression& document = *call.children[1];
  const bool has_base = base.kind == ExpressionKind::kCall && base.function->name == kMakeRecord;
  if (!has_base || document.kind != ExpressionKind::kConstant || document.value.is_null())
    return false;
  return document.type.id == TypeId::kJsonb ? lacks_member(JsonbView(document.value), name)
                                            : lacks_member(JsonTextView(document.value), name);
}

// Returns the overload of the function `name` for `argument_types`.
const ScalarFunction& get_overload(std::string_view name,
                                   const std::vector<TypeId>& argument_types) {
  return *std::ranges::find(get_function_overloads(name), argument_types,
                            &ScalarFunction::argument_types);
}

std::string prefix_with_json_type(TypeId document_type, std::string_view name) {
  return fmt::format("{}_{}", get_type_info(document_type).name, name);
}

}  // namespace

// As in PostgreSQL, a field is tested if the base record is NULL or the document has its member,
// and only such a test needs EXECUTE on its functions.
class ExpressionBuilder::PopulatedRecordChecker {
 public:
  PopulatedRecordChecker(ExpressionBuilder& builder, const Expression& call,
                         bool allows_session_calls)
      : builder_(builder),
        call_(call),
        document_type_(call.children[1]->type.id),
        is_in_query_(allows_session_calls) {
    const auto functions = builder.context_.session_functions;
    const auto function = std::ranges::find(functions, kDenialFinderName, &SessionFunction::name);
    if (allows_session_calls && builder.context_.relation_uses != nullptr &&
        function != functions.end())
      denial_finder_ = &*function;
  }

  // The result is let(denials, let(base, let(document, record))). For a set, the innermost let is
  // a kMapArray over the elements of the document.
  ExpressionPtr build_checked_call() {
    const DataType type = call_.type;
    const bool returns_set = call_.function->returns_set;
    const ExpressionPtr& base = call_.children[0];
    ExpressionPtr documents = call_.children[1];
    if (returns_set) {
      documents = make_call(get_json_overload("array_elements", {document_type_}), {documents},
                            get_array_type(document_type_));
    }
    const ExpressionPtr record =
        make_call(get_json_overload("populate_record", {TypeId::kAnyElement, document_type_}),
                  {make_let_value(base->type, 1), make_let_value(document_type_)},
                  returns_set ? DataType(get_element_type(type.id)) : type);
    ExpressionPtr result =
        builder_.build_let(returns_set ? ExpressionKind::kMapArray : ExpressionKind::kLet, type,
                           documents, check_set_fields(record, kLevelLetCount));
    result = builder_.build_let(ExpressionKind::kLet, type, base, result);
    if (!function_oids_.empty())
      result = builder_.build_let(ExpressionKind::kLet, type, build_denials(), result);
    return builder_.check_domain(result, type.domain);
  }

 private:
  // Each level of records has a let for the base, the document and the result.
  static constexpr uint32_t kLevelLetCount = 3;

  [[nodiscard]] const ScalarFunction& get_json_overload(
      std::string_view name, const std::vector<TypeId>& argument_types) const {
    return get_overload(prefix_with_json_type(document_type_, name), argument_types);
  }

  // The two innermost lets around `record` have its document and its base. `denial_depth` is the
  // index of the let of the denials for the fields of `record`.
  ExpressionPtr check_set_fields(const ExpressionPtr& record, uint32_t denial_depth) {
    const DataType type = record->type;
    return builder_.transform_record(record, [&](ExpressionList fields) {
      const ExpressionPtr has_base = negate_if(
          /*is_negated=*/true,
          make_expression(ExpressionKind::kIsNull, TypeId::kBool, {make_let_value(type, 2)}));
      for (size_t index = 0; index < fields.size(); ++index) {
        const RecordField definition = get_record_fields(type.id)[index];
        if (!has_domain_constraints(definition.type.get_declared_type()) ||
            (!is_in_query_ && denial_depth == kLevelLetCount &&
             keeps_base_field(call_, definition.name)))
          continue;
        ExpressionPtr& field = fields[index];
        const ExpressionPtr lacks_field = make_expression(ExpressionKind::kIsNull, TypeId::kBool,
                                                          {build_member(definition.name, 1)});
        const ExpressionPtr checked =
            is_record_type(field->type.id)
                ? check_record_field(type, index, denial_depth)
                : defer_authorization(denial_depth, [&] { return builder_.check_input(field); });
        field = make_expression(ExpressionKind::kCase, field->type,
                                {make_conjunction({has_base, lacks_field}), field, checked});
      }
      return builder_.build_internal_call(kMakeRecord, type, std::move(fields));
    });
  }

  // An object sets a part of the composite field `index`, and any other member replaces it.
  ExpressionPtr check_record_field(DataType record_type, size_t index, uint32_t denial_depth) {
    const auto [name, type] = get_record_fields(record_type.id)[index];
    // Here it is the field of the base. Within the two new lets, it is that of the result.
    const ExpressionPtr field = builder_.build_field(make_let_value(record_type, 2), index);
    const ExpressionPtr is_object = builder_.build_operator(
        "=", {make_call(get_json_overload("typeof", {document_type_}), {build_member(name, 1)}),
              make_constant(Value::from_string("object"), TypeId::kText)});
    const ExpressionPtr base =
        make_expression(ExpressionKind::kCase, type, {is_object, field, make_constant({}, type)});
    const ExpressionPtr checked = builder_.build_let(
        ExpressionKind::kLet, type, base,
        builder_.build_let(ExpressionKind::kLet, type, build_member(name, 2),
                           check_set_fields(field, denial_depth + kLevelLetCount)));
    return defer_authorization(denial_depth,
                               [&] { return builder_.check_domain(checked, type.domain); });
  }

  [[nodiscard]] ExpressionPtr build_member(std::string_view name, uint32_t document_depth) const {
    return make_call(get_overload("->", {document_type_, TypeId::kText}),
                     {make_let_value(document_type_, document_depth),
                      make_constant(Value::from_string(name), TypeId::kText)});
  }

  // Returns the result of `bind_check`, which now tests EXECUTE when it runs.
  ExpressionPtr defer_authorization(uint32_t denial_depth,
                                    absl::FunctionRef<ExpressionPtr()> bind_check) {
    if (denial_finder_ == nullptr) return bind_check();
    std::vector<RelationUse>& uses = *builder_.context_.relation_uses;
    const size_t first_use_index = uses.size();
    // Only the first binding of a domain's tests records all of their calls.
    auto domain_tests = std::exchange(builder_.domain_tests_, {});
    const ExpressionPtr check = bind_check();
    builder_.domain_tests_ = std::move(domain_tests);
    ExpressionList branches;
    for (RelationUse& use : std::span(uses).subspan(first_use_index)) {
      if (use.function_oid == 0) continue;
      use.is_unread = true;
      const int64_t index =
          std::ranges::find(function_oids_, use.function_oid) - function_oids_.begin();
      if (std::cmp_equal(index, function_oids_.size())) function_oids_.push_back(use.function_oid);
      const ExpressionPtr denial = builder_.build_internal_call(
          kGetArrayElement, TypeId::kText,
          {make_let_value(TypeId::kTextArray, denial_depth),
           make_constant(Value::from_integer(index + 1), TypeId::kInt4)});
      branches.push_back(builder_.build_internal_call(kRejectFunctionCall, check->type, {denial}));
    }
    if (branches.empty()) return check;
    branches.push_back(check);
    return make_expression(ExpressionKind::kCoalesce, check->type, std::move(branches));
  }

  // Returns an array with the result of kDenialFinderName for each of `function_oids_`.
  ExpressionPtr build_denials() {
    ExpressionList denials;
    for (const uint32_t oid : function_oids_) {
      denials.push_back(make_session_call(*denial_finder_,
                                          {make_constant(Value::from_integer(oid), TypeId::kOid)}));
    }
    return builder_.build_internal_call(kMakeArray, TypeId::kTextArray, std::move(denials));
  }

  ExpressionBuilder& builder_;
  const Expression& call_;
  const TypeId document_type_;
  // A grouping set of a query can replace any base record by NULL.
  const bool is_in_query_;
  // If it is null, the statement needs EXECUTE for all bound checks.
  const SessionFunction* denial_finder_ = nullptr;
  std::vector<uint32_t> function_oids_;
};

ExpressionPtr ExpressionBuilder::check_parsed_result(ExpressionPtr call,
                                                     bool allows_session_calls) {
  if (call->kind != ExpressionKind::kCall || call->children.size() != 2 ||
      call->free_let_depth > 0 || !is_record_type(call->children[0]->type.id) ||
      !has_domain_constraints(call->type.id))
    return check_input(std::move(call));
  return PopulatedRecordChecker(*this, *call, allows_session_calls).build_checked_call();
}

}  // namespace tessera
