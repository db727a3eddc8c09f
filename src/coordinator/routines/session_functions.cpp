#include "coordinator/routines/session_functions.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/backup/backup_records.h"
#include "coordinator/backup/backup_service.h"
#include "coordinator/backup/standby_state.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/commands/ddl/search_configurations.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/indexes/index_storage.h"
#include "coordinator/commands/replica_check.h"
#include "coordinator/commands/roles/command_authorization.h"
#include "coordinator/introspection/monitoring/lock_views.h"
#include "coordinator/introspection/monitoring/statistics_views.h"
#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "coordinator/routines/admin_requests.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/status_lookup.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/state/session_computation.h"
#include "coordinator/state/session_identity.h"
#include "coordinator/state/stored_settings.h"
#include "sql/binder/expression_builder.h"
#include "sql/functions/casts.h"
#include "types/array.h"
#include "types/distribution.h"
#include "types/oid_alias.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

struct Call {
  SessionContext& session;
  const SessionFunction& function;
  std::span<const Value> arguments;

  [[nodiscard]] std::string_view get_text(size_t index) const {
    return arguments[index].get_string();
  }
};
using Implementation = Task<Value> (*)(Call call);

Value make_void() { return Value::from_string(""); }

SequenceArgument get_sequence_argument(const Call& call) {
  const SessionFunctionDefinition& function = get_session_functions()[call.function.id];
  if (function.takes_sequence_oid) {
    return {.oid = static_cast<uint32_t>(call.arguments[0].get_integer()),
            .needs_privilege = !function.is_identity_default};
  }
  // See format_sequence_parameter.
  const std::string_view text = call.get_text(0);
  if (text.starts_with('\0')) return {.oid = get_alias_oid(Value::from_string(text.substr(1)))};
  if (const PortalNames* names = call.session.statement->portal_names) {
    if (const uint32_t oid = names->find_sequence_oid(text)) return {.oid = oid};
  }
  return {.name = text};
}

Task<DescriptorPtr> resolve_table(SessionContext& session, std::string_view text) {
  const ast::TableName table = co_await parse_authorized_name(session, text);
  DescriptorPtr relation = co_await session.catalog.find_table(table);
  if (!relation) throw make_undefined_table_error(table);
  co_return relation;
}

// The arguments are a table name and a value of its distribution column.
Task<ShardId> route_arguments(Call call) {
  const DescriptorPtr relation = co_await resolve_table(call.session, call.get_text(0));
  if (!relation->is_hash_distributed()) co_return relation->placement.shard_id;
  const DataType column_type = relation->columns[relation->placement.distribution_column].type;
  // A string literal has been resolved as text.
  const TypeId value_type = call.function.argument_types[1];
  const std::optional<Cast> cast =
      find_cast(value_type == TypeId::kText ? TypeId::kUnknown : value_type, column_type,
                CastContext::kAssignment);
  if (!cast) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(distribution column of table "{}" is of type {} but value is of type {})",
                   relation->name, format_type_name(column_type), format_type_name(value_type));
  }
  co_return get_shard_for_value(
      apply_cast(*cast, call.arguments[1], call.session.transaction.get_format_context()),
      call.session.loop.cluster_view.get_shard_count());
}

Task<Value> get_shard_id(Call call) {
  co_return Value::from_integer(co_await route_arguments(call));
}

// The function's own statements would replace the snapshot that the calling statement reads with.
void reject_statement_with_tables(const SessionContext& session, std::string_view function_name) {
  if (!session.statement->uses_tables) return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "{}() in a statement that uses a table is not supported", function_name);
}

// Citus's argument, with 0 for its default. It affects no result, so another count is only
// reported.
void check_shard_count(SessionContext& session, int64_t shard_count) {
  constexpr int64_t kMaxCitusShardCount = 64000;
  if (shard_count < 0 || shard_count > kMaxCitusShardCount) {
    throw SqlError(SqlState::kInvalidParameterValue, "shard_count {} is not between 1 and {}",
                   shard_count, kMaxCitusShardCount);
  }
  const int64_t actual_count = session.loop.cluster_view.get_shard_count();
  if (shard_count == 0 || shard_count == actual_count) return;
  session.send_notice(NoticeSeverity::kNotice,
                      {SqlState::kSuccessfulCompletion,
                       "the table gets the cluster's {} shards instead of shard_count {}",
                       actual_count, shard_count});
}

