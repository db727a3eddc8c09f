#include "coordinator/commands/ddl/namespaces.h"

#include <absl/strings/ascii.h>
#include "catalog/databases.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/roles/command_authorization.h"
#include "coordinator/commands/roles/setting_commands.h"
#include "coordinator/logical/slot_commands.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/catalog_setup.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "types/collator.h"

namespace tessera {
namespace {

// Every database has the same encoding, and starts empty.
void validate_database_option(const ast::Option& option) {
  const std::string value = absl::AsciiStrToLower(option.value.value_or(""));
  const auto is_one_of = [&](std::initializer_list<std::string_view> values) {
    return !option.value || std::ranges::count(values, value) > 0;
  };
  bool is_supported = false;
  if (option.name == "template") {
    is_supported = is_one_of({"template0", "template1"});
  } else if (option.name == "encoding") {
    is_supported = is_one_of({"utf8", "utf-8", "unicode"});
  } else if (option.name == "locale" || option.name == "lc_collate" || option.name == "lc_ctype" ||
             option.name == "icu_locale") {
    is_supported = true;
  } else if (option.name == "locale_provider" || option.name == "tablespace" ||
             option.name == "strategy") {
    is_supported = is_one_of({"libc", "icu", "pg_default", "wal_log", "file_copy"});
  }
  if (is_supported) return;
  throw SqlError(SqlState::kFeatureNotSupported, "database option {} = {} is not supported",
                 absl::AsciiStrToUpper(option.name), option.value.value_or("DEFAULT"));
}

// Returns kDefault for a locale that sorts by bytes.
Collation bind_locale(const std::string& name, Collation provider) {
  constexpr std::string_view kByteOrderNames[] = {"c", "posix", "c.utf-8", "c.utf8"};
  if (provider == Collation::kLibc &&
      std::ranges::count(kByteOrderNames, absl::AsciiStrToLower(name)) > 0)
    return Collation::kDefault;
  const std::optional<Collation> collation = parse_locale(name, provider);
  if (!collation)
    throw SqlError(SqlState::kFeatureNotSupported, R"(locale "{}" is not supported)", name);
  if (is_installed(*collation)) return *collation;
  throw SqlError(SqlState::kWrongObjectType, R"(invalid locale name: "{}")", name)
      .with_hint("Install the locale on every node, or use LOCALE_PROVIDER icu.");
}

Collation bind_database_collation(std::span<const ast::Option> options) {
  const auto find_value = [&](std::string_view name) -> std::optional<std::string> {
    const auto option = std::ranges::find(options, name, &ast::Option::name);
    return option == options.end() ? std::nullopt : option->value;
  };
  const std::optional<std::string> locale = find_value("locale");
  const std::optional<std::string> icu_locale = find_value("icu_locale");
  if (absl::AsciiStrToLower(find_value("locale_provider").value_or("")) == "icu") {
    if (!icu_locale && !locale)
      throw SqlError(SqlState::kInvalidParameterValue, "ICU locale must be specified");
    return bind_locale(icu_locale ? *icu_locale : locale.value_or(""), Collation::kIcu);
  }
  if (icu_locale) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   "ICU locale cannot be specified unless locale provider is ICU");
  }
  // All locales that it accepts have the character classes of C.UTF-8.
  bind_locale(find_value("lc_ctype").value_or(locale.value_or("C")), Collation::kLibc);
  return bind_locale(find_value("lc_collate").value_or(locale.value_or("C")), Collation::kLibc);
}

// DROP DATABASE does not count the sessions of an unreachable coordinator.
Task<> check_database_exists(SessionCatalog& catalog) {
  const CatalogKey key{.name = catalog.get_database_name()};
  const DescriptorPtr database = co_await catalog.find_entry(key, SessionCatalog::Source::kCatalog);
  if (catalog.get_database_oid() != kInitialDatabaseOid &&
      (!database || database->oid != catalog.get_database_oid()))
    throw SqlError(SqlState::kInvalidCatalogName, R"(database "{}" does not exist)", key.name);
}

}  // namespace

void validate_schema_name(std::string_view name) {
  if (name.starts_with("pg_")) {
    throw SqlError(SqlState::kReservedName, R"(unacceptable schema name "{}")", name)
        .with_detail(R"(The prefix "pg_" is reserved for system schemas.)");
  }
}

Task<> create_schema(SessionContext& session, const ast::CreateSchemaStatement& statement) {
  const uint32_t owner_oid = co_await resolve_new_owner(session, statement.owner);
  std::string name = statement.name;
  if (name.empty()) name = (co_await session.access.load_roles())->get_role(owner_oid).name();
  RelationDescriptor schema{.name = name,
                            .schema = "",
                            .kind = RelationKind::kSchema,
                            .database_oid = session.catalog.get_database_oid(),
                            .owner_oid = owner_oid};
  validate_schema_name(schema.name);
  co_await check_database_exists(session.catalog);
  if (is_system_schema(schema.name)) throw make_duplicate_entry_error(schema);
  if (co_await is_creation_skipped(session, schema, statement.if_not_exists)) co_return;
  co_await session.catalog.insert_entry(std::move(schema));
}

