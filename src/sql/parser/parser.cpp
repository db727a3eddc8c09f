#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <cstdlib>

#include "common/allocation_tracking.h"
#include "common/stack_depth.h"
#include "sql/parser/comments.h"
#include "sql/parser/grammar_limits.h"
#include "sql/parser/identity_options.h"
#include "sql/parser/new_stack.h"
#include "sql/parser/raw_tree.h"
#include "sql/parser/scanner.h"

namespace tessera {
namespace {

// The grammar builds 1+1+...+1 without recursion, but some of its actions then walk the tree
// recursively with no depth check, using a 32-byte frame for every two bytes of text at most. A
// long text is therefore parsed on a stack that is proportional to it.
constexpr size_t kGrammarStackBytesPerTextByte = 32;
constexpr size_t kMaxGrammarStackSize = size_t{2} << 20;

ast::Statement convert_raw_statement(const RawStmt& raw_statement, std::string_view text,
                                     const VariableResolver& resolver) {
  // A length of 0 extends to the end of the text.
  const size_t offset = raw_statement.stmt_location;
  const size_t length = raw_statement.stmt_len > 0 ? raw_statement.stmt_len : text.size() - offset;
  ast::Statement statement;
  try {
    statement =
        raw_tree::Converter(text.substr(offset, length), offset, resolver ? &resolver : nullptr)
            .convert_statement(raw_statement.stmt);
  } catch (SqlError& error) {
    statement.node = ast::RejectedStatement{std::move(error)};
  }
  statement.source_offset = offset;
  statement.source_length = length;
  return statement;
}

// Passes the grammar's result to `convert_tree`. `mode` is NUL for a list of statements.
void parse_raw_tree(std::string_view text, PgQuery__Token mode,
                    absl::FunctionRef<void(const List*)> convert_tree) {
  if (text.find('\0') != std::string_view::npos) {
    throw SqlError(SqlState::kCharacterNotInRepertoire,
                   "invalid byte sequence for encoding \"UTF8\": 0x00");
  }
  // The scanner makes a second copy, and a third one of each literal.
  check_allocations(3 * text.size());
  std::string terminated_text(text);
  MemoryContext memory_context = pg_query_enter_memory_context();
  PgQueryInternalParsetreeAndError result{};
  const auto free_result = [&] {
    if (result.error != nullptr) pg_query_free_error(result.error);
    std::free(result.stderr_buffer);
  };
  const absl::Cleanup release_result = [&] {
    free_result();
    pg_query_exit_memory_context(memory_context);
  };
  const auto run_grammar = [&] {
    set_grammar_mode_token(mode);
    result = pg_query_raw_parse(terminated_text.c_str());
    if (result.error == nullptr) return;
    const bool needs_scan =
        text.find("/*") != std::string_view::npos || text.find("--") != std::string_view::npos;
    if (!try_check_allocations(needs_scan ? text.size() * kScanBytesPerTextByte : 0)) return;
    // libpg_query's lookahead takes a comment for the token after NOT, NULLS or WITH.
    const bool has_comment = erase_comments(terminated_text);
    const bool has_masked_option = absl::EndsWithIgnoreCase(result.error->message, "logged\"") &&
                                   mask_identity_persistence(terminated_text);
    if (!has_comment && !has_masked_option) return;
    free_result();
    // The scan has left the memory context.
    pg_query_exit_memory_context(memory_context);
    memory_context = pg_query_enter_memory_context();
    set_grammar_mode_token(mode);
    result = pg_query_raw_parse(terminated_text.c_str());
  };
  const size_t stack_size = text.size() * kGrammarStackBytesPerTextByte;
  if (stack_size <= kMaxGrammarStackSize && has_free_stack(stack_size)) {
    run_grammar();
  } else {
    run_on_new_stack(kMaxGrammarStackSize + stack_size, run_grammar);
  }
  check_allocations(list_length(result.tree) * sizeof(ast::Statement));
  if (result.error != nullptr) {
    SqlError error(classify_grammar_error(result.error->message), "{}", result.error->message);
    error.position = get_byte_position(terminated_text, result.error->cursorpos);
    throw error;
  }
  convert_tree(result.tree);
}

std::vector<ast::Statement> parse_ignoring_comments(std::string_view text, PgQuery__Token mode,
                                                    const VariableResolver& resolver) {
  std::vector<ast::Statement> statements;
  parse_raw_tree(text, mode, [&](const List* tree) {
    statements.reserve(list_length(tree));
    for (const ListCell& cell : raw_tree::get_cells(tree)) {
      check_allocations();
      statements.push_back(
          convert_raw_statement(raw_tree::cast_node<RawStmt>(cell.ptr_value), text, resolver));
    }
  });
  return statements;
}

}  // namespace

// libpg_query does not report SQLSTATEs. These are the grammar's errors that are not 42601.
SqlState classify_grammar_error(std::string_view message) {
  static constexpr std::pair<std::string_view, SqlState> kFragments[] = {
      {"memory exhausted", SqlState::kStatementTooComplex},
      {"stack depth limit exceeded", SqlState::kStatementTooComplex},
      {"invalid byte sequence", SqlState::kCharacterNotInRepertoire},
      {"precision for type float", SqlState::kInvalidParameterValue},
      {"out of memory", SqlState::kOutOfMemory},
      {"implemented", SqlState::kFeatureNotSupported},
      {"no longer supported", SqlState::kFeatureNotSupported},
      {"cannot include schema elements", SqlState::kFeatureNotSupported},
      {"is only supported for", SqlState::kFeatureNotSupported},
      {"column number must be in range", SqlState::kInvalidParameterValue},
      {"cannot be marked", SqlState::kFeatureNotSupported},
  };
  if (message == "invalid Unicode escape") return SqlState::kInvalidEscapeSequence;
  // The rest of the message quotes the client's text.
  message = message.substr(0, message.find(" at or near "));
  for (const auto& [fragment, sqlstate] : kFragments) {
    if (message.find(fragment) != std::string_view::npos) return sqlstate;
  }
  return SqlState::kSyntaxError;
}

std::vector<ast::Statement> parse_statements(std::string_view text,
                                             const VariableResolver& resolver) {
  // A scan must not run within the grammar's memory context.
  std::vector<ast::Statement> statements =
      parse_ignoring_comments(text, PG_QUERY__TOKEN__NUL, resolver);
  for (ast::Statement& statement : statements) {
    if (auto* creation = std::get_if<ast::CreateIndexStatement>(&statement.node)) {
      creation->index.has_global_option |= contains_comment(
          text.substr(statement.source_offset, statement.source_length), kGlobalOptionComment);
    }
  }
  return statements;
}

ast::Expression parse_expression(std::string_view text) {
  std::vector<ast::Statement> statements = parse_statements(fmt::format("SELECT {}", text));
  if (statements.size() == 1) {
    auto& node = statements[0].node;
    if (const auto* rejected = std::get_if<ast::RejectedStatement>(&node)) throw rejected->error;
    auto* select = std::get_if<ast::SelectStatement>(&node);
    if (select != nullptr && select->items.size() == 1)
      return std::move(select->items[0].expression);
  }
  throw SqlError(SqlState::kSyntaxError, "\"{}\" is not one expression", text);
}

ast::Statement parse_procedural_expression(std::string_view text,
                                           const VariableResolver& resolver) {
  return std::move(
      parse_ignoring_comments(text, PG_QUERY__TOKEN__MODE_PLPGSQL_EXPR, resolver).front());
}

ast::TypeName parse_type_name(std::string_view text) {
  ast::TypeName name;
  parse_raw_tree(text, PG_QUERY__TOKEN__MODE_TYPE_NAME, [&](const List* tree) {
    const auto& type = raw_tree::cast_node<TypeName>(raw_tree::get_cells(tree)[0].ptr_value);
    if (type.setof) throw SqlError(SqlState::kSyntaxError, R"(invalid type name "{}")", text);
    name = raw_tree::Converter(text, 0).convert_type_name(type);
  });
  return name;
}

}  // namespace tessera
