// Conversions to domains and composite types.

#include "sql/binder/collation.h"
#include "sql/binder/domains.h"
#include "sql/binder/polymorphic_domains.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/stored_expressions.h"
#include "sql/functions/internal_functions.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

ExpressionPtr make_text(std::string_view text) {
  return make_constant(Value::from_string(text), TypeId::kText);
}

// Replaces the column VALUE with the value of a kLet around `node`, with `depth` others between.
ExpressionPtr replace_value_column(const ExpressionPtr& node, uint32_t depth) {
  if (!node->contains_kind(ExpressionKind::kColumn)) return node;
  if (node->kind == ExpressionKind::kColumn) return make_let_value(node->type, depth);
  auto copy = std::make_unique<Expression>(*node);
  for (size_t index = 0; index < node->children.size(); ++index) {
    copy->children[index] =
        replace_value_column(node->children[index], depth + (node->is_let_body(index) ? 1 : 0));
  }
  return make_expression(std::move(*copy));
}

// The whole row of a partition has no type name in stored text, and can have the columns of its
// ancestor `target` in another order. Returns `values`, the fields of `source`, in that of
// `target`.
ExpressionList match_row_fields(TypeId source, TypeId target, ExpressionList values) {
  if (!replaces_row_type(source) || !is_row_type(target)) return values;
  const std::span<const RecordField> source_fields = get_record_fields(source);
  ExpressionList matches;
  for (const RecordField& field : get_record_fields(target)) {
    const auto match = std::ranges::find(source_fields, field.name, &RecordField::name);
    if (match == source_fields.end()) return values;
    matches.push_back(values[match - source_fields.begin()]);
  }
  return matches.size() == values.size() ? matches : values;
}

}  // namespace

ExpressionPtr set_domain(ExpressionPtr value, TypeId domain) {
  if (value->type.domain == domain) return value;
  auto result = std::make_shared<Expression>(*value);
  result->type.domain = domain;
  if (domain != TypeId::kNone)
    result->type = inherit_collation(result->type, resolve_domain(domain));
  return result;
}

TypeId ExpressionBuilder::apply_polymorphic_domains(const FunctionSignature& signature,
                                                    const ResolvedFunction& function,
                                                    ExpressionList& arguments) {
  const auto has_domain = [](const ExpressionPtr& value) {
    return value->type.domain != TypeId::kNone;
  };
  if (std::ranges::none_of(arguments, has_domain)) return TypeId::kNone;
  const std::vector<TypeId>& parameters = signature.argument_types;
  PolymorphicDomains domains;
  for (size_t index = 0; index < parameters.size(); ++index)
    domains.add_argument(arguments[index]->type, parameters[index]);
  const TypeId domain = domains.apply_domain(function.result_type, signature.result_type).domain;
  for (size_t index = 0; domain != TypeId::kNone && index < parameters.size(); ++index) {
    const DataType type = domains.apply_domain(function.argument_types[index], parameters[index]);
    if (type.domain != TypeId::kNone && arguments[index]->type.id == TypeId::kUnknown)
      arguments[index] = coerce(arguments[index], type);
  }
  return domain;
}

