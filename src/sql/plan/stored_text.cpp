#include "sql/plan/stored_text.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "catalog/routines.h"
#include "common/sql_error.h"
#include "sql/functions/quoting.h"
#include "sql/functions/registry.h"
#include "types/record_type_scope.h"
#include "types/type_dependencies.h"
#include "types/value_io.h"

namespace tessera {
namespace {

using Kind = Placeholder::Kind;

// By Placeholder::Kind. They are stored.
constexpr std::string_view kKindNames[] = {"column",   "table",    "enum",         "label",
                                           "labels",   "regtype",  "regnamespace", "regrole",
                                           "function", "sequence", "regclass"};

SqlError make_placeholder_error(std::string_view text) {
  return {SqlState::kDataCorrupted, "stored expression has the invalid placeholder {}", text};
}

// `text` is {kind id} or {kind id argument}, with the argument in base64.
Placeholder parse_placeholder(std::string_view text) {
  std::vector<std::string> fields =
      absl::StrSplit(std::string(text.substr(1, text.size() - 2)), ' ');
  fields.resize(3);
  const auto* name = std::ranges::find(kKindNames, fields[0]);
  Placeholder placeholder{.kind = static_cast<Kind>(name - kKindNames)};
  if (name == std::end(kKindNames) || !absl::SimpleAtoi(fields[1], &placeholder.id) ||
      !absl::Base64Unescape(fields[2], &placeholder.argument)) {
    throw make_placeholder_error(text);
  }
  return placeholder;
}

std::string quote_string(const std::string& text) {
  return '\'' + absl::StrReplaceAll(text, {{"'", "''"}}) + '\'';
}

std::string quote_qualified_name(std::string_view schema, std::string_view name) {
  return quote_identifier(schema) + '.' + quote_identifier(name);
}

TypeId resolve_named_type(const RelationDescriptor& owner, const Placeholder& placeholder) {
  for (const TypeId type : list_used_types(owner)) {
    if (get_type_oid(type) == placeholder.id) return type;
  }
  throw make_placeholder_error(format_placeholder(placeholder));
}

std::string expand_type_name(const RelationDescriptor& owner, const Placeholder& placeholder) {
  const TypeIdentity& definition = get_type_identity(resolve_named_type(owner, placeholder));
  return quote_qualified_name(definition.schema, definition.name);
}

std::string expand_labels(const RelationDescriptor& owner, const Placeholder& placeholder) {
  TypeId type = resolve_named_type(owner, placeholder);
  if (placeholder.kind == Kind::kLabelArray) type = get_array_type(type);
  const Value value =
      parse_text_value(placeholder.argument, replace_enums_with_positions(type), {});
  return quote_string(format_value(value, type));
}

// The schema is omitted only if `visible_name` does so, and no built-in function has the name.
std::string format_pinned_qualifier(uint32_t oid) {
  return quote_identifier(format_exact_function_name(oid)) + '.';
}

std::string expand_function_name(const RelationDescriptor& owner, const Placeholder& placeholder,
                                 std::string visible_name) {
  const auto reference = std::ranges::find(owner.references, placeholder.id, &ObjectReference::oid);
  if (reference == owner.references.end())
    throw make_placeholder_error(format_placeholder(placeholder));
  if (visible_name.starts_with(format_pinned_qualifier(placeholder.id))) return visible_name;
  // A recursive routine is not its own dependent, so its copy can have an earlier name.
  const RelationDescriptor function =
      placeholder.id == owner.oid ? owner : decode_relation_descriptor(reference->encoded_routine);
  if (visible_name == quote_identifier(function.name) &&
      get_function_overloads(function.name).empty())
    return visible_name;
  const bool is_exact = visible_name == format_exact_function_name(placeholder.id);
  return quote_qualified_name(function.schema, is_exact ? visible_name : function.name);
}

std::string expand_placeholder(const RelationDescriptor& owner, const Placeholder& placeholder,
                               absl::FunctionRef<std::string(uint32_t)> format_object) {
  switch (placeholder.kind) {
    case Kind::kColumn:
      if (placeholder.id >= owner.columns.size()) break;
      return quote_identifier(owner.columns[placeholder.id].name);
    case Kind::kTable:
      // A column takes precedence over the table, and a row constructor would expand a plain `.*`.
      if (!placeholder.is_qualifier && owner.find_column(owner.name))
        return fmt::format("COALESCE({}.*)", quote_identifier(owner.name));
      return quote_identifier(owner.name);
    case Kind::kType:
      return expand_type_name(owner, placeholder);
    case Kind::kRegtype:
      return fmt::format(
          "CAST({} AS regtype)",
          quote_string((placeholder.id == 0 ? "" : expand_type_name(owner, placeholder)) +
                       placeholder.argument));
    case Kind::kLabel:
    case Kind::kLabelArray:
      return expand_labels(owner, placeholder);
    case Kind::kFunction:
      return expand_function_name(owner, placeholder, format_object(placeholder.id));
    case Kind::kSequence: {
      if (placeholder.id == 0) return quote_string(placeholder.argument);
      const std::string name = format_object(placeholder.id);
      return quote_string(name.empty() ? std::to_string(placeholder.id) : name);
    }
    case Kind::kRegnamespace:
    case Kind::kRegrole: {
      // Unlike a cast from oid, a numeric string becomes a placeholder when it is stored again.
      const std::string name =
          placeholder.id == 0 ? placeholder.argument : format_object(placeholder.id);
      return fmt::format("CAST({} AS {})",
                         quote_string(name.empty() ? std::to_string(placeholder.id) : name),
                         kKindNames[static_cast<size_t>(placeholder.kind)]);
    }
    case Kind::kRegclass: {
      const std::string name =
          placeholder.id == 0 ? placeholder.argument : format_object(placeholder.id);
      return fmt::format(
          "CAST({} AS regclass)",
          name.empty() ? fmt::format("CAST({} AS oid)", placeholder.id) : quote_string(name));
    }
  }
  throw make_placeholder_error(format_placeholder(placeholder));
}

}  // namespace

std::string format_placeholder(const Placeholder& placeholder) {
  return fmt::format("{{{} {}{}{}}}", kKindNames[static_cast<size_t>(placeholder.kind)],
                     placeholder.id, placeholder.argument.empty() ? "" : " ",
                     absl::Base64Escape(placeholder.argument));
}

std::string replace_placeholders(std::string_view text,
                                 absl::FunctionRef<std::string(const Placeholder&)> replace) {
  std::string result;
  // SQL has braces only within quotes. A doubled quote ends one quoted part and starts the next.
  for (size_t start = 0; (start = text.find_first_of("'\"{")) != std::string_view::npos;) {
    const bool is_placeholder = text[start] == '{';
    const size_t last = text.find(is_placeholder ? '}' : text[start], start + 1);
    if (last == std::string_view::npos) throw make_placeholder_error(text.substr(start));
    result += text.substr(0, is_placeholder ? start : last + 1);
    if (is_placeholder) {
      Placeholder placeholder = parse_placeholder(text.substr(start, last + 1 - start));
      placeholder.is_qualifier = text.substr(last + 1).starts_with('.');
      result += replace(placeholder);
    }
    text.remove_prefix(last + 1);
  }
  return result.append(text);
}

std::vector<Placeholder> list_placeholders(std::string_view text) {
  std::vector<Placeholder> placeholders;
  replace_placeholders(text, [&](const Placeholder& placeholder) {
    placeholders.push_back(placeholder);
    return std::string();
  });
  return placeholders;
}

std::string expand_stored_text(const RelationDescriptor& owner, std::string_view text) {
  return expand_stored_text(owner, text, [](uint32_t /*oid*/) { return std::string(); });
}

std::string expand_stored_text(const RelationDescriptor& owner, std::string_view text,
                               absl::FunctionRef<std::string(uint32_t oid)> format_object) {
  return replace_placeholders(text, [&](const Placeholder& placeholder) {
    return expand_placeholder(owner, placeholder, format_object);
  });
}

std::string expand_with_exact_calls(const RelationDescriptor& owner, std::string_view text,
                                    bool has_oid_literals) {
  return replace_placeholders(text, [&](const Placeholder& placeholder) {
    return expand_placeholder(owner, placeholder, [&](uint32_t oid) {
      if (placeholder.kind == Kind::kFunction) return format_exact_function_name(oid);
      return has_oid_literals ? std::to_string(oid) : std::string();
    });
  });
}

std::string format_exact_function_name(uint32_t oid) { return fmt::format("function {}", oid); }

std::string format_pinned_function_name(const RelationDescriptor& owner, uint32_t oid) {
  const auto reference = std::ranges::find(owner.references, oid, &ObjectReference::oid);
  if (reference == owner.references.end() || reference->encoded_routine.empty()) return "";
  const std::string name = decode_relation_descriptor(reference->encoded_routine).name;
  const auto has_domain = [](const ColumnDescriptor& parameter) {
    return is_domain_type(parameter.type.domain);
  };
  for (const ObjectReference& other : owner.references) {
    // The search avoids decoding the other functions.
    if (other.oid == oid || other.encoded_routine.find(name) == std::string::npos) continue;
    const RelationDescriptor overload = decode_relation_descriptor(other.encoded_routine);
    if (overload.name != name || std::ranges::none_of(overload.columns, has_domain)) continue;
    // format_expression also quotes every name.
    return format_pinned_qualifier(oid) + '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
  }
  return "";
}

bool mentions_column(std::string_view text, uint32_t column_index) {
  return std::ranges::any_of(list_placeholders(text), [&](const Placeholder& placeholder) {
    return placeholder.kind == Kind::kColumn && placeholder.id == column_index;
  });
}

bool mentions_whole_row(std::string_view text) {
  return std::ranges::count(list_placeholders(text), Placeholder::Kind::kTable,
                            &Placeholder::kind) > 0;
}

bool mentions_function(std::string_view text) {
  return std::ranges::count(list_placeholders(text), Kind::kFunction, &Placeholder::kind) > 0;
}

bool mentions_object(std::string_view text, uint32_t oid) {
  return std::ranges::any_of(list_placeholders(text), [&](const Placeholder& placeholder) {
    return placeholder.has_oid() && placeholder.id == oid;
  });
}

bool reaches_object(const RelationDescriptor& owner, std::string_view text, uint32_t oid) {
  return mentions_object(text, oid) ||
         std::ranges::any_of(owner.references, [&](const ObjectReference& reference) {
           return mentions_object(text, reference.oid) &&
                  std::ranges::count(list_callee_oids(reference.encoded_routine), oid) > 0;
         });
}

bool index_mentions_object(const IndexDescriptor& index, uint32_t oid) {
  return mentions_object(index.predicate, oid) ||
         std::ranges::any_of(
             index.keys, [&](const IndexKey& key) { return mentions_object(key.expression, oid); });
}

RelationDescriptor copy_binding_inputs(const RelationDescriptor& owner, std::string_view text) {
  RelationDescriptor copy{.version = std::min<uint64_t>(owner.version, 1),
                          .name = owner.name,
                          .schema = owner.schema,
                          .oid = owner.oid,
                          .kind = owner.kind};
  copy.columns.reserve(owner.columns.size());
  for (const ColumnDescriptor& column : owner.columns) {
    copy.columns.push_back({.name = column.name,
                            .type = column.type,
                            .is_dropped = column.is_dropped,
                            .is_generated = column.is_generated});
  }
  for (const ObjectReference& reference : owner.references) {
    if (reference.encoded_routine.empty() || mentions_object(text, reference.oid))
      copy.references.push_back(reference);
  }
  return copy;
}

void add_named_type_reference(DataType used_type, RelationDescriptor& owner) {
  const TypeId type = find_named_type(used_type);
  if (type == TypeId::kNone) return;
  pin_type(type);
  const uint32_t oid = get_type_oid(type);
  if (std::ranges::count(owner.references, oid, &ObjectReference::oid) == 0)
    owner.references.push_back({.oid = oid, .named_type = type});
}

void add_function_reference(const RelationDescriptor& function, RelationDescriptor& owner) {
  const auto has_call = [&](const ColumnDescriptor& column) {
    return mentions_object(column.default_expression, function.oid);
  };
  const bool needs_only_name =
      owner.get_routine().has_bound_body && std::ranges::none_of(owner.columns, has_call);
  const RelationDescriptor name{.name = function.name,
                                .schema = function.schema,
                                .oid = function.oid,
                                .kind = RelationKind::kRoutine,
                                .definition = RoutineDefinition{}};
  const auto found = std::ranges::find(owner.references, function.oid, &ObjectReference::oid);
  std::string& copy =
      (found != owner.references.end() ? *found : owner.references.emplace_back(function.oid))
          .encoded_routine;
  std::optional<RoutineLinks> links;
  if (!copy.empty()) links = decode_relation_descriptor(copy).get_routine().links;
  copy = encode_relation_descriptor(needs_only_name ? name
                                    : links         ? replace_links(function, std::move(links))
                                                    : function);
}

ObjectReference make_relation_reference(const RelationDescriptor& relation) {
  const bool is_index = relation.kind == RelationKind::kIndex;
  return {relation.oid, is_index ? relation.get_indexed_table_oid() : relation.oid};
}

void add_relation_reference(const ObjectReference& reference, RelationDescriptor& owner) {
  if (reference.relation_oid != owner.oid && std::ranges::count(owner.references, reference) == 0)
    owner.references.push_back(reference);
}

void remove_unused_references(RelationDescriptor& owner) {
  if (owner.references.empty()) return;
  absl::flat_hash_set<uint32_t> oids;
  for (const std::string* text : list_stored_texts(owner)) {
    for (const Placeholder& placeholder : list_placeholders(*text)) {
      if (placeholder.has_oid()) oids.insert(placeholder.id);
    }
  }
  std::erase_if(owner.references,
                [&](const ObjectReference& reference) { return !oids.contains(reference.oid); });
}

}  // namespace tessera