Task<Value> create_distributed_table(Call call) {
  reject_statement_with_tables(call.session, call.function.name);
  check_shard_count(call.session, call.arguments[3].get_integer());
  DescriptorPtr colocated_table;
  if (call.get_text(2) != "default" && call.get_text(2) != "none") {
    colocated_table = co_await resolve_table(call.session, call.get_text(2));
  }
  const ast::TableName name = co_await parse_authorized_name(call.session, call.get_text(0));
  const SessionCatalog::CommandScope scope(call.session.catalog);
  co_await require_table_ownership(call.session, name);
  co_await distribute_table(call.session, name, std::string(call.get_text(1)), colocated_table,
                            call.function.name.ends_with("_concurrently"));
  co_return make_void();
}

Task<Value> get_search_mapping(Call call) {
  const SearchMapping mapping =
      co_await resolve_search_configuration(call.session, parse_table_name(call.get_text(0)));
  co_return Value::from_integer(mapping.get_code());
}

Task<Value> call_undistribute_table(Call call) {
  reject_statement_with_tables(call.session, "undistribute_table");
  const ast::TableName name = co_await parse_authorized_name(call.session, call.get_text(0));
  const SessionCatalog::CommandScope scope(call.session.catalog);
  co_await require_table_ownership(call.session, name);
  co_await undistribute_table(call.session, name);
  co_return make_void();
}

Task<Value> create_reference_table(Call call) {
  reject_statement_with_tables(call.session, "create_reference_table");
  const ast::TableName name = co_await parse_authorized_name(call.session, call.get_text(0));
  const SessionCatalog::CommandScope scope(call.session.catalog);
  co_await require_table_ownership(call.session, name);
  co_await mark_reference_table(call.session, name);
  co_return make_void();
}

template <auto kCheckTable>
Task<Value> run_table_check(Call call) {
  reject_statement_with_tables(call.session, call.function.name);
  const ast::TableName name = co_await parse_authorized_name(call.session, call.get_text(0));
  const DescriptorPtr table =
      co_await call.session.catalog.find_table(name, SessionCatalog::Source::kCatalog);
  if (!table || table->kind != RelationKind::kTable) throw make_undefined_table_error(name);
  (co_await call.session.access.load_rights()).require_ownership(*table);
  if (can_be_lost(call.session.loop, *table))
    co_await reject_lost_table(call.session.loop, call.session.transaction, *table);
  co_return Value::from_integer(co_await kCheckTable(call.session, table));
}

Task<Value> run_backup_request(Call call) {
  reject_statement_with_tables(call.session, call.function.name);
  (co_await call.session.access.load_rights()).require_superuser("back up or restore a cluster");
  const proto::BackupResponse response = co_await handle_backup_request(
      call.session, parse_backup_message<proto::BackupRequest>(call.get_text(0)));
  co_return Value::from_string(response.SerializeAsString());
}

Task<Value> is_in_recovery(Call call) {
  co_return Value::from_bool(call.session.loop.cluster_view.get_map().is_standby);
}

Task<Value> fetch_replay_timestamp(Call call) {
  const std::optional<proto::StandbyState> state = co_await read_standby_state(call.session.loop);
  if (!state) co_return Value();
  co_return Value::from_integer(
      convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(state->position().wall_time())));
}

Task<Value> run_promotion(Call call) {
  (co_await call.session.access.load_rights()).require_superuser("promote a standby");
  co_await promote_standby(call.session);
  co_return Value::from_bool(true);
}

Task<Value> run_catalog_check(Call call) {
  reject_statement_with_tables(call.session, call.function.name);
  (co_await call.session.access.load_rights()).require_superuser("check the catalog");
  co_return Value::from_integer(co_await check_catalog_replicas(call.session));
}

Task<Value> get_current_transaction_id(Call call) {
  const TransactionId id =
      co_await call.session.transaction.get_distributed_transaction().acquire_transaction_id();
  co_return Value::from_integer(static_cast<int64_t>(id));
}

Task<Value> reserve_transaction_id(Call call) {
  std::optional<ShardId> home_shard;
  if (!call.arguments.empty()) home_shard = co_await route_arguments(call);
  const TransactionId id =
      call.session.transaction.get_distributed_transaction().reserve_next_transaction_id(
          home_shard);
  co_return Value::from_integer(static_cast<int64_t>(id));
}

