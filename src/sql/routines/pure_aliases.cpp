#include "sql/routines/pure_aliases.h"

#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"
#include "sql/routines/pure_program.h"
#include "types/array.h"
#include "types/oid_alias.h"

namespace tessera::procedural {
namespace {

TypeId bind_type_name(const BindingContext& context, std::string_view name) {
  const ast::TypeName type_name = parse_type_name(name);
  try {
    return bind_type(type_name, context).get_declared_type();
  } catch (const SqlError& error) {
    throw make_impurity_error(fmt::format("the regtype {}", name)).with_detail(error.message);
  }
}

TypeId get_linked_type(const BindingContext& context, uint32_t oid) {
  if (const std::optional<TypeId> builtin = find_type_by_oid(oid)) return *builtin;
  for (const auto& entry : context.tables) {
    if (entry->kind != RelationKind::kType) continue;
    const TypeId type = entry->get_defined_type();
    if (get_type_oid(type) == oid) return type;
    if (get_type_oid(type) + 1 == oid) return get_array_type(type);
  }
  throw make_impurity_error(fmt::format("the regtype {}", oid));
}

Value resolve_type_alias(const BindingContext& context, const Value& alias) {
  if (alias.is_null()) return alias;
  const uint32_t oid = get_alias_oid(alias);
  const std::string_view name = get_alias_name(alias);
  // It has both parts, or is "-".
  if ((oid == 0) == name.empty()) return alias;
  const TypeId type = oid == 0 ? bind_type_name(context, name) : get_linked_type(context, oid);
  return make_oid_alias(get_type_oid(type), format_type_name(type));
}

}  // namespace

std::span<const SessionFunctionDefinition> get_alias_resolvers() {
  static const auto kResolvers = [] {
    std::vector<SessionFunctionDefinition> resolvers;
    for (const TypeInfo& type : get_all_types()) {
      if (!is_oid_alias_type(type.id)) continue;
      for (const TypeId id : {type.id, type.array_type}) {
        SessionFunctionDefinition& resolver = resolvers.emplace_back();
        resolver.name = kAliasResolverName;
        resolver.argument_types = {id};
        resolver.result_type = id;
        resolver.volatility = Volatility::kStable;
      }
    }
    return resolvers;
  }();
  return kResolvers;
}

Value resolve_pure_alias(const BindingContext& context, TypeId type, const Value& value) {
  if (type == TypeId::kRegtype) return resolve_type_alias(context, value);
  if (type != get_array_type(TypeId::kRegtype))
    throw make_impurity_error(fmt::format("type {}", format_type_name(type)));
  if (value.is_null()) return value;
  return transform_array(
      value, [&](const Value& element) { return resolve_type_alias(context, element); });
}

}  // namespace tessera::procedural
