#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Returns the copy of `function` for DomainDefinition::functions. Throws 0A000 if its signature has
// a domain or a composite type.
std::string encode_domain_function(RelationDescriptor function);

Task<> create_domain(SessionContext& session, const ast::CreateDomainStatement& statement);
// `entry` is locked.
Task<> alter_domain(SessionContext& session, DescriptorPtr entry, const ast::AlterAction& action);
Task<> rename_domain_constraint(SessionContext& session, DescriptorPtr entry, std::string old_name,
                                std::string new_name);

}  // namespace tessera
