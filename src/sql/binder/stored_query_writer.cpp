#include "sql/binder/stored_query_writer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "sql/binder/expression_binder.h"
#include "sql/binder/select_list.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

class StoredQueryWriter {
 public:
  StoredQueryWriter(StatementState& state, const ast::Statement& statement)
      : state_(state),
        body_(find_body_recorder(state)),
        writer_(state),
        hooks_{
            .replace_expression = std::bind_front(&StoredQueryWriter::replace_node, this),
            .change_table =
                [this](ast::FromItem& item) { add_schema(std::get<ast::TableName>(item.source)); },
            .replace_type = std::bind_front(&StoredTextWriter::replace_type, &writer_),
            .replace_item = std::bind_front(&StoredQueryWriter::replace_item, this),
            .replace_function_name =
                std::bind_front(&StoredTextWriter::replace_function_name, &writer_),
            .change_target = std::bind_front(&StoredQueryWriter::add_schema, this),
            .find_natural_columns = std::bind_front(&StoredQueryWriter::find_join_columns, this)} {
    for (const ast::TableName& name : statement.referenced_tables)
      table_positions_.insert(name.position);
  }

  std::string write_statement(const ast::Statement& statement, RelationDescriptor& owner) {
    std::string text = format_statement(statement, hooks_);
    writer_.add_references(owner);
    return text;
  }

 private:
  void add_schema(ast::TableName& name) const {
    if (name.schema.empty() && !table_positions_.contains(name.position)) return;
    const ResolvedTable table = resolve_table(state_.context, name);
    const bool is_in_pg_catalog =
        table.is_virtual && table.relation->schema != "information_schema";
    name.schema = is_in_pg_catalog ? "pg_catalog" : table.relation->schema;
  }

  [[nodiscard]] const std::vector<std::string>* find_join_columns(const ast::Join& join) const {
    if (body_ == nullptr) return nullptr;
    const auto columns = body_->join_columns.find(&join);
    return columns == body_->join_columns.end() ? nullptr : &columns->second;
  }

  [[nodiscard]] const ast::Expression* find_resolved_reference(const ast::Expression& node) const {
    if (body_ == nullptr || node.kind != ast::ExpressionKind::kColumn) return nullptr;
    const auto reference = body_->references.find(node.position);
    return reference == body_->references.end() ? nullptr : &reference->second;
  }

  // Returns an empty string unless `node` is a recorded expansion of distinct names.
  [[nodiscard]] std::string expand_fields(const ast::Expression& node) const {
    const auto& expansions = state_.view_recorder->expanded_fields;
    const auto expansion = expansions.find(&node);
    if (expansion == expansions.end()) return "";
    const std::vector<std::string>& names = expansion->second;
    if (std::set(names.begin(), names.end()).size() < names.size()) return "";
    const std::string record = format_expression(node.arguments[0], hooks_);
    std::vector<std::string> fields;
    fields.reserve(names.size());
    for (const std::string& name : names)
      fields.push_back(fmt::format("({}).{}", record, format_name(name)));
    return fmt::format("{}", fmt::join(fields, ", "));
  }

  std::string replace_node(const ast::Expression& node) {
    const auto& star_texts = state_.view_recorder->star_texts;
    if (const auto star = star_texts.find(&node); star != star_texts.end()) return star->second;
    if (const ast::Expression* replacement = writer_.find_replacement(node))
      return format_expression(*replacement, hooks_);
    if (const ast::Expression* reference = find_resolved_reference(node)) {
      // The field of a parameter can be a function.
      return reference->kind == ast::ExpressionKind::kField ? format_expression(*reference, hooks_)
                                                            : format_expression(*reference);
    }
    return is_field_expansion(node) ? expand_fields(node) : writer_.replace_literal(node);
  }

