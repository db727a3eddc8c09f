#include "coordinator/commands/ddl/object_lookup.h"

#include "catalog/publications.h"
#include "catalog/routines.h"
#include "coordinator/commands/ddl/routine_ddl.h"
#include "coordinator/logical/publication_ddl.h"

namespace tessera {
namespace {

SqlError make_undefined_object_error(const ast::ObjectName& object) {
  if (object.routine) return make_undefined_routine_error(object);
  const std::string& name = object.name.name;
  switch (object.kind) {
    case ast::ObjectKind::kSchema:
      return make_undefined_schema_error(name);
    case ast::ObjectKind::kDatabase:
      return {SqlState::kInvalidCatalogName, R"(database "{}" does not exist)", name};
    case ast::ObjectKind::kPublication:
      return make_undefined_publication_error(name);
    case ast::ObjectKind::kSubscription:
      return {SqlState::kUndefinedObject, R"(subscription "{}" does not exist)", name};
    case ast::ObjectKind::kType:
    case ast::ObjectKind::kDomain:
      return {SqlState::kUndefinedObject, R"(type "{}" does not exist)", name};
    default:
      return make_undefined_table_error(object.name);
  }
}

}  // namespace

Task<DescriptorPtr> lock_named_entry(SessionCatalog& catalog, const ast::ObjectName& object) {
  if (object.routine) co_return co_await lock_named_routine(catalog, object);
  if (object.kind == ast::ObjectKind::kPublication)
    co_return co_await catalog.lock_entry(make_publication_key(catalog, object.name.name));
  CatalogKey key{.name = object.name.name};
  if (object.kind == ast::ObjectKind::kSubscription) {
    key.database_oid = catalog.get_database_oid();
    key.name_qualifier = kSubscriptionQualifier;
    co_return co_await catalog.lock_entry(std::move(key));
  }
  if (object.kind == ast::ObjectKind::kSchema) {
    if (is_system_schema(key.name)) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     R"(permission denied: "{}" is a system schema)", key.name);
    }
    key.database_oid = catalog.get_database_oid();
  } else if (convert_object_kind(object.kind) == RelationKind::kType) {
    co_return co_await catalog.lock_type(object.name);
  } else if (object.kind != ast::ObjectKind::kDatabase) {
    co_return co_await catalog.lock_relation(object.name);
  }
  co_return co_await catalog.lock_namespace(std::move(key));
}

std::string_view get_kind_name(RelationKind kind) {
  using enum RelationKind;
  switch (kind) {
    case kTable:
    case kPartition:
      return "table";
    case kSequence:
      return "sequence";
    case kView:
      return "view";
    case kIndex:
      return "index";
    case kType:
      return "type";
    case kSchema:
      return "schema";
    case kDatabase:
      return "database";
    case kRoutine:
      return "function";
    case kRoleList:
      return "role list";
    case kPublication:
      return "publication";
    case kSubscription:
      return "subscription";
  }
  throw SqlError(SqlState::kInternalError, "unknown relation kind {}", static_cast<int>(kind));
}

std::string_view get_kind_name(ast::ObjectKind kind) {
  return kind == ast::ObjectKind::kMaterializedView ? "materialized view"
                                                    : get_kind_name(convert_object_kind(kind));
}

RelationKind convert_object_kind(ast::ObjectKind kind) {
  using enum ast::ObjectKind;
  switch (kind) {
    case kTable:
    case kMaterializedView:
      return RelationKind::kTable;
    case kSequence:
      return RelationKind::kSequence;
    case kView:
      return RelationKind::kView;
    case kIndex:
      return RelationKind::kIndex;
    case kType:
    case kDomain:
      return RelationKind::kType;
    case kSchema:
      return RelationKind::kSchema;
    case kDatabase:
      return RelationKind::kDatabase;
    case kPublication:
      return RelationKind::kPublication;
    case kSubscription:
      return RelationKind::kSubscription;
    case kRoutine:
    case kProcedure:
    case kFunction:
    case kAggregate:
      return RelationKind::kRoutine;
  }
  throw SqlError(SqlState::kInternalError, "unknown object kind {}", static_cast<int>(kind));
}

std::string describe_entry(const RelationDescriptor& entry) {
  if (entry.kind == RelationKind::kRoutine) return "function " + format_routine_signature(entry);
  return fmt::format("{} {}",
                     entry.is_materialized_view() ? "materialized view" : get_kind_name(entry.kind),
                     quote_identifier(entry.name));
}

Task<DescriptorPtr> lock_object(SessionContext& session, const ast::ObjectName& object,
                                bool requires_kind) {
  DescriptorPtr entry = co_await lock_named_entry(session.catalog, object);
  if (!entry) {
    if (!object.if_exists) {
      co_await session.catalog.check_schema(object.name);
      throw make_undefined_object_error(object);
    }
    SqlError notice = make_undefined_object_error(object);
    notice.sqlstate = SqlState::kSuccessfulCompletion;
    send_skip_notice(session, std::move(notice));
    co_return nullptr;
  }
  const RelationKind kind = convert_object_kind(object.kind);
  const bool has_kind =
      entry->kind == kind &&
      entry->is_materialized_view() == (object.kind == ast::ObjectKind::kMaterializedView);
  if (!has_kind && (requires_kind || object.kind != ast::ObjectKind::kTable)) {
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not {} {})", entry->name,
                   kind == RelationKind::kIndex ? "an" : "a", get_kind_name(object.kind));
  }
  if (object.kind == ast::ObjectKind::kDomain && !is_domain_type(entry->get_defined_type()))
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a domain)", entry->name);
  co_return entry;
}

void reject_materialized_view(const RelationDescriptor& relation, std::string_view action) {
  if (!relation.is_materialized_view()) return;
  throw SqlError(SqlState::kWrongObjectType, "{} cannot be performed on {}", action,
                 describe_entry(relation));
}

Task<DescriptorPtr> lock_index_table(SessionContext& session, const RelationDescriptor& index) {
  CatalogKey key = session.catalog.make_oid_key(index.get_indexed_table_oid());
  if (DescriptorPtr table = co_await session.catalog.lock_entry(std::move(key))) co_return table;
  throw make_undefined_table_error({.schema = index.schema, .name = index.name});
}

void send_skip_notice(SessionContext& session, SqlError error) {
  error.message += ", skipping";
  session.send_notice(NoticeSeverity::kNotice, error);
}

}  // namespace tessera