ExpressionPtr ExpressionBuilder::coerce_to_defined_type(ExpressionPtr operand, DataType target,
                                                        CastContext context) {
  if (target.domain != TypeId::kNone) {
    // As in PostgreSQL, a value of the domain is not tested again.
    if (operand->type.domain == target.domain) return operand;
    // As in PostgreSQL, an untyped parameter gets the domain, whose input function applies the
    // modifier. A cast would truncate a string instead, and could not select an interval's unit.
    if (operand->kind == ExpressionKind::kParameter && operand->type.id == TypeId::kUnknown &&
        parameter_types_[operand->index].id == TypeId::kUnknown && target.typmod != kNoTypmod &&
        (context == CastContext::kExplicit || target.id == TypeId::kInterval ||
         target.id == get_array_type(TypeId::kInterval))) {
      untyped_leaves_.erase(operand);
      parameter_types_[operand->index] = resolve_domain(target.domain);
      return build_parameter(static_cast<int>(operand->index) + 1, /*position=*/0);
    }
    // The input function of an array gives each element the domain's modifier: it truncates no
    // string, and selects the unit of an interval.
    if (find_element_domain(target) != TypeId::kNone && operand->type.id == TypeId::kUnknown) {
      context = get_element_type(target.id) == TypeId::kInterval ? CastContext::kExplicit
                                                                 : CastContext::kAssignment;
    } else if (find_element_domain(target) != TypeId::kNone && !is_array_type(operand->type.id)) {
      operand = try_coerce(std::move(operand), target.id,
                           std::exchange(context, CastContext::kAssignment));
      if (operand == nullptr) return nullptr;
    }
    ExpressionPtr value = try_coerce(std::move(operand), target.get_base_type(), context);
    if (value == nullptr) return nullptr;
    value = check_domain(value, target.domain);
    // The collation of a domain replaces an implicit one.
    if (const Collation collation = resolve_domain(target.domain).collation;
        collation != Collation::kDefault && !has_bits(value->type.collation, Collation::kExplicit))
      value = set_collation(value, collation);
    return set_domain(std::move(value), target.domain);
  }
  if (is_composite_type(target.id) && is_record_type(operand->type.id) &&
      !is_composite_type(operand->type.id)) {
    return coerce_to_composite(operand, target.id, context);
  }
  const bool changes_type = operand->type.id != target.id;
  ExpressionPtr value = apply_conversion(std::move(operand), target, context);
  return value && changes_type ? check_fields(std::move(value)) : value;
}

ExpressionPtr ExpressionBuilder::coerce_to_composite(const ExpressionPtr& record, TypeId target,
                                                     CastContext context) {
  const auto make_error = [&](std::string detail) {
    return SqlError(SqlState::kCannotCoerce, "cannot cast type record to {}",
                    format_type_name(target))
        .with_detail(std::move(detail));
  };
  const auto convert_fields = [&](ExpressionList values) {
    values = match_row_fields(record->type.id, target, std::move(values));
    const std::span<const RecordField> fields = get_record_fields(target);
    if (values.size() != fields.size()) {
      throw make_error(
          fmt::format("Input has too {} columns.", values.size() < fields.size() ? "few" : "many"));
    }
    for (size_t index = 0; index < fields.size(); ++index) {
      const DataType source = values[index]->type;
      if (source.id == TypeId::kUnknown) revert_leaf_type(values[index]);
      values[index] = try_coerce(values[index], fields[index].type, context);
      if (values[index] != nullptr) continue;
      throw make_error(fmt::format(
          "Cannot cast type {} to {} in column {}.", format_type_name(source.get_declared_type()),
          format_type_name(fields[index].type.get_declared_type()), index + 1));
    }
    return build_internal_call(kMakeRecord, target, std::move(values));
  };
  const auto constructor = row_constructors_.find(record);
  return constructor != row_constructors_.end() ? convert_fields(constructor->second)
                                                : transform_record(record, convert_fields);
}

void ExpressionBuilder::revert_leaf_type(const ExpressionPtr& leaf) {
  if (leaf->kind == ExpressionKind::kParameter) {
    // In `VALUES (ROW($1), $1 || 'a')`, another expression relies on the type text.
    if (text_parameter_counts_[leaf->index] == 1) parameter_types_[leaf->index] = TypeId::kUnknown;
  } else if (const auto entry = untyped_leaves_.find(leaf); entry != untyped_leaves_.end()) {
    auto& types = literal_types_[entry->second];
    if (types.size() == 1 && types[0] == TypeId::kText) types.clear();
  }
}

ExpressionPtr ExpressionBuilder::transform_record(
    const ExpressionPtr& record, absl::FunctionRef<ExpressionPtr(ExpressionList)> build_result) {
  const ExpressionPtr value = make_let_value(record->type);
  const ExpressionPtr result = build_result(expand_record(value));
  const DataType type = result->type;
  const ExpressionPtr is_null = make_expression(ExpressionKind::kIsNull, TypeId::kBool, {value});
  return build_let(
      ExpressionKind::kLet, type, record,
      make_expression(ExpressionKind::kCase, type, {is_null, make_constant({}, type), result}));
}

