#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/catalog/descriptor_cache.h"
#include "coordinator/session_transaction.h"

namespace tessera {

// One session's view of the catalog: the committed descriptors, whatever the transaction's snapshot
// is, with the transaction's own changes. Those never enter the loop's cache.
class SessionCatalog {
 public:
  enum class Source : uint8_t { kCache, kCatalog };
  // By name. Null for a dropped table.
  using Changes = std::map<std::string, DescriptorPtr>;

  SessionCatalog(LoopContext& loop, const SessionSettings& settings,
                 SessionTransaction& transaction)
      : loop_(loop), settings_(settings), transaction_(transaction) {}

  // Returns the generation of the loop's cache. While that does not change, names resolve to the
  // same descriptors. Returns 0 if this session resolves names differently from the others.
  [[nodiscard]] uint64_t get_generation() const {
    return changes_.empty() && settings_.get_values().has_public_in_search_path
               ? loop_.descriptor_cache.get_generation()
               : 0;
  }

  // Whether `table` can only mean a user table.
  [[nodiscard]] bool is_user_table_name(const ast::TableName& table) const;
  // Returns null if `table` is neither a user table nor a sequence.
  Task<DescriptorPtr> find_relation(const ast::TableName& table, Source source = Source::kCache);
  // The same, but throws 0A000 for a sequence.
  Task<DescriptorPtr> find_table(const ast::TableName& table, Source source = Source::kCache);
  // Returns the user tables among `tables`, without duplicates.
  Task<std::vector<DescriptorPtr>> find_tables(std::span<const ast::TableName> tables,
                                               Source source = Source::kCache);

  // Locks the table's catalog row until the transaction ends, and returns its newest descriptor, or
  // null if `table` is neither a user table nor a sequence.
  Task<DescriptorPtr> lock_relation(const ast::TableName& table);
  // The same, but throws 42809 for a sequence.
  Task<DescriptorPtr> lock_table(const ast::TableName& table);
  // Throws 42P07 if the name is in use.
  Task<> insert_table(DescriptorPtr descriptor);
  // These two require lock_table.
  Task<> replace_table(DescriptorPtr descriptor);
  Task<> delete_table(std::string name);

  [[nodiscard]] bool has_changes() const { return !changes_.empty(); }
  [[nodiscard]] bool has_changed_table(const std::string& name) const {
    return changes_.contains(name);
  }
  // For savepoints.
  [[nodiscard]] const Changes& get_changes() const { return changes_; }
  void restore_changes(const Changes& changes) { changes_ = changes; }
  // Both end the transaction's changes. Call publish_changes if it may have committed.
  void discard_changes() { changes_.clear(); }
  Task<> publish_changes();

 private:
  LoopContext& loop_;
  const SessionSettings& settings_;
  SessionTransaction& transaction_;
  Changes changes_;
};

// Parses a name as the regclass type does.
ast::TableName parse_table_name(std::string_view text);
SqlError make_undefined_table_error(const ast::TableName& table);
SqlError make_duplicate_table_error(std::string_view name);

}  // namespace tessera
