#include "simulation/model/schema.h"

#include <fmt/core.h>

#include "simulation/model/history.h"

namespace tessera::model {
namespace {

struct IndexDefinition {
  const char* name;
  const char* target;
  const char* modifier = "";
};

constexpr IndexDefinition kIndexes[] = {
    {"accounts_branch", "accounts (branch)"},
    {"accounts_branch", "accounts (branch) WITH (global = true)"},
    {"accounts_branch", "accounts (branch, balance)"},
    {"accounts_tag", "accounts (tag) WITH (global = true)"},
    {"accounts_expression", "accounts ((code + 0))", "UNIQUE"},
    {"counters_amount", "counters (amount) WHERE slot = 0"},
    {"entries_account", "entries (account_id)"},
    {"entries_account", "entries (account_id) WITH (global = true)"},
    {"bookings_venue", "bookings (venue_id)"}};

constexpr const char* kViewDefinition =
    "CREATE OR REPLACE VIEW account_view AS"
    " SELECT id, code, branch, balance, write_ids, tag, seat, padding FROM accounts";

std::string format_index_creation(const IndexDefinition& index, std::string_view mode) {
  return fmt::format("CREATE {} INDEX {} IF NOT EXISTS {} ON {}", index.modifier, mode, index.name,
                     index.target);
}

std::string draw_index_change(RandomSource& random, std::string_view mode) {
  // Most writes of several rows scan the first index.
  const IndexDefinition& index =
      kIndexes[random.draw_boolean(50) ? 0 : random.draw_below(std::size(kIndexes))];
  if (random.draw_boolean(10)) return fmt::format("REINDEX INDEX {} accounts_code_key", mode);
  if (random.draw_boolean(50)) return format_index_creation(index, mode);
  return fmt::format("DROP INDEX {} IF EXISTS {}", mode, index.name);
}

std::string draw_distribution(RandomSource& random, std::string_view table,
                              std::initializer_list<const char*> columns) {
  if (random.draw_boolean(15)) return "";
  if (random.draw_boolean(10)) return fmt::format("SELECT create_reference_table('{}');", table);
  return fmt::format("SELECT create_distributed_table('{}', '{}');", table,
                     random.draw_element(columns));
}

std::string draw_escrow_change(RandomSource& random) {
  return fmt::format(
      "ALTER TABLE counters ALTER amount SET (escrow = {0}), ALTER tally SET (escrow = {0})",
      random.draw_boolean(70));
}

std::string draw_booking_key_change(RandomSource& random) {
  return fmt::format(
      "ALTER TABLE bookings DROP CONSTRAINT IF EXISTS venue_key,"
      " ADD CONSTRAINT venue_key FOREIGN KEY (venue_id) REFERENCES venues {}",
      random.draw_element({"", "ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED",
                           "ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED"}));
}

}  // namespace

std::string draw_schema(RandomSource& random, const WorkloadOptions& options) {
  std::string text = fmt::format(
      "DROP TABLE IF EXISTS accounts, counters, entries, venues, bookings CASCADE;"
      "CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, branch int,"
      " balance bigint NOT NULL, write_ids text DEFAULT '', tag int, seat int {0}, padding text) "
      "WITH (speculative_increments);"
      "CREATE TABLE counters (id int, slot int, amount bigint CHECK (amount >= 0),"
      " tally numeric DEFAULT 0, tag int, PRIMARY KEY (id, slot)) WITH (speculative_increments);"
      "CREATE TABLE entries (id bigserial PRIMARY KEY, account_id int {1}, amount int NOT NULL,"
      " write_id int, ticket int {0}, padding text) WITH (speculative_increments);"
      "CREATE TABLE venues (id int PRIMARY KEY);"
      "CREATE TABLE bookings (id int PRIMARY KEY, venue_id int, seat int {2});",
      options.has_deferred_unique_keys ? "UNIQUE DEFERRABLE INITIALLY DEFERRED" : "",
      options.has_foreign_key ? "REFERENCES accounts DEFERRABLE INITIALLY DEFERRED" : "",
      options.has_deferred_unique_keys ? "UNIQUE DEFERRABLE INITIALLY DEFERRED" : "UNIQUE");
  text += draw_distribution(random, "accounts", {"id", "id", "id", "code"});
  text += draw_distribution(random, "counters", {"id"});
  text += draw_distribution(random, "entries", {"id"});
  text += draw_distribution(random, "venues", {"id"});
  text += draw_distribution(random, "bookings", {"id", "venue_id"});
  text += draw_escrow_change(random) + ";";
  text += draw_booking_key_change(random) + ";";
  for (const IndexDefinition& index : kIndexes) {
    if (random.draw_boolean(20)) text += format_index_creation(index, "") + ";";
  }
  return text +
         fmt::format(
             "INSERT INTO accounts SELECT n, n + {}, n % {}, {} FROM generate_series(0, {}) n;"
             "INSERT INTO counters SELECT n, 0, {} FROM generate_series(0, {}) n;"
             "INSERT INTO counters SELECT 0, n, 1000000 FROM generate_series(1, {}) n;"
             "INSERT INTO entries (amount, ticket) VALUES (0, -1); {}",
             kCodeOffset, kBranchCount, kInitialAmounts[0], options.account_count - 1,
             kInitialAmounts[1], options.counter_count - 1,
             options.large_write_percentage > 0 ? kExtraSlotCount : 0, kViewDefinition);
}

std::string draw_concurrent_schema_change(RandomSource& random) {
  return draw_index_change(random, "CONCURRENTLY");
}

std::string draw_transactional_schema_change(RandomSource& random) {
  if (random.draw_boolean(20)) return draw_index_change(random, "");
  if (random.draw_boolean(10)) return draw_escrow_change(random);
  if (random.draw_boolean(10)) return draw_booking_key_change(random);
  const char* format = random.draw_element(
      {"ALTER TABLE {0} ADD COLUMN IF NOT EXISTS extra int DEFAULT 7",
       "ALTER TABLE {0} ADD COLUMN IF NOT EXISTS extra float DEFAULT random()",
       "ALTER TABLE {0} DROP COLUMN IF EXISTS extra",
       "ALTER TABLE {0} DROP CONSTRAINT IF EXISTS has_id, ADD CONSTRAINT has_id CHECK (id = id)",
       "ALTER TABLE {0} RENAME id TO old_id; ALTER TABLE {0} RENAME old_id TO id",
       "ALTER TABLE {0} RENAME TO old_{0}; ALTER TABLE old_{0} RENAME TO {0}",
       "ALTER TABLE counters ALTER amount TYPE numeric",
       "ALTER TABLE counters ALTER amount TYPE bigint",
       ("LOCK TABLE {0}; SELECT undistribute_table('{0}') FROM tessera_tables"
        " WHERE table_name::text = '{0}' AND table_type <> 'local';"
        " SELECT create_distributed_table('{0}', 'id')"),
       "LOCK TABLE {0} IN SHARE MODE", kViewDefinition});
  return fmt::format(fmt::runtime(format), kTableNames[random.draw_below(std::size(kTableNames))]);
}

}  // namespace tessera::model
