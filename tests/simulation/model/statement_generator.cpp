#include "simulation/model/statement_generator.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "simulation/model/schema.h"

namespace tessera::model {
namespace {

// By table.
constexpr const char* kResultColumns[] = {"0, a.id, a.balance, a.write_ids",
                                          "1, id, amount::bigint, tally::text",
                                          "2, account_id, amount, write_id::text"};
constexpr const char* kAllRowsConditions[] = {"true", "slot = 0", "account_id >= 0"};
constexpr const char* kEntryInsertion =
    "INSERT INTO entries (account_id, amount, write_id, ticket, padding)";
constexpr const char* kLargeValue = "repeat('x', 140000)";

std::vector<int> list_ids(const std::map<int, int>& values) {
  std::vector<int> ids;
  ids.reserve(values.size());
  for (const auto& [id, value] : values) ids.push_back(id);
  return ids;
}

std::string format_membership(std::string_view column, std::vector<int> ids, int offset = 0) {
  for (int& id : ids) id += offset;
  if (ids.size() == 1) return fmt::format("{} = @{}", column, ids[0]);
  return fmt::format("{} IN (@{})", column, fmt::join(ids, ", @"));
}

// Returns an expression that gives `prefix` followed by values[id].
std::string format_value_by_id(const std::map<int, int>& values, std::string_view prefix = "") {
  if (values.size() == 1) return fmt::format("@{}{}", prefix, values.begin()->second);
  std::string text = "CASE id";
  for (const auto& [id, value] : values)
    text += fmt::format(" WHEN @{} THEN @{}{}", id, prefix, value);
  return text + " END";
}

// `row_format` can use the arguments id, delta, code and write_id.
std::string format_values(std::string_view row_format, const std::map<int, int>& deltas,
                          int write_id) {
  std::vector<std::string> rows;
  rows.reserve(deltas.size());
  for (const auto& [id, delta] : deltas) {
    rows.push_back(fmt::format(fmt::runtime(row_format), fmt::arg("id", id),
                               fmt::arg("delta", delta), fmt::arg("code", id + kCodeOffset),
                               fmt::arg("write_id", write_id)));
  }
  return fmt::format("VALUES ({})", fmt::join(rows, "), ("));
}

void append_query(Statement& statement, Table table, std::string_view condition) {
  const auto number = static_cast<int>(table);
  statement.text +=
      fmt::format("{}SELECT {} FROM {} a WHERE {}", statement.text.empty() ? "" : " UNION ALL ",
                  kResultColumns[number], kTableNames[number], condition);
}

}  // namespace

Table StatementGenerator::draw_table() {
  if (random_.draw_boolean(options_.account_percentage)) return Table::kAccounts;
  return random_.draw_element({Table::kCounters, Table::kEntries});
}

int StatementGenerator::get_row_count(Table table) const {
  return table == Table::kCounters ? options_.counter_count : options_.account_count;
}

std::vector<int> StatementGenerator::draw_ids(Table table) {
  const int row_count = get_row_count(table);
  std::set<int> ids = {random_.draw_below(row_count)};
  if (random_.draw_boolean(30)) {
    for (int id = *ids.begin() % kBranchCount; id < row_count; id += kBranchCount) ids.insert(id);
  } else {
    for (int count = random_.draw_below(4); count > 0; --count)
      ids.insert(random_.draw_below(row_count));
  }
  return {ids.begin(), ids.end()};
}

StatementGenerator::Deltas StatementGenerator::draw_balanced_deltas(Table table) {
  Deltas deltas;
  int sum = 0;
  for (const int id : draw_ids(table)) sum += deltas[id] = random_.draw_below(19) - 9;
  std::next(deltas.begin(), random_.draw_below(deltas.size()))->second -= sum;
  return deltas;
}

std::string StatementGenerator::draw_condition(Table table, const std::vector<int>& ids) {
  if (table == Table::kEntries) return format_membership("account_id", ids);
  if (table == Table::kCounters) return format_membership("id", ids) + " AND slot = 0";
  const int branch = ids[0] % kBranchCount;
  if (std::ranges::all_of(ids, [&](int id) { return id % kBranchCount == branch; }) &&
      random_.draw_boolean(ids.size() > 1 ? 70 : 5)) {
    return fmt::format("branch = @{} AND {}", branch, format_membership("id + 0", ids));
  }
  if (random_.draw_boolean(75)) return format_membership("id", ids);
  return format_membership(random_.draw_element({"code", "code", "code + 0"}), ids, kCodeOffset);
}

Statement StatementGenerator::register_write(Table table, const Deltas& deltas) {
  const auto write_id = static_cast<int>(history_.writes.size());
  Write& write = history_.writes.emplace_back(Write{.transaction_index = transaction_index_});
  for (const auto& [id, delta] : deltas) write.deltas[{table, id}] = delta;
  history_.transactions[transaction_index_].write_ids.push_back(write_id);
  return {.write_ids = {write_id}, .expected_row_count = deltas.size()};
}

Statement StatementGenerator::draw_write(Table table, const Deltas& deltas, bool allows_returning) {
  Statement statement = register_write(table, deltas);
  if (table == Table::kEntries) {
    statement.text = draw_entry_write(deltas, statement.write_ids[0]);
    return statement;
  }
  if (table == Table::kAccounts) {
    statement.text = draw_account_write(deltas, statement.write_ids[0]);
  } else {
    draw_counter_write(deltas, statement);
  }
  if (allows_returning && statement.expected_row_count == deltas.size() &&
      random_.draw_boolean(15)) {
    statement.text += fmt::format(" RETURNING {}", kResultColumns[static_cast<int>(table)]);
    for (const auto& [id, delta] : deltas) statement.returned_keys.push_back({table, id});
  }
  return statement;
}

std::string StatementGenerator::draw_account_write(const Deltas& deltas, int write_id) {
  std::string assignments = fmt::format("write_ids = a.write_ids || ' ' || @{}", write_id);
  if (random_.draw_boolean(15)) assignments += fmt::format(", tag = @{}", write_id % 5);
  if (random_.draw_boolean(options_.constraint_percentage)) {
    assignments += fmt::format(", seat = a.id + @{}", write_id * kCodeOffset);
  }
  if (options_.large_write_percentage > 0) {
    const bool is_large =
        deltas.size() <= 4 && random_.draw_boolean(options_.large_write_percentage);
    assignments += fmt::format(", padding = {}", is_large ? kLargeValue : "NULL");
  }
  if (random_.draw_boolean(20)) {
    return fmt::format(
        "INSERT INTO accounts AS a (id, code, balance) {} ON CONFLICT ({}) DO UPDATE"
        " SET balance = a.balance + excluded.balance, {}",
        format_values("@{id}, @{code}, @{delta}", deltas, write_id),
        random_.draw_element({"id", "id", "code"}), assignments);
  }
  if (random_.draw_boolean(10)) {
    return fmt::format(
        "UPDATE accounts a SET balance = balance + delta, {} FROM ({}) v (id, delta) WHERE a.id = "
        "v.id",
        assignments, format_values("@{id}, @{delta}", deltas, write_id));
  }
  const char* relation = random_.draw_boolean(10) ? "account_view" : "accounts";
  return fmt::format("UPDATE {} a SET balance = balance + {}, {} WHERE {}", relation,
                     format_value_by_id(deltas), assignments,
                     draw_condition(Table::kAccounts, list_ids(deltas)));
}

void StatementGenerator::draw_counter_write(const Deltas& deltas, Statement& statement) {
  std::map<int, int> exponents;
  for (const auto& [id, delta] : deltas) {
    std::vector<int>& write_ids = history_.tally_write_ids[id];
    exponents[id] = static_cast<int>(write_ids.size());
    write_ids.push_back(statement.write_ids[0]);
  }
  std::string condition = draw_condition(Table::kCounters, list_ids(deltas));
  if (deltas.contains(0) && random_.draw_boolean(options_.large_write_percentage)) {
    condition = format_membership("id", list_ids(deltas));
    statement.expected_row_count = deltas.size() + kExtraSlotCount;
  }
  // An assignment of `tag` takes the exclusive lock.
  statement.text =
      fmt::format("UPDATE counters SET amount = amount + {}, tally = tally + {}{} WHERE {}",
                  format_value_by_id(deltas), format_value_by_id(exponents, "1e"),
                  random_.draw_boolean(5) ? ", tag = coalesce(tag, 0) + 1" : "", condition);
  if (std::ranges::any_of(deltas, [](const auto& entry) { return entry.second < 0; })) {
    statement.possible_errors = {SqlState::kCheckViolation};
  }
}

std::string StatementGenerator::draw_entry_write(const Deltas& deltas, int write_id) {
  if (random_.draw_boolean(25)) {
    const bool is_large =
        deltas.size() <= 4 && random_.draw_boolean(options_.large_write_percentage);
    return fmt::format("{} SELECT id, {}, @{}, NULL, {} FROM accounts WHERE {}", kEntryInsertion,
                       format_value_by_id(deltas), write_id, is_large ? kLargeValue : "NULL",
                       draw_condition(Table::kAccounts, list_ids(deltas)));
  }
  const char* row_format =
      random_.draw_element({"@{id}, @{delta}, @{write_id}, NULL, NULL",
                            "@{id}, @{delta}, @{write_id}, @{write_id}{code}, NULL"});
  return fmt::format("{} {}", kEntryInsertion, format_values(row_format, deltas, write_id));
}

Statement StatementGenerator::draw_single_statement_transfer() {
  const Table table = draw_table();
  const Table other_table = draw_table();
  if (table == other_table || random_.draw_boolean(70))
    return draw_write(table, draw_balanced_deltas(table));
  const Statement debit = draw_write(table, {{random_.draw_below(get_row_count(table)), -5}},
                                     /*allows_returning=*/false);
  Statement credit = draw_write(other_table, {{random_.draw_below(get_row_count(other_table)), 5}});
  credit.text = fmt::format("WITH debit AS ({}) {}", debit.text, credit.text);
  credit.write_ids.push_back(debit.write_ids[0]);
  credit.possible_errors = debit.possible_errors;
  return credit;
}

std::vector<Statement> StatementGenerator::draw_transfer() {
  if (random_.draw_boolean(options_.multi_row_percentage))
    return {draw_single_statement_transfer()};
  const int amount = random_.draw_below(41) - 20;
  std::vector<Statement> statements;
  for (const int delta : {amount, -amount}) {
    const Table table = draw_table();
    statements.push_back(draw_write(table, {{random_.draw_below(get_row_count(table)), delta}}));
  }
  return statements;
}

std::vector<Statement> StatementGenerator::draw_staged_transfer() {
  const Deltas deltas = draw_balanced_deltas(Table::kEntries);
  Statement copy = register_write(Table::kEntries, deltas);
  copy.text = "INSERT INTO entries (account_id, amount, write_id) TABLE staging";
  return {{.text = "INSERT INTO staging " +
                   format_values("@{id}, @{delta}, @{write_id}", deltas, copy.write_ids[0])},
          copy};
}

Statement StatementGenerator::draw_violation() {
  const Table table = random_.draw_element({Table::kAccounts, Table::kEntries, Table::kEntries});
  const Deltas deltas = draw_balanced_deltas(table);
  Statement statement = register_write(table, deltas);
  const int write_id = statement.write_ids[0];
  SqlState error = SqlState::kNotNullViolation;
  if (table == Table::kAccounts) {
    statement.text = fmt::format(
        "UPDATE accounts SET balance = balance + 0 * nullif(id, @{}), write_ids = write_ids || ' ' "
        "|| @{} WHERE {}",
        deltas.rbegin()->first, write_id, draw_condition(table, list_ids(deltas)));
  } else {
    const char* invalid_row = "NULL, NULL, @{}, NULL, NULL";
    if (options_.has_foreign_key && random_.draw_boolean(40)) {
      error = SqlState::kForeignKeyViolation;
      invalid_row = "-1, 0, @{}, NULL, NULL";
    } else if (options_.has_deferred_unique_keys && random_.draw_boolean(60)) {
      error = SqlState::kUniqueViolation;
      invalid_row = "NULL, 0, @{}, -1, NULL";
    }
    statement.text =
        fmt::format("{} {}, ({})", kEntryInsertion,
                    format_values("@{id}, @{delta}, @{write_id}, NULL, NULL", deltas, write_id),
                    fmt::format(fmt::runtime(invalid_row), write_id));
    statement.expected_row_count = deltas.size() + 1;
  }
  if (error == SqlState::kNotNullViolation) statement.kind = Statement::Kind::kInvalid;
  statement.possible_errors = {error};
  return statement;
}

Statement StatementGenerator::draw_booking_change() {
  const char* format = random_.draw_element(
      {"INSERT INTO venues VALUES (@{1}), (@{1} + 1) ON CONFLICT DO NOTHING",
       "INSERT INTO venues VALUES (@{1}) ON CONFLICT DO NOTHING",
       "DELETE FROM venues WHERE id = @{1}", "INSERT INTO bookings VALUES (@{0}, @{1}, @{2})",
       "INSERT INTO bookings VALUES (@{0}, @{1}, @{2}) ON CONFLICT (id) DO UPDATE SET seat = @{2}",
       "UPDATE bookings SET venue_id = @{1} WHERE id = @{0}",
       "UPDATE bookings SET seat = (seat + 1) % 8 WHERE venue_id = @{1}",
       "DELETE FROM bookings WHERE venue_id = @{1} OR seat = @{2}"});
  const int booking_id = random_.draw_below(6);
  const int venue_id = random_.draw_below(3);
  return {.text = fmt::format(fmt::runtime(format), booking_id, venue_id, random_.draw_below(8)),
          .possible_errors = {SqlState::kForeignKeyViolation, SqlState::kUniqueViolation}};
}

Statement StatementGenerator::draw_neutral_statement() {
  const char* format = random_.draw_element(
      {"UPDATE entries SET id = -id WHERE account_id = @{}",
       ("WITH old AS (DELETE FROM entries WHERE account_id = @{} RETURNING account_id, amount, "
        "write_id, ticket)"
        " INSERT INTO entries (account_id, amount, write_id, ticket) TABLE old"),
       "SELECT FROM accounts WHERE id = @{} FOR KEY SHARE",
       "UPDATE accounts SET balance = 0 WHERE id = @{} AND write_ids IS NULL",
       "SELECT pg_advisory_xact_lock(@{})", "SET CONSTRAINTS ALL IMMEDIATE"});
  return {.text = fmt::format(fmt::runtime(format), random_.draw_below(options_.account_count))};
}

Statement StatementGenerator::draw_read() {
  if (random_.draw_boolean(15)) return make_full_read();
  Statement statement{.kind = Statement::Kind::kSnapshotRead};
  const std::set<Table> tables = {draw_table(), draw_table()};
  for (const Table table : tables) {
    const std::vector<int> ids = draw_ids(table);
    append_query(statement, table, draw_condition(table, ids));
    for (const int id : ids) statement.returned_keys.push_back({table, id});
  }
  if (tables.size() == 1 && !tables.contains(Table::kEntries) && random_.draw_boolean(25)) {
    statement.kind = Statement::Kind::kOrdinary;
    statement.text += random_.draw_element({" FOR UPDATE", " FOR NO KEY UPDATE", " FOR SHARE"});
  }
  return statement;
}

Statement StatementGenerator::make_full_read() const {
  Statement statement{.kind = Statement::Kind::kSnapshotRead};
  for (const Table table : {Table::kAccounts, Table::kCounters, Table::kEntries}) {
    append_query(statement, table, kAllRowsConditions[static_cast<int>(table)]);
    for (int id = 0; id < get_row_count(table); ++id)
      statement.returned_keys.push_back({table, id});
  }
  return statement;
}

}  // namespace tessera::model
