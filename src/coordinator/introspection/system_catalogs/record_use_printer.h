#pragma once

#include "sql/binder/record_uses.h"
#include "sql/parser/parser.h"

namespace tessera {

// Prints the uses of records in a view so that they select their original fields from the current
// rows. Each method implements the member of FormatHooks with its name.
class RecordUsePrinter {
 public:
  // `hooks` format the operands, and outlive the printer.
  RecordUsePrinter(const BindingContext& context, const RelationDescriptor& view,
                   const ast::SelectStatement& query, const FormatHooks& hooks);

  [[nodiscard]] std::string replace_expression(const ast::Expression& node) const;
  [[nodiscard]] std::string replace_item(const ast::SelectItem& item) const;
  void change_function(ast::FromItem& item) const;

 private:
  [[nodiscard]] const RecordUse* find_changed_use(const ast::Expression& node) const;
  [[nodiscard]] std::string format_fields(const ast::Expression& node, const RecordUse& use,
                                          bool has_aliases) const;

  RecordUses uses_;
  const FormatHooks& hooks_;
  const std::string query_text_;
};

}  // namespace tessera
