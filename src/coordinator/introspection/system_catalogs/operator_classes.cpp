#include "coordinator/introspection/system_catalogs/operator_classes.h"

#include "sql/binder/inverted_key_types.h"

namespace tessera {
namespace {

using enum TypeId;

// Built-in objects have OIDs below 16384, and those of functions end before this one.
constexpr uint32_t kFirstClassOid = 15000;

struct ClassObject {
  std::string name;
  TypeId type = kNone;
  bool is_default = true;
  uint32_t method_oid = kBtreeMethodOid;
};

const std::vector<ClassObject>& get_operator_classes() {
  static const std::vector<ClassObject> kClasses = [] {
    std::vector<ClassObject> classes = {{"array_ops", kAnyArray}, {"enum_ops", kAnyEnum}};
    for (const TypeInfo& type : get_all_types()) {
      if (!is_column_type(type.id) || !is_comparable_type(type.id) || is_array_type(type.id))
        continue;
      const bool is_varchar = type.id == kVarchar;
      classes.push_back(
          {fmt::format("{}_ops", type.name), is_varchar ? kText : type.id, !is_varchar});
      if (is_varchar || type.id == kText || type.id == kBpchar || type.id == kCitext)
        classes.push_back({fmt::format("{}_pattern_ops", type.name), classes.back().type, false});
    }
    for (const auto& [name, type, is_default, is_gist] : get_inverted_classes())
      classes.push_back({name, type, is_default, is_gist ? kGistMethodOid : kGinMethodOid});
    return classes;
  }();
  return kClasses;
}

}  // namespace

uint32_t get_operator_class_oid(const IndexDescriptor& index, const IndexKey& key, TypeId type) {
  const TypeId class_type = is_array_type(type)  ? kAnyArray
                            : is_enum_type(type) ? kAnyEnum
                            : type == kVarchar   ? kText
                                                 : type;
  const std::vector<ClassObject>& classes = get_operator_classes();
  const uint32_t method_oid = index.is_gist && index.is_inverted ? kGistMethodOid
                              : index.is_inverted                ? kGinMethodOid
                                                                 : kBtreeMethodOid;
  const auto match = std::ranges::find_if(classes, [&](const ClassObject& candidate) {
    if (candidate.method_oid != method_oid) return false;
    return key.operator_class.empty() ? candidate.is_default && candidate.type == class_type
                                      : candidate.name == key.operator_class;
  });
  return match == classes.end() ? 0 : kFirstClassOid + (match - classes.begin());
}

void write_operator_classes(const CatalogReader& /*catalog*/, SystemRows& rows) {
  uint32_t oid = kFirstClassOid;
  for (const auto& [name, type, is_default, method_oid] : get_operator_classes()) {
    rows.add_row({{"oid", oid++},
                  {"opcmethod", method_oid},
                  {"opcname", name},
                  {"opcintype", get_type_oid(type)},
                  {"opcdefault", is_default}});
  }
}

}  // namespace tessera
