#include "coordinator/introspection/system_catalogs/function_list.h"

#include <absl/strings/ascii.h>

#include "coordinator/routines/session_functions.h"
#include "sql/functions/registry.h"
#include "types/io_types.h"

namespace tessera {
namespace {

// pg_dump takes an OID from 16384 on for a user's object.
constexpr uint32_t kFirstFunctionOid = 7000;

// An input function takes the data, and for some types also a type OID and a type modifier.
size_t count_input_arguments(TypeId type) {
  using enum TypeId;
  constexpr TypeId kTypesWithModifier[] = {kAnyArray, kRecord, kBpchar,    kVarchar,     kNumeric,
                                           kTime,     kTimetz, kTimestamp, kTimestamptz, kInterval};
  return std::ranges::count(kTypesWithModifier, type) > 0 ? 3 : type == kAnyEnum ? 2 : 1;
}

class FunctionList {
 public:
  FunctionList() {
    for (const ScalarFunction& function : get_all_functions()) {
      const bool is_operator = !absl::ascii_isalpha(function.name[0]) && function.name[0] != '_';
      if (is_operator || function.name.find(' ') != std::string::npos) continue;
      add_function({0, function, false, function.is_strict, function.volatility});
    }
    for (const AggregateFunction& function : get_all_aggregates()) {
      add_function({0, function, true, false});
    }
    for (const SessionFunctionDefinition& function : get_session_functions()) {
      if (function.takes_sequence_oid) continue;
      add_function({0, function, false, function.is_strict, function.volatility});
    }
    for (const TypeInfo& type : get_all_types()) add_io_functions(type);
    add_io_functions({.id = TypeId::kAnyEnum, .category = TypeCategory::kEnum});
    add_io_functions({.id = TypeId::kAny, .category = TypeCategory::kDomain});
  }

  ObjectMap<FunctionObject> functions;
  absl::flat_hash_map<std::string_view, std::vector<const FunctionObject*>> overloads;

 private:
  void add_function(FunctionObject function) {
    const uint32_t oid = function.oid = kFirstFunctionOid + functions.size();
    const FunctionObject& stored = functions[oid] = std::move(function);
    overloads[stored.signature.name].push_back(&stored);
  }

  void add_io_functions(const TypeInfo& type) {
    for (const std::string_view suffix : {"in", "out", "recv", "send"}) {
      std::string name = get_io_function_name(type, suffix);
      if (overloads.contains(name)) continue;
      const TypeId value_type = name.starts_with("array_") ? TypeId::kAnyArray : type.id;
      FunctionSignature signature{.name = std::move(name)};
      if (suffix == "out" || suffix == "send") {
        signature.argument_types = {value_type};
        signature.result_type = suffix == "out" ? kCstringType : TypeId::kBytea;
      } else {
        signature.argument_types = {suffix == "in" ? kCstringType : kInternalType, TypeId::kOid,
                                    TypeId::kInt4};
        signature.argument_types.resize(count_input_arguments(value_type));
        signature.result_type = value_type;
      }
      add_function({.signature = std::move(signature)});
    }
  }
};

const FunctionList& get_function_list() {
  static const FunctionList kList;
  return kList;
}

}  // namespace

const ObjectMap<FunctionObject>& get_function_objects() { return get_function_list().functions; }

std::span<const FunctionObject* const> find_function_objects(std::string_view name) {
  const auto& overloads = get_function_list().overloads;
  const auto entry = overloads.find(name);
  if (entry == overloads.end()) return {};
  return entry->second;
}

std::string get_io_function_name(const TypeInfo& type, std::string_view suffix) {
  using enum TypeId;
  using Category = TypeCategory;
  if (type.category == Category::kEnum) return fmt::format("enum_{}", suffix);
  if (type.category == Category::kRange) return fmt::format("range_{}", suffix);
  if (type.category == Category::kComposite) return fmt::format("record_{}", suffix);
  if (type.category == Category::kDomain) return fmt::format("domain_{}", suffix);
  if (type.element_type != kNone && !is_vector_type(type.id))
    return fmt::format("array_{}", suffix);
  const bool has_separator =
      type.category == Category::kDatetime || type.category == Category::kTimespan ||
      type.category == Category::kNetwork || type.category == Category::kPseudo ||
      type.id == kNumeric || type.id == kUuid || type.id == kJson || type.id == kJsonb ||
      type.id == kPgNodeTree || type.id == kPgLsn;
  return fmt::format("{}{}{}", type.name, has_separator ? "_" : "", suffix);
}

}  // namespace tessera
