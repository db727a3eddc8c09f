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

constexpr std::string_view kOptionCondition =
    "Run the suggestion only if the table's row locks protect nothing outside their transaction, "
    "such as a file or work on another connection. Otherwise send the transaction in one piece, "
    "or update this row last.";
constexpr std::string_view kLateUpdateAdvice =
    "Transactions lock this row and update it later, as with SELECT FOR UPDATE. Use one "
    "UPDATE t SET c = c - $1 WHERE id = $2 AND c >= $1 RETURNING ... instead. No table option "
    "helps before that.";

struct Advice {
  std::optional<std::string> statement{};
  std::optional<std::string> text{};
};

Advice choose_advice(const RelationObject& relation, const proto::HotKeyResponse::Key& key) {
  const double min_rate = kMinQueuedFraction * key.locks_per_second();
  if (key.late_updates_per_second() > std::max(min_rate, key.queued_updates_per_second() / 2))
    return {.text = std::string(kLateUpdateAdvice)};
  if (key.queued_updates_per_second() <= min_rate || has_speculation_option(*relation.descriptor))
    return {};
  return {fmt::format("ALTER TABLE {}.{} SET ({} = true)", quote_identifier(relation.schema->name),
                      quote_identifier(relation.name), kSpeculationOptionName),
          std::string(kOptionCondition)};
}

Task<> write_hot_keys(SessionContext& session, SystemRows& rows) {
  auto merged = co_await query_workers<proto::HotKeyResponse>(session.loop, proto::HotKeyRequest(),
                                                              kHotKeyTimeout);
  const RelationResolver resolver = co_await RelationResolver::load_relations(session);
  auto& keys = *merged.response.mutable_keys();
  const auto get_rank = [](const proto::HotKeyResponse::Key* key) {
    return std::pair(key->waits_per_second(), key->reads_per_second() + key->locks_per_second());
  };
  std::sort(keys.pointer_begin(), keys.pointer_end(),
            [&](const auto* left, const auto* right) { return get_rank(left) > get_rank(right); });
  for (const proto::HotKeyResponse::Key& key : keys) {
    const RelationObject* relation = resolver.find_relation(key.relation_id());
    if (relation == nullptr) continue;
    const Advice advice = choose_advice(*relation, key);
    rows.add_values({relation->oid, relation->schema->name, relation->name,
                     resolver.format_key(*relation, key.key()), key.shard_id(),
                     key.reads_per_second(), key.locks_per_second(), advice.statement,
                     key.waits_per_second(), advice.text});
  }
}

}  // namespace

void add_hot_key_view(SystemTableList& list) {
  list.add_session_view("tessera_hot_keys",
                        "relid oid, schemaname name, relname name, key text, shard_id int8, "
                        "reads_per_second float8, locks_per_second float8, suggestion text, "
                        "waits_per_second float8, advice text",
                        write_hot_keys);
}

}  // namespace tessera
