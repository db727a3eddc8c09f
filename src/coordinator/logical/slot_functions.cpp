// The SQL functions of replication slots and their positions.

#include "changes/resolved_timestamp.h"
#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "coordinator/logical/slot_commands.h"
#include "types/array.h"

namespace tessera {
namespace {

Value make_slot_result(const Value& name, Lsn lsn) {
  return make_array(Row{name, make_lsn_value(lsn)});
}

Task<Value> call_current_lsn(SessionContext& session, CatalogCall /*call*/) {
  co_return make_lsn_value(co_await fetch_current_lsn(session));
}

Task<Value> call_create_slot(SessionContext& session, CatalogCall call) {
  co_await require_replication_privilege(session, "use replication slots");
  validate_output_plugin(call.arguments[1].get_string());
  if (call.arguments[3].get_bool())
    throw SqlError(SqlState::kFeatureNotSupported, "two-phase replication slots are not supported");
  const Timestamp snapshot =
      co_await create_slot(session, std::string(call.arguments[0].get_string()),
                           /*is_temporary=*/call.arguments[2].get_bool());
  co_return make_slot_result(call.arguments[0], convert_position_to_lsn(snapshot + 1));
}

Task<Value> call_advance_slot(SessionContext& session, CatalogCall call) {
  co_await require_replication_privilege(session, "use replication slots");
  Lsn lsn = get_lsn(call.arguments[1]);
  if (lsn == 0) throw SqlError(SqlState::kInvalidParameterValue, "invalid target WAL LSN");
  const Lsn current_lsn = co_await fetch_current_lsn(session);
  if (upgrade_lsn(lsn) > current_lsn) lsn = current_lsn;
  // No slot may be ahead of the resolved timestamp, because workers release the changes before it.
  ResolvedTimestampTracker& resolved = *session.loop.resolved_timestamp;
  while (resolved.get_timestamp() + 1 < convert_lsn_to_position(lsn)) {
    co_await resolved.wait_for_advance();
    session.transaction.throw_if_canceled();
  }
  ReplicationSlot slot =
      co_await acquire_slot(session, std::string(call.arguments[0].get_string()));
  const Lsn old_lsn = slot.confirmed_lsn;
  const bool is_behind_slot = upgrade_lsn(lsn) < upgrade_lsn(old_lsn);
  if (upgrade_lsn(lsn) > upgrade_lsn(old_lsn)) slot.confirmed_lsn = lsn;
  if (!co_await release_slot(session, slot)) {
    throw SqlError(SqlState::kObjectInUse,
                   R"(another session has taken over replication slot "{}")", slot.name);
  }
  if (is_behind_slot) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "cannot advance replication slot to {}, minimum is {}", format_lsn(lsn),
                   format_lsn(old_lsn));
  }
  co_return make_slot_result(call.arguments[0], lsn);
}

Task<Value> call_drop_slot(SessionContext& session, CatalogCall call) {
  co_await require_replication_privilege(session, "use replication slots");
  co_await drop_slot(session, std::string(call.arguments[0].get_string()), /*waits=*/false);
  co_return Value::from_string("");
}

}  // namespace

void add_slot_functions(CatalogFunctionList& list) {
  using enum TypeId;
  for (const char* name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"})
    list.add_waiting_function(name, {}, kPgLsn, call_current_lsn);
  list.add_waiting_function("pg_create_logical_replication_slot", {kName, kName, kBool, kBool},
                            kRecord, call_create_slot);
  FunctionSignature& creation = list.functions.back().definition;
  creation.set_parameters({"slot_name", "plugin", "temporary", "twophase"},
                          Row(2, Value::from_bool(false)));
  creation.result_fields = {{"slot_name", kName}, {"lsn", kPgLsn}};
  list.add_waiting_function("pg_replication_slot_advance", {kName, kPgLsn}, kRecord,
                            call_advance_slot);
  list.functions.back().definition.result_fields = {{"slot_name", kName}, {"end_lsn", kPgLsn}};
  list.add_waiting_function("pg_drop_replication_slot", {kName}, kVoid, call_drop_slot);
}

}  // namespace tessera
