#pragma once

#include <memory>
#include <span>

#include "metadata/cluster_map.h"
#include "sql/executor/session_services.h"
#include "sql/parser/ast.h"

// The read-only tables of schema pg_catalog, whose rows the coordinator computes.
namespace tessera {

std::span<const std::shared_ptr<const RelationDescriptor>> get_virtual_tables();
bool is_virtual_table(const ast::TableName& table);

// `relation` is an element of get_virtual_tables. The result does not refer to `cluster_map`.
std::unique_ptr<RowSource> read_virtual_table(const RelationDescriptor& relation,
                                              const ClusterMap& cluster_map);

}  // namespace tessera
