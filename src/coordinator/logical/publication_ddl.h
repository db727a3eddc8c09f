#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

CatalogKey make_publication_key(const SessionCatalog& catalog, std::string name);
SqlError make_undefined_publication_error(std::string_view name);
// Throws 42601.
bool parse_boolean_option(std::string_view name, std::string_view value);

// CREATE PUBLICATION and ALTER PUBLICATION. The caller has checked the rights on the publication.
Task<> define_publication(SessionContext& session, const ast::PublicationStatement& statement);
// Applies an action of the kind kSetReplicaIdentity.
void set_replica_identity(const ast::AlterAction& action, RelationDescriptor& table);
// Throws 55000 if a publication lists `table`, which is about to become unlogged.
Task<> check_table_is_unpublished(SessionContext& session, const RelationDescriptor& table);

}  // namespace tessera