template <bool kForcesAbort>
Task<Value> resolve_transaction_status(Call call) {
  if constexpr (kForcesAbort) {
    // The transaction can be any role's.
    if (!(co_await call.session.access.load_rights()).has_rights_of(kSignalBackendRoleOid)) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     "must be a member of pg_signal_backend to call tessera_resolve_xact")
          .with_hint("Every role can call pg_xact_status.");
    }
  }
  const Value argument = call.function.argument_types[0] == TypeId::kText
                             ? parse_text_value(call.get_text(0), TypeId::kXid8, {})
                             : call.arguments[0];
  const auto id = static_cast<TransactionId>(argument.get_integer());
  // PostgreSQL's bootstrap and frozen transactions.
  if (id == 1 || id == 2) co_return Value::from_string("committed");
  if (get_id_block(id) <= call.session.loop.cluster_view.get_map().skipped_id_block)
    co_return Value();
  if (argument.get_integer() < 0 ||
      get_home_shard(id) >= call.session.loop.cluster_view.get_shard_count()) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "transaction ID {} was not assigned by this cluster", id);
  }
  switch (co_await look_up_status(call.session, id, kForcesAbort)) {
    case TransactionStatus::kInProgress:
      co_return Value::from_string("in progress");
    case TransactionStatus::kCommitted:
      co_return Value::from_string("committed");
    case TransactionStatus::kAborted:
      co_return Value::from_string("aborted");
    case TransactionStatus::kUnknown:
      break;
  }
  co_return Value();
}

Task<Value> sleep_for_seconds(Call call) {
  // About 100 years, which keeps the deadline within the range of the clock.
  constexpr double kMaxSeconds = 3e9;
  const double seconds = call.arguments[0].get_float();
  if (seconds > 0) {
    co_await call.session.transaction.sleep_for(
        std::chrono::ceil<Duration>(std::chrono::duration<double>(std::min(seconds, kMaxSeconds))));
  }
  co_return make_void();
}

// The arguments are a shard id, a node name, or both in that order. A rebalance returns its number
// of moves. Cancellation of the statement ends only the wait.
template <proto::AdminRequest::Kind kKind>
Task<Value> run_admin_function(Call call) {
  (co_await call.session.access.load_rights()).require_superuser("call " + call.function.name);
  proto::AdminRequest request;
  request.set_kind(kKind);
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (call.function.argument_types[index] == TypeId::kText) {
      request.set_node_name(std::string(call.get_text(index)));
    } else if (kKind == proto::AdminRequest::SET_REPLICA_COUNT) {
      request.set_replica_count(call.arguments[index].get_integer());
    } else if (kKind == proto::AdminRequest::SKIP_TRANSACTION_IDS) {
      request.set_transaction_id(call.arguments[index].get_integer());
    } else {
      request.set_shard_id(call.arguments[index].get_integer());
    }
  }
  const proto::AdminResponse response = co_await run_session_admin_request(call.session, request);
  co_return kKind == proto::AdminRequest::REBALANCE
      ? Value::from_integer(response.operation().move_count())
      : make_void();
}

Task<Value> get_current_setting(Call call) {
  const SessionSettings& settings = call.session.settings;
  if (call.arguments[1].get_bool() && !settings.find_setting(call.get_text(0))) co_return Value();
  co_return Value::from_string(settings.get_setting(call.get_text(0)));
}

Task<Value> change_setting(Call call) {
  if (call.arguments[0].is_null()) {
    throw SqlError(SqlState::kNullValueNotAllowed, "SET requires parameter name");
  }
  const std::string name(call.get_text(0));
  std::optional<std::string> value;
  if (!call.arguments[1].is_null()) value = call.get_text(1);
  if (is_role_setting(name)) {
    co_await change_role_setting(call.session, name, value, call.arguments[2].is_true());
  } else {
    if (!call.session.settings.keeps_default_replication_role(name, value))
      co_await authorize_setting(call.session, name);
    call.session.settings.change_setting(name, value, call.arguments[2].is_true());
  }
  co_return Value::from_string(call.session.settings.get_setting(call.get_text(0)));
}