ExpressionPtr ExpressionBuilder::build_let(ExpressionKind kind, DataType type, ExpressionPtr value,
                                           ExpressionPtr body) {
  // A violation is an error only if a row needs the value, as in UPDATE without matching rows.
  const ConditionalRegion region(*this);
  return fold_constants(make_expression(kind, type, {std::move(value), std::move(body)}));
}

ExpressionPtr ExpressionBuilder::check_fields(ExpressionPtr value) {
  const DataType type = value->type;
  if (!has_domain_constraints(type.id)) return value;
  if (is_array_type(type.id)) {
    return build_let(ExpressionKind::kMapArray, type, std::move(value),
                     check_fields(make_let_value(get_element_type(type.id))));
  }
  return transform_record(value, [&](ExpressionList fields) {
    for (ExpressionPtr& field : fields) field = check_input(std::move(field));
    return build_internal_call(kMakeRecord, type, std::move(fields));
  });
}

ExpressionPtr ExpressionBuilder::check_input(ExpressionPtr value) {
  const TypeId domain = value->type.domain;
  return check_domain(check_fields(std::move(value)), domain);
}

ExpressionPtr ExpressionBuilder::check_domain(ExpressionPtr value, TypeId domain) {
  if (!is_defined_type(domain)) return value;
  const DataType type = value->type;
  if (is_array_type(domain)) {
    const ExpressionPtr element = make_let_value(get_element_type(type.id));
    const ExpressionPtr body = check_domain(element, get_element_type(domain));
    return body == element ? value : build_let(ExpressionKind::kMapArray, type, value, body);
  }
  if (const TypeId element_domain = find_element_domain(resolve_domain(domain));
      element_domain != TypeId::kNone)
    value = check_domain(std::move(value), get_array_type(element_domain));
  // The test of a constant can run during planning, and then leaves no trace in the plan.
  const bool has_column = value->contains_kind(ExpressionKind::kColumn);
  const std::pair key(domain, has_column);
  std::vector<RelationUse>* const uses = context_.relation_uses;
  const size_t first_use_index = uses != nullptr ? uses->size() : 0;
  if (!domain_tests_.contains(key))
    domain_tests_.emplace(key, bind_domain_tests(get_domain_definition(domain)));
  const ExpressionPtr tests = domain_tests_[key];
  if (!tests) return value;
  record_domain_calls(context_, domain);
  if (uses != nullptr && has_column && tracks_domain_calls_) {
    const Expression& first_rejection = *tests->children[1];
    for (RelationUse& use : std::span(*uses).subspan(first_use_index))
      use.call_leaf = first_rejection.children.back();
  }
  return build_let(ExpressionKind::kLet, type, value, tests);
}

ExpressionPtr ExpressionBuilder::bind_domain_tests(const DomainDefinition& domain) {
  const ExpressionPtr value = make_let_value(domain.base_type);
  ExpressionList branches;
  const auto add_test = [&](ExpressionKind test, ExpressionPtr operand, std::string_view name) {
    branches.push_back(make_expression(test, TypeId::kBool, {std::move(operand)}));
    branches.push_back(build_internal_call(
        kRejectDomainValue, value->type,
        {value, make_text(domain.schema), make_text(domain.name), make_text(name)}));
  };
  // Base domains are first.
  std::vector<const DomainDefinition*> domains{&domain};
  while (is_domain_type(domains.front()->base_type.domain))
    domains.insert(domains.begin(), &get_domain_definition(domains.front()->base_type.domain));
  if (std::ranges::any_of(domains, &DomainDefinition::is_not_null))
    add_test(ExpressionKind::kIsNull, value, "");
  for (const DomainDefinition* owner : domains) {
    if (owner->checks.empty()) continue;
    const RelationDescriptor domain_table = make_domain_table(*owner);
    for (const DomainCheck& check : owner->checks) {
      const RelationDescriptor table = copy_binding_inputs(domain_table, check.expression);
      StatementState state(context_);
      state.stored_table = &table;
      const ExpressionPtr condition =
          bind_check(state, table, parse_stored_expression(table, check.expression));
      add_test(ExpressionKind::kIsFalse, replace_value_column(condition, 0), check.name);
    }
  }
  if (branches.empty()) return nullptr;
  branches.push_back(value);
  return make_expression(ExpressionKind::kCase, value->type, std::move(branches));
}

}  // namespace tessera
