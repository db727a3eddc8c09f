// tessera_hot_keys.

#include "coordinator/introspection/monitoring/relation_resolver.h"
#include "coordinator/introspection/monitoring/worker_query.h"
#include "coordinator/state/session_context.h"
#include "sql/functions/quoting.h"
#include "sql/plan/speculative_update.h"
#include "transaction/monitoring.pb.h"

namespace tessera {
namespace {

// The view is an estimate, so it omits a worker that is slow.
constexpr Duration kHotKeyTimeout = 500ms;
// The fraction of a row's locks that must have queued for a suggestion.
constexpr double kMinQueuedFraction = 0.2;

std::optional<std::string> suggest_statement(const RelationObject& relation,
                                             const proto::HotKeyResponse::Key& key) {
  if (key.queued_updates_per_second() <= kMinQueuedFraction * key.locks_per_second() ||
      has_speculation_option(*relation.descriptor)) {
    return std::nullopt;
  }
  return fmt::format("ALTER TABLE {}.{} SET ({} = true)", quote_identifier(relation.schema->name),
                     quote_identifier(relation.name), kSpeculationOptionName);
}

Task<> write_hot_keys(SessionContext& session, SystemRows& rows) {
  auto merged = co_await query_workers<proto::HotKeyResponse>(session.loop, proto::HotKeyRequest(),
                                                              kHotKeyTimeout);
  const RelationResolver resolver = co_await RelationResolver::load_relations(session);
  auto& keys = *merged.response.mutable_keys();
  std::sort(keys.pointer_begin(), keys.pointer_end(), [](const auto* left, const auto* right) {
    return left->reads_per_second() + left->locks_per_second() >
           right->reads_per_second() + right->locks_per_second();
  });
  for (const proto::HotKeyResponse::Key& key : keys) {
    const RelationObject* relation = resolver.find_relation(key.relation_id());
    if (relation == nullptr) continue;
    rows.add_values({relation->oid, relation->schema->name, relation->name,
                     resolver.format_key(*relation, key.key()), key.shard_id(),
                     key.reads_per_second(), key.locks_per_second(),
                     suggest_statement(*relation, key)});
  }
}

}  // namespace

void add_hot_key_view(SystemTableList& list) {
  list.add_session_view("tessera_hot_keys",
                        "relid oid, schemaname name, relname name, key text, shard_id int8, "
                        "reads_per_second float8, locks_per_second float8, suggestion text",
                        write_hot_keys);
}

}  // namespace tessera