Task<Value> set_similarity_limit(Call call) {
  call.session.settings.change_setting("pg_trgm.similarity_threshold",
                                       format_value(call.arguments[0], TypeId::kFloat4),
                                       /*is_local=*/false);
  co_return call.arguments[0];
}

Task<Value> call_nextval(Call call) {
  co_return Value::from_integer(
      co_await advance_sequence(call.session, get_sequence_argument(call)));
}

Task<Value> call_currval(Call call) {
  co_return Value::from_integer(
      co_await get_current_sequence_value(call.session, get_sequence_argument(call)));
}

Task<Value> call_lastval(Call call) {
  co_return Value::from_integer(co_await get_last_sequence_value(call.session));
}

Task<Value> call_setval(Call call) {
  co_await set_sequence_value(call.session, get_sequence_argument(call),
                              call.arguments[1].get_integer(), call.arguments[2].get_bool());
  co_return call.arguments[1];
}

Task<Value> get_sequence_last_value(Call call) {
  const SequencePosition position = co_await read_sequence_position(
      call.session, get_sequence_argument(call), /*follows_name=*/false);
  co_return position.is_called ? Value::from_integer(position.last_value) : Value();
}

// Returns a column of the sequence as a relation: is_called or last_value, by the result type.
Task<Value> get_sequence_column(Call call) {
  const SequencePosition position = co_await read_sequence_position(
      call.session, get_sequence_argument(call), /*follows_name=*/true);
  co_return call.function.result_type == TypeId::kBool ? Value::from_bool(position.is_called)
                                                       : Value::from_integer(position.last_value);
}

Task<Value> get_serial_sequence(Call call) {
  const DescriptorPtr table = co_await resolve_table(call.session, call.get_text(0));
  const std::optional<std::string> name =
      co_await find_owned_sequence(call.session, *table, call.get_text(1));
  co_return name ? Value::from_string(*name) : Value();
}

template <bool kIsShared>
AdvisoryLocks::LockId get_advisory_lock_id(Call call) {
  return {encode_advisory_key(call.session.catalog.get_database_oid(), call.arguments), kIsShared};
}

template <bool kIsShared, auto kAcquire>
Task<Value> acquire_advisory_lock(Call call) {
  const bool waits = call.function.result_type == TypeId::kVoid;
  const bool is_acquired = co_await (call.session.advisory_locks.*kAcquire)(
      get_advisory_lock_id<kIsShared>(call), waits);
  co_return waits ? make_void() : Value::from_bool(is_acquired);
}

template <bool kIsShared>
Task<Value> release_advisory_lock(Call call) {
  const bool was_held = co_await call.session.advisory_locks.release_session_lock(
      get_advisory_lock_id<kIsShared>(call));
  if (!was_held) {
    call.session.send_notice(NoticeSeverity::kWarning,
                             {SqlState::kWarning, "you don't own a lock of type {}",
                              kIsShared ? "ShareLock" : "ExclusiveLock"});
  }
  co_return Value::from_bool(was_held);
}

Task<Value> release_advisory_locks(Call call) {
  co_await call.session.advisory_locks.release_session_locks();
  co_return make_void();
}

Task<Value> add_notification(Call call) {
  call.session.notifications.add_notification(call.arguments[0].is_null() ? "" : call.get_text(0),
                                              call.arguments[1].is_null() ? "" : call.get_text(1));
  co_return make_void();
}

Task<Value> list_listening_channels(Call call) {
  Row channels;
  for (const std::string& channel : call.session.notifications.list_channels())
    channels.push_back(Value::from_string(channel));
  co_return make_array(channels);
}

Task<Value> fetch_notification_queue_usage(Call call) {
  co_return Value::from_float(co_await call.session.notifications.fetch_queue_usage());
}

// Returns the host or the port, by the result type.
template <const SocketAddress SessionContext::* kAddress>
Task<Value> get_connection_address(Call call) {
  const auto& [host, port] = call.session.*kAddress;
  if (host.empty()) co_return Value();
  if (call.function.result_type == TypeId::kInt4) co_return Value::from_integer(port);
  // A link-local address ends with its interface.
  co_return parse_text_value(host.substr(0, host.find('%')), TypeId::kInet, {});
}

Task<Value> get_trigger_depth(Call call) {
  co_return Value::from_integer(call.session.statement->trigger_depth);
}