Task<> create_database(SessionContext& session, const ast::CreateDatabaseStatement& statement) {
  std::string owner;
  std::optional<uint32_t> connection_limit;
  for (const ast::Option& option : statement.options) {
    if (option.name == "owner") {
      owner = option.value.value_or("");
    } else if (option.name == "connection_limit") {
      connection_limit = parse_connection_limit(option);
    } else {
      validate_database_option(option);
    }
  }
  RelationDescriptor entry{.name = statement.name, .schema = "", .kind = RelationKind::kDatabase};
  if (const Collation collation = bind_database_collation(statement.options);
      is_linguistic(collation))
    entry.options[kCollationOption] = std::to_string(static_cast<uint32_t>(collation));
  entry.owner_oid = co_await resolve_new_owner(session, owner);
  const DescriptorPtr database = co_await session.catalog.insert_entry(std::move(entry));
  co_await session.catalog.insert_entry(make_public_schema(database->oid));
  if (connection_limit)
    co_await set_database_connection_limit(session, database->oid, connection_limit);
}

Task<> check_database_is_unused(SessionContext& session, const RelationDescriptor& database,
                                bool terminates_sessions) {
  // A client's connection can close shortly after its last statement on another one.
  constexpr int kAttemptCount = 50;
  constexpr Duration kRetryInterval = 100ms;
  if (database.oid == session.catalog.get_database_oid()) {
    throw SqlError(SqlState::kObjectInUse, "cannot drop or rename the currently open database");
  }
  if (database.oid == kInitialDatabaseOid) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(dropping or renaming "{}", the cluster's first database, is not supported)",
                   database.name);
  }
  // Later logins wait for this lock: see SessionCatalog::select_database.
  const AnnouncementResult announcement = co_await session.access_share_locks.announce_lock(
      database.oid, terminates_sessions ? Duration::zero() : kAttemptCount * kRetryInterval);
  co_await session.access_share_locks.exclude_other_sessions(database, LockWaitPolicy::kWait);
  for (int attempt = 1;; ++attempt) {
    if (terminates_sessions) co_await authorize_database_termination(session, database.oid);
    const auto [session_count, is_incomplete] = co_await count_database_sessions(
        session.loop.rpc_node, session.loop.cluster_view, database.oid, terminates_sessions);
    if (!terminates_sessions &&
        (is_incomplete || announcement == AnnouncementResult::kIncomplete)) {
      throw SqlError(SqlState::kObjectInUse,
                     R"(database "{}" can be in use on an unreachable coordinator)", database.name)
          .with_hint("Try again later. Remove a coordinator that is permanently down.");
    }
    if (session_count == 0) co_return;
    if (attempt == kAttemptCount) {
      throw SqlError(SqlState::kObjectInUse, R"(database "{}" is being accessed by other users)",
                     database.name)
          .with_detail(
              fmt::format("There are {} other sessions using the database.", session_count));
    }
    co_await session.transaction.sleep_for(kRetryInterval);
  }
}

Task<> drop_database(SessionContext& session, const ast::DropStatement& statement) {
  const DescriptorPtr database =
      co_await lock_object(session, statement.objects.front(), /*requires_kind=*/true);
  if (!database) co_return;
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries(database->oid)) {
    if (entry->kind != RelationKind::kSubscription) continue;
    throw SqlError(SqlState::kObjectInUse, R"(database "{}" is being used by subscription "{}")",
                   database->name, entry->name);
  }
  co_await check_database_is_unused(session, *database, statement.is_cascading);
  // Nothing can be created in a locked schema, so the second list is complete.
  for (const bool is_schema_pass : {true, false}) {
    const std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries(database->oid);
    for (const DescriptorPtr& listed : entries) {
      if ((listed->kind == RelationKind::kSchema) != is_schema_pass ||
          listed->kind == RelationKind::kIndex || listed->kind == RelationKind::kPartition)
        continue;
      DescriptorPtr entry = co_await session.catalog.lock_entry(get_oid_key(*listed));
      if (!entry) continue;
      entry = co_await replace_lost_table(session, entry);
      if (entry->kind == RelationKind::kTable) co_await drop_from_shards(session, *entry);
      co_await session.catalog.delete_entry(*entry);
    }
  }
  co_await drop_database_settings(session, database->oid);
  co_await session.catalog.delete_entry(*database);
  // This is the last step, because a rollback does not undo it.
  co_await drop_database_slots(session, database->oid);
}

}  // namespace tessera