  // A parameter's name or a cast can give an output its name, and placeholders change or add casts.
  // Returns the text of such an `item` with an alias if it needs one, and otherwise an empty
  // string.
  [[nodiscard]] std::string replace_item(const ast::SelectItem& item) const {
    using enum ast::ExpressionKind;
    constexpr ast::ExpressionKind kKinds[] = {kString, kCast, kSubscript, kCollate};
    const ast::Expression& naming_node = get_naming_node(item.expression);
    const ast::Expression* reference = find_resolved_reference(naming_node);
    const bool loses_name = (reference != nullptr && reference->kind == kParameter) ||
                            writer_.find_replacement(naming_node) != nullptr;
    if (!item.alias.empty() ||
        (!loses_name && std::ranges::count(kKinds, item.expression.kind) == 0))
      return "";
    std::string text = format_expression(item.expression, hooks_);
    if (loses_name || !list_placeholders(text).empty())
      text += " AS " + format_name(derive_column_name(state_, item.expression));
    return text;
  }

  const StatementState& state_;
  // Null for a view.
  const BodyRecorder* body_;
  StoredTextWriter writer_;
  const FormatHooks hooks_;
  // The other names in FROM are those of WITH queries.
  absl::flat_hash_set<int> table_positions_;
};

// Stored text as SQL that parses, with an identifier for each placeholder.
class MaskedText {
 public:
  // No identifier is a part of `reserved_text`.
  MaskedText(const std::string& text, const std::string& reserved_text) {
    std::string prefix = "placeholder_";
    for (int number = 0; (text + reserved_text).find(prefix) != std::string::npos; ++number)
      prefix = fmt::format("placeholder{}_", number);
    sql_ = replace_placeholders(text, [&](const Placeholder& placeholder) {
      const auto [entry, is_new] = identifiers_by_placeholder_.try_emplace(
          format_placeholder(placeholder),
          format_name(prefix + std::to_string(identifiers_by_placeholder_.size())));
      if (is_new) placeholders_by_identifier_[entry->second] = entry->first;
      return entry->second;
    });
  }

  [[nodiscard]] const std::string& get_identifier(const Placeholder& placeholder) {
    return identifiers_by_placeholder_[format_placeholder(placeholder)];
  }

  // Returns stored text again.
  [[nodiscard]] std::string format_statements(const FormatHooks& hooks) const {
    std::vector<std::string> texts;
    for (const ast::Statement& statement : parse_statements(sql_))
      texts.push_back(format_statement(statement, hooks));
    return absl::StrReplaceAll(fmt::format("{}", fmt::join(texts, ";")),
                               placeholders_by_identifier_);
  }

 private:
  std::string sql_;
  std::map<std::string, std::string> identifiers_by_placeholder_;
  std::map<std::string, std::string> placeholders_by_identifier_;
};

// Returns the stored statements of `text` with the aliases of add_call_aliases.
std::string write_call_aliases(const std::string& text, uint32_t oid, const std::string& alias) {
  MaskedText masked_text(text, alias);
  const std::string function_identifier =
      masked_text.get_identifier({Placeholder::Kind::kFunction, oid});
  bool has_new_alias = false;
  const auto needs_alias = [&](const ast::Expression& expression) {
    const ast::Expression& node = get_naming_node(expression);
    const bool is_named_by_call = node.kind == ast::ExpressionKind::kFunction &&
                                  format_name(node.text) == function_identifier;
    has_new_alias |= is_named_by_call;
    return is_named_by_call;
  };
  FormatHooks hooks;
  hooks.replace_item = [&](const ast::SelectItem& item) {
    if (!item.alias.empty() || !needs_alias(item.expression)) return std::string();
    return format_expression(item.expression, hooks) + " AS " + format_name(alias);
  };
  hooks.change_function = [&](ast::FromItem& item) {
    if (item.alias.empty() && needs_alias(std::get<ast::Expression>(item.source)))
      item.alias = alias;
  };
  std::string aliased_text = masked_text.format_statements(hooks);
  return has_new_alias ? aliased_text : text;
}

}  // namespace

std::string write_stored_query(StatementState& state, const ast::Statement& statement,
                               RelationDescriptor& owner) {
  return StoredQueryWriter(state, statement).write_statement(statement, owner);
}

std::string rewrite_stored_statements(const std::string& text, const FormatHooks& hooks) {
  return MaskedText(text, "").format_statements(hooks);
}

void add_call_aliases(RelationDescriptor& owner, uint32_t oid, const std::string& old_name) {
  for (std::string* text : list_query_texts(owner)) {
    if (mentions_object(*text, oid)) *text = write_call_aliases(*text, oid, old_name);
  }
}

}  // namespace tessera