Task<Value> find_denied_function(Call call) {
  const RoleRights rights = co_await call.session.access.load_rights();
  if (rights.is_superuser()) co_return Value();
  const DescriptorPtr entry =
      co_await call.session.catalog.find_object(call.arguments[0].get_integer());
  const bool is_denied = entry && entry->kind == RelationKind::kRoutine &&
                         (rights.get_privileges(*entry) & kExecutePrivilege) == 0;
  co_return is_denied ? Value::from_string(entry->name) : Value();
}

Task<Value> get_process_id(Call call) { co_return Value::from_integer(call.session.process_id); }

template <bool kIsTermination>
Task<Value> signal_backend(Call call) {
  co_return Value::from_bool(co_await signal_session(
      call.session, static_cast<int32_t>(call.arguments[0].get_integer()), kIsTermination));
}

Task<Value> list_blocking_process_ids(Call call) {
  return find_blocking_process_ids(call.session,
                                   static_cast<int32_t>(call.arguments[0].get_integer()));
}

Task<Value> reload_configuration(Call call) {
  co_await reload_system_settings(call.session);
  co_return Value::from_bool(true);
}

Task<Value> reset_statistics(Call call) {
  co_await reset_statement_statistics(
      call.session, {call.arguments[0].get_integer(), call.arguments[1].get_integer(),
                     call.arguments[2].get_integer()});
  co_return make_void();
}

// Another session can have renamed the role.
Task<Value> get_role_name(SessionContext& session, RoleIdentity identity) {
  if (identity.oid == kBootstrapRoleOid) co_return Value::from_string(identity.name);
  const auto roles = co_await session.access.load_roles();
  const proto::Role* role = roles->find_role(identity.oid);
  co_return Value::from_string(role == nullptr ? identity.name : role->name());
}

Task<Value> get_current_user(Call call) {
  return get_role_name(call.session, call.session.settings.get_current_role());
}

Task<Value> get_session_user(Call call) {
  return get_role_name(call.session, call.session.settings.get_values().session_role);
}

Task<Value> get_database(Call call) {
  co_return Value::from_string(call.session.catalog.get_database_name());
}

Task<Value> get_schema(Call call) {
  const std::vector<std::string> names = co_await call.session.catalog.list_current_schemas();
  co_return names.empty() ? Value() : Value::from_string(names.front());
}

// The catalog functions come first in the FunctionTable.
Task<Value> call_catalog_function(Call call) {
  const CatalogFunction& function = get_catalog_functions()[call.function.id];
  const auto catalog = co_await call.session.system_catalog.load_reader();
  const CatalogCall catalog_call{*catalog, call.function, call.arguments};
  if (function.compute_result == nullptr)
    co_return co_await function.fetch_result(call.session, catalog_call);
  if (!function.can_be_long()) co_return function.compute_result(catalog_call);
  Value result;
  co_await run_session_computation(call.session,
                                   [&] { result = function.compute_result(catalog_call); });
  co_return result;
}

StateAccess get_builtin_state_access(std::string_view name) {
  if (name == "currval" || name == "lastval") return StateAccess::kReadsSequence;
  if (name == "set_limit") return StateAccess::kOpaque;
  if (name == "nextval") return StateAccess::kAdvancesSequence;
  if (name == "setval") return StateAccess::kSetsSequence;
  return name == "set_config" ? StateAccess::kChangesSetting : StateAccess::kNone;
}

// SessionFunction::id is an index in both vectors.
class FunctionTable {
 public:
  FunctionTable();

  std::vector<SessionFunctionDefinition> definitions;
  std::vector<Implementation> implementations;

 private:
  SessionFunctionDefinition& add_function(std::string name, std::vector<TypeId> argument_types,
                                          TypeId result_type, Volatility volatility,
                                          Implementation implementation) {
    SessionFunctionDefinition& definition = definitions.emplace_back();
    definition.signature = fmt::format(
        "{}({})", name, absl::StrJoin(argument_types, ",", [](std::string* output, TypeId type) {
          *output += get_type_info(type).name;
        }));
    definition.name = std::move(name);
    definition.argument_types = std::move(argument_types);
    definition.result_type = result_type;
    definition.volatility = volatility;
    definition.state_access = get_builtin_state_access(definition.name);
    definition.id = implementations.size();
    implementations.push_back(implementation);
    return definition;
  }

