#include "sql/binder/inverted_key_types.h"

#include <algorithm>
#include <vector>

#include "common/sql_error.h"
#include "sql/parser/extension_list.h"

namespace tessera {
namespace {

bool accepts_type(const InvertedClass& candidate, TypeId type) {
  const auto is_text = [](TypeId id) {
    return id == TypeId::kText || id == TypeId::kVarchar || id == TypeId::kCitext;
  };
  return candidate.type == type || (is_text(candidate.type) && is_text(type)) ||
         (candidate.type == TypeId::kAnyArray && is_array_type(type)) ||
         (candidate.type == TypeId::kAnyEnum && is_enum_type(type));
}

}  // namespace

std::span<const InvertedClass> get_inverted_classes() {
  static const std::vector<InvertedClass> kClasses = [] {
    std::vector<InvertedClass> classes = {{"array_ops", TypeId::kAnyArray},
                                          {"enum_ops", TypeId::kAnyEnum},
                                          {"gin_trgm_ops", TypeId::kText, false},
                                          {"jsonb_ops", TypeId::kJsonb},
                                          {"jsonb_path_ops", TypeId::kJsonb, false},
                                          {"tsvector_ops", TypeId::kTsVector},
                                          {"tsvector_ops", TypeId::kTsVector, true, true},
                                          {"gist_enum_ops", TypeId::kAnyEnum, true, true},
                                          {"gist_trgm_ops", TypeId::kText, false, true}};
    for (const TypeInfo& type : get_all_types()) {
      const std::string name = fmt::format("{}_ops", type.name);
      if (find_operator_class_extension(name) == nullptr) continue;
      classes.push_back({name, type.id});
      classes.push_back({"gist_" + name, type.id, true, /*is_gist=*/true});
    }
    return classes;
  }();
  return kClasses;
}

std::string_view get_inverted_class_name(TypeId type, bool is_gist, std::string_view name) {
  for (const InvertedClass& candidate : get_inverted_classes()) {
    if (name.empty() && candidate.is_default && candidate.is_gist == is_gist &&
        accepts_type(candidate, type))
      name = candidate.name;
  }
  return name;
}

void resolve_inverted_class(TypeId type, bool is_gist, std::string& name) {
  const std::span<const InvertedClass> classes = get_inverted_classes();
  const std::string_view class_name = get_inverted_class_name(type, is_gist, name);
  const auto found = std::ranges::find_if(classes, [&](const InvertedClass& candidate) {
    return candidate.name == class_name && candidate.is_gist == is_gist;
  });
  if (found == classes.end() && is_gist) {
    throw SqlError(SqlState::kFeatureNotSupported, "a gist index with {} is not supported",
                   name.empty() ? "data type " + format_type_name(type) : "operator class " + name);
  }
  if (found == classes.end()) {
    throw name.empty()
        ? SqlError(SqlState::kUndefinedObject,
                   R"(data type {} has no default operator class for access method "gin")",
                   format_type_name(type))
        : SqlError(SqlState::kUndefinedObject,
                   R"(operator class "{}" does not exist for access method "gin")", name);
  }
  if (!accepts_type(*found, type)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(operator class "{}" does not accept data type {})", name,
                   format_type_name(type));
  }
  if (is_array_type(type)) require_comparable_type(get_element_type(type));
  if (found->is_default) name.clear();
}

}  // namespace tessera
