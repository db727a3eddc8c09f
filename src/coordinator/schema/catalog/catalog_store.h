#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "coordinator/schema/catalog/catalog_changes.h"
#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "coordinator/state/session_transaction.h"

namespace tessera {

class AccessShareLocks;

// The database that a cluster starts with. It cannot be dropped or renamed.
inline constexpr uint32_t kInitialDatabaseOid = 16384;

// The schema of one session's temporary relations.
struct TemporarySchema {
  // Empty until the first one is created. The entry can be absent after a rollback.
  std::string name;
  // A superset of the names in it, so that other names need no lookup there.
  std::set<std::string> used_names;
  // ON COMMIT DROP and DELETE ROWS, by the OID of the table.
  std::map<uint32_t, ast::CreateTableStatement::CommitAction> commit_actions;
};

// A lock on a catalog entry, which lasts until the transaction ends.
enum class EntryLock : uint8_t {
  // For a definition that refers to the entry. It conflicts only with kExclusive.
  kReference,
  // For any change of the entry. It conflicts with itself.
  kChange,
  // For a change that affects the entry's dependents, or the contents of a schema.
  kExclusive,
};

// One session's view of the catalog's rows: the committed ones, whatever the transaction's snapshot
// is, with the transaction's own changes. Those never enter the loop's cache.
class CatalogStore {
 public:
  enum class Source : uint8_t { kCache, kCatalog };
  using EntryLocker = absl::FunctionRef<Task<DescriptorPtr>(DescriptorPtr)>;

  CatalogStore(LoopContext& loop, SessionTransaction& transaction, AccessShareLocks& table_locks)
      : loop_(loop), transaction_(transaction), table_locks_(table_locks) {
    transaction.set_catalog(*this);
  }
  CatalogStore(const CatalogStore&) = delete;
  CatalogStore& operator=(const CatalogStore&) = delete;

  // Both return null if there is no such entry. One that was cached before the end of the
  // transaction's last wait for a table lock is read again. kCache includes validate_cache.
  Task<DescriptorPtr> find_entry(CatalogKey key, Source source);
  // Returns the routines that have the name of `key`, a result of make_overload_key.
  Task<std::vector<DescriptorPtr>> list_overloads(CatalogKey key, Source source);
  // Locks the entry, and returns its newest version. Also takes ACCESS SHARE on a relation.
  Task<DescriptorPtr> lock_entry(CatalogKey key, EntryLock mode = EntryLock::kChange);
  // Waits for the transactions that are changing the entry, and returns its newest version. It
  // keeps no new lock.
  Task<DescriptorPtr> wait_for_entry(const RelationDescriptor& entry);
  // Takes EntryLock::kChange, or returns false if that would wait or the entry has been dropped.
  Task<bool> try_lock_entry(const RelationDescriptor& entry);
  // Returns the entries that have `entry` among their list_dependencies, ordered by OID. Unless the
  // caller holds EntryLock::kExclusive on it, other transactions can be adding more.
  Task<std::vector<DescriptorPtr>> list_dependents(const RelationDescriptor& entry);
  // Returns the entries of a database, or with 0 the databases, ordered by OID. Partitions are
  // kPartition entries: see project_listed_partitions.
  Task<std::vector<DescriptorPtr>> list_entries(uint32_t database_oid);
  // Locks and returns those that satisfy `predicate`, including any that are renamed meanwhile. The
  // caller holds a lock that keeps other entries from starting to satisfy it.
  Task<std::vector<DescriptorPtr>> lock_entries(
      uint32_t database_oid, absl::FunctionRef<bool(const RelationDescriptor&)> predicate);

  // Returns a hash of the committed entries of a database, which takes less time than listing them.
  Task<Value> fetch_digest(uint32_t database_oid);
  // Like list_entries and fetch_digest, with SessionTransaction::read_rows_at_snapshot.
  Task<std::vector<DescriptorPtr>> list_snapshot_entries(uint32_t database_oid);
  Task<Value> fetch_snapshot_digest(uint32_t database_oid);

  // These three also assign the OIDs that are 0, and maintain the names, the dependencies and
  // the kIndex entries of a table. They take EntryLock::kReference on each new dependency. They
  // throw 42P07 if a name is in use, and change nothing on the table's shards.
  // Gives `entry` an id and version 1 if it has no id.
  Task<DescriptorPtr> insert_entry(RelationDescriptor entry);
  // `old_entry` is locked. The schema and the name can change. Assigns a new version to every kind
  // of entry but a table.
  Task<DescriptorPtr> replace_entry(const RelationDescriptor& old_entry, RelationDescriptor entry);
  Task<> delete_entry(const RelationDescriptor& entry);
  // For a standby. Replaces locked entries of one database by `new_entries`, which another cluster
  // has validated, and which keep their OIDs and versions. It derives the kIndex entries.
  Task<> overwrite_entries(std::span<const DescriptorPtr> old_entries,
                           std::span<const DescriptorPtr> new_entries);

  // Returns a version that no entry has had, even in a transaction that was rolled back.
  uint64_t allocate_version();
  // Returns an OID above `min_oid` that the cluster has never used. See kOidStride.
  Task<uint32_t> allocate_oid(uint32_t min_oid = 0);
  // Calls set_up_catalog if necessary. Sessions select the first database without the catalog, so
  // this throws 55000 if they do so by a wrong name.
  Task<> initialize_catalog();

  [[nodiscard]] const TemporarySchema& get_temporary_schema() const { return temporary_schema_; }
  TemporarySchema& get_temporary_schema() { return temporary_schema_; }

