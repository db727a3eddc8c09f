#pragma once

#include "simulation/model/random_source.h"

namespace tessera::model {

// The mix of one run. Each run omits some features and stresses others, which makes rare
// combinations more frequent than one fixed mix would.
struct WorkloadOptions {
  explicit WorkloadOptions(RandomSource& random)
      : account_count(random.draw_element({4, 9, 24, 48})),
        counter_count(random.draw_element({2, 4, 8})),
        schema_change_percentage(random.draw_element({0, 2, 6})),
        link_delay_percentage(random.draw_element({0, 5, 30})),
        timeout_percentage(random.draw_element({0, 5, 30})),
        snapshot_isolation_percentage(random.draw_element({0, 20, 60})),
        serializable_percentage(random.draw_element({0, 50, 100})),
        temporary_table_percentage(random.draw_element({0, 0, 0, 10})),
        savepoint_percentage(random.draw_element({0, 20, 50})),
        read_percentage(random.draw_element({10, 30})),
        constraint_percentage(random.draw_element({0, 5, 20})),
        multi_row_percentage(random.draw_element({10, 40, 80})),
        account_percentage(random.draw_element({20, 50, 90})),
        has_foreign_key(random.draw_boolean(70)),
        has_deferred_unique_keys(random.draw_boolean(60)),
        has_blocking_schema_changes(random.draw_boolean(60)) {}

  int account_count;
  int counter_count;

  // Of operations.
  int schema_change_percentage;
  int link_delay_percentage;
  int timeout_percentage;
  // Of transactions: REPEATABLE READ or SERIALIZABLE, and the share of the latter in those.
  int snapshot_isolation_percentage;
  int serializable_percentage;
  int temporary_table_percentage;
  // Of a transaction's parts.
  int savepoint_percentage;
  int read_percentage;
  int constraint_percentage;
  // Of writes. A large write is logged in chunks.
  int multi_row_percentage;
  int account_percentage;
  int large_write_percentage = 0;

  bool has_foreign_key;
  bool has_deferred_unique_keys;
  // Otherwise, all schema changes use CONCURRENTLY.
  bool has_blocking_schema_changes;
};

}  // namespace tessera::model