  template <bool kIsShared>
  void add_advisory_functions() {
    using enum TypeId;
    const auto add_overloads = [&](std::string name, TypeId result_type,
                                   Implementation implementation) {
      if (kIsShared) name += "_shared";
      add_function(name, {kInt8}, result_type, Volatility::kVolatile, implementation);
      add_function(name, {kInt4, kInt4}, result_type, Volatility::kVolatile, implementation);
    };
    const auto for_session = acquire_advisory_lock<kIsShared, &AdvisoryLocks::acquire_session_lock>;
    const auto for_transaction =
        acquire_advisory_lock<kIsShared, &AdvisoryLocks::acquire_transaction_lock>;
    add_overloads("pg_advisory_lock", kVoid, for_session);
    add_overloads("pg_try_advisory_lock", kBool, for_session);
    add_overloads("pg_advisory_xact_lock", kVoid, for_transaction);
    add_overloads("pg_try_advisory_xact_lock", kBool, for_transaction);
    add_overloads("pg_advisory_unlock", kBool, release_advisory_lock<kIsShared>);
  }
};

FunctionTable::FunctionTable() {
  using enum TypeId;
  using enum Volatility;
  for (const CatalogFunction& function : get_catalog_functions()) {
    const SessionFunctionDefinition& model = function.definition;
    auto& definition = add_function(model.name, model.argument_types, model.result_type,
                                    model.volatility, call_catalog_function);
    definition.is_strict = model.is_strict;
    definition.set_parameters(model.argument_names, model.default_arguments);
    definition.result_fields = model.result_fields;
  }
  for (const char* name : {"create_distributed_table", "create_distributed_table_concurrently"}) {
    auto& distribute = add_function(name, {kText, kText, kText, kInt4}, kVoid, kVolatile,
                                    create_distributed_table);
    distribute.argument_names = {"table_name", "distribution_column", "colocate_with",
                                 "shard_count"};
    distribute.default_arguments = {Value::from_string("default"), Value::from_integer(0)};
  }
  add_function(std::string(kSearchMappingFunctionName), {kText}, kInt8, kStable,
               get_search_mapping);
  add_function("undistribute_table", {kText}, kVoid, kVolatile, call_undistribute_table)
      .argument_names = {"table_name"};
  add_function("create_reference_table", {kText}, kVoid, kVolatile, create_reference_table);
  for (const TypeInfo& type : get_all_types()) {
    if (!is_column_type(type.id)) continue;
    add_function("get_shard_id_for_distribution_column", {kText, type.id}, kInt8, kStable,
                 get_shard_id);
    add_function("tessera_next_xact_id", {kText, type.id}, kInt8, kVolatile,
                 reserve_transaction_id);
  }

  add_function("tessera_check_indexes", {kText}, kInt8, kVolatile, run_table_check<check_indexes>);
  add_function("tessera_check_replicas", {kText}, kInt8, kVolatile,
               run_table_check<check_table_replicas>);
  add_function("tessera_check_replicas", {}, kInt8, kVolatile, run_catalog_check);
  add_function("tessera_next_xact_id", {}, kInt8, kVolatile, reserve_transaction_id);
  add_function("pg_current_xact_id", {}, kXid8, kStable, get_current_transaction_id);
  add_function("txid_current", {}, kInt8, kStable, get_current_transaction_id);
  add_function("pg_xact_status", {kXid8}, kText, kVolatile, resolve_transaction_status<false>);
  add_function("txid_status", {kInt8}, kText, kVolatile, resolve_transaction_status<false>);
  for (const TypeId type : {kXid8, kInt8, kText}) {
    add_function("tessera_resolve_xact", {type}, kText, kVolatile,
                 resolve_transaction_status<true>);
  }

  using proto::AdminRequest;
  add_function("tessera_move_shard", {kInt8, kText}, kVoid, kVolatile,
               run_admin_function<AdminRequest::MOVE_SHARD>)
      .argument_names = {"shard_id", "worker_name"};
  add_function("tessera_cancel_move", {kInt8}, kVoid, kVolatile,
               run_admin_function<AdminRequest::CANCEL_MOVE>)
      .argument_names = {"shard_id"};
  add_function("tessera_cancel_all_moves", {}, kVoid, kVolatile,
               run_admin_function<AdminRequest::CANCEL_ALL_MOVES>);
  add_function("tessera_rebalance", {}, kInt8, kVolatile,
               run_admin_function<AdminRequest::REBALANCE>);
  add_function("tessera_set_replica_count", {kInt4}, kVoid, kVolatile,
               run_admin_function<AdminRequest::SET_REPLICA_COUNT>);
  add_function("tessera_pause_balancing", {}, kVoid, kVolatile,
               run_admin_function<AdminRequest::PAUSE_BALANCING>);
  add_function("tessera_resume_balancing", {}, kVoid, kVolatile,
               run_admin_function<AdminRequest::RESUME_BALANCING>);
  add_function("tessera_drain_worker", {kText}, kVoid, kVolatile,
               run_admin_function<AdminRequest::DRAIN_WORKER>)
      .argument_names = {"worker_name"};
  add_function("tessera_activate_worker", {kText}, kVoid, kVolatile,
               run_admin_function<AdminRequest::ACTIVATE_WORKER>)
      .argument_names = {"worker_name"};
  add_function("tessera_remove_node", {kText}, kVoid, kVolatile,
               run_admin_function<AdminRequest::REMOVE_NODE>)
      .argument_names = {"node_name"};
  add_function("tessera_backup_request", {kBytea}, kBytea, kVolatile, run_backup_request);
  add_function("pg_is_in_recovery", {}, kBool, kVolatile, is_in_recovery);
  add_function("pg_last_xact_replay_timestamp", {}, kTimestamptz, kVolatile,
               fetch_replay_timestamp);
  add_function("pg_promote", {}, kBool, kVolatile, run_promotion);
  add_function("tessera_skip_xact_ids", {kInt8}, kVoid, kVolatile,
               run_admin_function<AdminRequest::SKIP_TRANSACTION_IDS>);

  for (const TypeId type : {kText, kOid}) {
    const size_t first_index = definitions.size();
    add_function("nextval", {type}, kInt8, kVolatile, call_nextval);
    add_function("currval", {type}, kInt8, kVolatile, call_currval);
    add_function("setval", {type, kInt8, kBool}, kInt8, kVolatile, call_setval)
        .default_arguments = {Value::from_bool(true)};
    add_function("pg_sequence_last_value", {type}, kInt8, kVolatile, get_sequence_last_value);
    add_function("tessera_sequence_position", {type}, kInt8, kVolatile, get_sequence_column);
    add_function("tessera_sequence_is_called", {type}, kBool, kVolatile, get_sequence_column);
    if (type == kText) continue;
    add_function("nextval", {kOid}, kInt8, kVolatile, call_nextval).is_identity_default = true;
    for (auto& definition : std::span(definitions).subspan(first_index))
      definition.takes_sequence_oid = true;
    definitions.back().signature = "identity nextval(oid)";
  }
  add_function("lastval", {}, kInt8, kVolatile, call_lastval);
  add_function("pg_get_serial_sequence", {kText, kText}, kText, kStable, get_serial_sequence);

  add_function("pg_sleep", {kFloat8}, kVoid, kVolatile, sleep_for_seconds);
  add_function("current_setting", {kText, kBool}, kText, kStable, get_current_setting)
      .default_arguments = {Value::from_bool(false)};
  add_function("set_config", {kText, kText, kBool}, kText, kVolatile, change_setting).is_strict =
      false;
  add_function("set_limit", {kFloat4}, kFloat4, kVolatile, set_similarity_limit);
  add_advisory_functions</*kIsShared=*/false>();
  add_advisory_functions</*kIsShared=*/true>();
  add_function("pg_advisory_unlock_all", {}, kVoid, kVolatile, release_advisory_locks);
  auto& notify = add_function("pg_notify", {kText, kText}, kVoid, kVolatile, add_notification);
  notify.is_strict = false;
  notify.has_commit_work = true;
  add_function(fmt::format("{}pg_listening_channels", kCatalogSetPrefix), {}, kTextArray, kStable,
               list_listening_channels);
  add_function("pg_notification_queue_usage", {}, kFloat8, kVolatile,
               fetch_notification_queue_usage);
  for (const auto& [suffix, type] : {std::pair("addr", kInet), std::pair("port", kInt4)}) {
    add_function(fmt::format("inet_client_{}", suffix), {}, type, kStable,
                 get_connection_address<&SessionContext::client_address>);
    add_function(fmt::format("inet_server_{}", suffix), {}, type, kStable,
                 get_connection_address<&SessionContext::server_address>);
  }
  add_function("pg_trigger_depth", {}, kInt4, kStable, get_trigger_depth);
  add_function(std::string(kDenialFinderName), {kOid}, kText, kStable, find_denied_function);
  add_function("pg_reload_conf", {}, kBool, kVolatile, reload_configuration);
  add_function("pg_backend_pid", {}, kInt4, kStable, get_process_id);
  add_function("pg_cancel_backend", {kInt4}, kBool, kVolatile, signal_backend<false>);
  add_function("pg_terminate_backend", {kInt4}, kBool, kVolatile, signal_backend<true>);
  add_function("pg_blocking_pids", {kInt4}, kInt4Array, kVolatile, list_blocking_process_ids);
  auto& reset = add_function("pg_stat_statements_reset", {kOid, kOid, kInt8}, kVoid, kVolatile,
                             reset_statistics);
  reset.argument_names = {"userid", "dbid", "queryid"};
  reset.default_arguments.assign(3, Value::from_integer(0));
  add_function("current_user", {}, kName, kStable, get_current_user);
  add_function("session_user", {}, kName, kStable, get_session_user);
  add_function("current_database", {}, kName, kStable, get_database);
  add_function("current_schema", {}, kName, kStable, get_schema);
}

