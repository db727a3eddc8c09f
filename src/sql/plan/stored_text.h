#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "catalog/entry_types.h"

// The SQL text in descriptors has a placeholder with an id, such as {column 2}, wherever its
// statement had a name that DDL can change. For the FROM items of views, see ViewSource.
namespace tessera {

struct Placeholder {
  enum class Kind : uint8_t {
    // `id` is an index in the columns of the descriptor.
    kColumn,
    // The descriptor's own name.
    kTable,
    // `id` is the OID of a named type. `argument` is a value of it or an array, with the
    // EnumLabel::position of each label.
    kType,
    kLabel,
    kLabelArray,
    // `id` is the OID of a named type, and `argument` is "[]" or empty. Until DDL has resolved it,
    // `id`
    // is 0 and `argument` is the name of any type.
    kRegtype,
    // `id` is the OID of a schema or a role, which can have been dropped. Until DDL has resolved
    // it,
    // it is 0 and `argument` is the name.
    kRegnamespace,
    kRegrole,
    // `id` is the OID of a function among the references.
    kFunction,
    // `id` is the OID of a relation. Until DDL has resolved it, it is 0 and `argument` is its name.
    kSequence,
    kRegclass,
  };
  Kind kind = Kind::kColumn;
  uint32_t id = 0;
  std::string argument{};
  // A dot follows it in the text that it was read from.
  bool is_qualifier = false;

  [[nodiscard]] bool is_relation() const { return kind >= Kind::kSequence; }
  [[nodiscard]] bool has_oid() const { return kind >= Kind::kType; }
};

std::string format_placeholder(const Placeholder& placeholder);
// The functions that read `text` throw XX001 if a placeholder is malformed or has an unknown id.
std::string replace_placeholders(std::string_view text,
                                 absl::FunctionRef<std::string(const Placeholder&)> replace);
std::vector<Placeholder> list_placeholders(std::string_view text);

// Returns `text`, which is stored in `owner`, as SQL with the current names. A sequence or a
// regclass, regnamespace or regrole constant keeps its OID.
std::string expand_stored_text(const RelationDescriptor& owner, std::string_view text);
// The same, but such a constant gets the result of `format_object`, unless that is empty.
std::string expand_stored_text(const RelationDescriptor& owner, std::string_view text,
                               absl::FunctionRef<std::string(uint32_t oid)> format_object);
// Like expand_stored_text, for SQL that is bound beside other functions than those of `text`. A
// stored function has its format_exact_function_name, so no overload can take the call. With
// `has_oid_literals`, each OID is a string, which becomes a placeholder if it is stored again.
std::string expand_with_exact_calls(const RelationDescriptor& owner, std::string_view text,
                                    bool has_oid_literals = false);
// Returns the second name of a stored function in its schema, which no overload has.
std::string format_exact_function_name(uint32_t oid);
// A field that had a base type in release 0.5 can now have a domain, for which `owner` can call
// another overload of the function `oid`. Returns an empty string unless it has such an overload.
// The result is the function's name with format_exact_function_name in place of its schema, which
// `format_object` can return.
std::string format_pinned_function_name(const RelationDescriptor& owner, uint32_t oid);
// Whether a call of `name` can mean `routine`.
inline bool has_function_name(const RelationDescriptor& routine, std::string_view name) {
  return routine.name == name || format_exact_function_name(routine.oid) == name;
}
// Whether a call with `qualifier` can mean `routine`.
inline bool has_function_qualifier(const RelationDescriptor& routine, std::string_view qualifier) {
  return routine.schema == qualifier || format_exact_function_name(routine.oid) == qualifier;
}

bool mentions_column(std::string_view text, uint32_t column_index);
// Whether the stored expression `text` uses its table's row as one value.
bool mentions_whole_row(std::string_view text);
bool mentions_function(std::string_view text);
bool mentions_object(std::string_view text, uint32_t oid);
// The same for a text of `owner`, but also through the RoutineLinks of its functions.
bool reaches_object(const RelationDescriptor& owner, std::string_view text, uint32_t oid);
bool index_mentions_object(const IndexDescriptor& index, uint32_t oid);

// Returns all of `owner` that binding its stored expression `text` can read. It lacks the functions
// of other expressions, which can be better matches for a call.
RelationDescriptor copy_binding_inputs(const RelationDescriptor& owner, std::string_view text);

// Keeps the named type of `type`, if it has one, available to the stored text of `owner`.
void add_named_type_reference(DataType used_type, RelationDescriptor& owner);
// Adds or replaces the copy of `function` in `owner`. A bound body gets only the name, because
// bodies can call each other. A copy keeps its RoutineLinks, on which index entries depend.
void add_function_reference(const RelationDescriptor& function, RelationDescriptor& owner);
ObjectReference make_relation_reference(const RelationDescriptor& relation);
// An entry needs no reference to itself or to its own indexes.
void add_relation_reference(const ObjectReference& reference, RelationDescriptor& owner);
void remove_unused_references(RelationDescriptor& owner);

}  // namespace tessera