  [[nodiscard]] bool has_changes() const { return !get_changes().empty(); }
  [[nodiscard]] bool has_changed_entry(const RelationDescriptor& entry) const {
    return get_changes().contains(get_oid_key(entry));
  }
  // The relations that this transaction has created on their shards.
  void record_created_relation(RelationId id) { created_ids_.insert(id); }
  [[nodiscard]] bool has_created_relation(RelationId id) const { return created_ids_.contains(id); }
  // See BindingContext::unreadable_index_ids.
  void record_unreadable_index(RelationId id) { unreadable_index_ids_.push_back(id); }
  [[nodiscard]] std::span<const RelationId> get_unreadable_index_ids() const {
    return unreadable_index_ids_;
  }
  // Returns false if the transaction has recorded `id` before.
  bool record_locked_relation(RelationId id) { return locked_ids_.insert(id).second; }
  // Follows a DDL statement: see has_new_name.
  void clear_new_names() { new_names_.clear(); }
  [[nodiscard]] const CatalogChanges::Entries& get_changes() const {
    return changes_.get_entries();
  }
  // Keeps `entry`, which can be null, among the changes without writing a row. `key` is a name that
  // no row has.
  void stage_entry(const CatalogKey& key, DescriptorPtr entry) {
    changes_.set_entry(key, std::move(entry));
    ++change_count_;
  }
  // For savepoints. The mark must not outlive this object.
  std::unique_ptr<CatalogChanges::Mark> create_mark() {
    return std::make_unique<CatalogChanges::Mark>(changes_);
  }
  void restore_changes(const CatalogChanges::Mark& mark) {
    changes_.restore_mark(mark);
    new_names_.clear();
    ++change_count_;
  }
  // Both end the transaction's changes. Call finish_changes if it may have committed.
  void discard_changes();
  void finish_changes();
  // Returns the keys of the changed entries that other sessions can have cached.
  [[nodiscard]] std::vector<CatalogKey> list_changed_keys() const;

 protected:
  [[nodiscard]] LoopContext& get_loop() const { return loop_; }
  // Calls `lock` for the result of `resolve`, until that still has the same OID under the lock. The
  // locks on an entry that has lost its name meanwhile are released, as in PostgreSQL. `lock`
  // returns the entry's current version, or null to be called again.
  Task<DescriptorPtr> lock_resolved_entry(absl::FunctionRef<Task<DescriptorPtr>()> resolve,
                                          EntryLocker lock);
  [[nodiscard]] AccessShareLocks& get_table_locks() const { return table_locks_; }
  // Whether `entry` has received its name since clear_new_names.
  [[nodiscard]] bool has_new_name(const RelationDescriptor& entry) const {
    return std::ranges::count(new_names_, entry.get_qualified_name()) > 0;
  }
  // Increases whenever the session's own changes do, or are undone.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }

 private:
  [[nodiscard]] bool is_lookup_blocked(const CatalogKey& key, Source source);
  // Waits for the validation of the cache, and for the pending changes of `key`.
  Task<> prepare_lookup(const CatalogKey& key, Source source);
  // These two take the key of an OID.
  Task<DescriptorPtr> lock_object(CatalogKey key, EntryLock mode);
  Task<DescriptorPtr> lock_row(const CatalogKey& key, EntryLock mode);
  // Takes EntryLock::kReference, and returns false if there is no such entry.
  Task<bool> retain_row(const CatalogKey& key);
  // Throws 40001 if a new dependency has been dropped, or a named type has changed, since `entry`
  // was bound.
  Task<> retain_dependencies(const RelationDescriptor* old_entry, const RelationDescriptor& entry);
  Task<> assign_oids(RelationDescriptor& entry);
  void record_name_changes(const RelationDescriptor* old_entry,
                           const RelationDescriptor* new_entry);
  // Sets both keys of `entry` in `changes_` to `value`.
  void record_change(const RelationDescriptor& entry, const DescriptorPtr& value);
  // Whether `key` names the session's temporary schema or an entry in it.
  [[nodiscard]] bool is_temporary_name(const CatalogKey& key) const;
  // Throws 54000 if the change would take the large entries beyond their share of the budget.
  Task<> check_entry_growth(const RelationDescriptor* old_entry,
                            const RelationDescriptor& new_entry);
  // Throws 54000 if `growth` takes the entries above `min_entry_size` past `max_size` bytes.
  Task<> check_total_size(const RelationDescriptor& new_entry, int64_t growth,
                          int64_t min_entry_size, size_t max_size);
  // Changes the rows from those of `old_entry` to those of `new_entry`. Either can be null.
  Task<> write_rows(const RelationDescriptor* old_entry, DescriptorPtr new_entry);

  LoopContext& loop_;
  SessionTransaction& transaction_;
  AccessShareLocks& table_locks_;
  CatalogChanges changes_;
  std::vector<QualifiedName> new_names_;
  uint64_t change_count_ = 0;
  TemporarySchema temporary_schema_;
  std::set<RelationId> created_ids_;
  std::vector<RelationId> unreadable_index_ids_;
  std::set<RelationId> locked_ids_;
  // A superset of the dependency rows that the transaction has added: (referenced, dependent) OIDs.
  std::set<std::pair<uint32_t, uint32_t>> new_dependencies_;
  // The changed entries of `temporary_schema_`, which no other session caches.
  std::set<uint32_t> temporary_oids_;
};

}  // namespace tessera