const Value* find_portal_alias(const Call& call) {
  const PortalNames* names = call.session.statement->portal_names;
  return names == nullptr ? nullptr : names->find_alias(call.function, call.arguments);
}

Task<Value> return_value(Value value) { co_return value; }

const FunctionTable& get_function_table() {
  static const FunctionTable kTable;
  return kTable;
}

}  // namespace

std::span<const SessionFunctionDefinition> get_session_functions() {
  return get_function_table().definitions;
}

std::optional<Value> try_call_session_function(SessionContext& session,
                                               const SessionFunction& function,
                                               std::span<const Value> arguments) {
  if (get_function_table().implementations[function.id] == call_nextval) {
    const std::optional<int64_t> value =
        try_advance_sequence(session, get_sequence_argument({session, function, arguments}));
    return value ? std::optional(Value::from_integer(*value)) : std::nullopt;
  }
  if (const Value* alias = find_portal_alias({session, function, arguments})) return *alias;
  const std::span<const CatalogFunction> functions = get_catalog_functions();
  const CatalogReader* catalog = session.system_catalog.find_reader();
  if (catalog == nullptr || function.id >= functions.size()) return std::nullopt;
  const auto compute_result = functions[function.id].compute_result;
  if (compute_result == nullptr || functions[function.id].can_be_long()) return std::nullopt;
  return compute_result({*catalog, function, arguments});
}

// A repeated nextval only leaves a gap, and the undo releases transaction-level advisory locks and
// removes notifications.
bool is_repeatable_function(const SessionFunction& function) {
  constexpr std::string_view kRepeatableNames[] = {"nextval", "currval", "lastval", "pg_sleep",
                                                   "pg_notify"};
  const SessionFunctionDefinition& definition = get_function_table().definitions[function.id];
  return definition.volatility != Volatility::kVolatile ||
         std::ranges::count(kRepeatableNames, definition.name) > 0 ||
         definition.name.find("advisory_xact_lock") != std::string::npos;
}

// Whether nextval can depends on its sequence: see take_value.
bool can_observe_other_sessions(const SessionFunction& function) {
  constexpr std::string_view kSessionLocalNames[] = {
      "nextval",      "currval",          "lastval",        "current_setting", "current_user",
      "session_user", "current_database", "pg_backend_pid", "pg_trigger_depth"};
  return std::ranges::count(kSessionLocalNames, function.name) == 0;
}

Task<Value> call_session_function(SessionContext& session, const SessionFunction& function,
                                  std::span<const Value> arguments) {
  const Call call{session, function, arguments};
  if (const Value* alias = find_portal_alias(call)) return return_value(*alias);
  return get_function_table().implementations[function.id](call);
}

}  // namespace tessera
