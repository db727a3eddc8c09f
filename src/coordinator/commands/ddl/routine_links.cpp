#include "coordinator/commands/ddl/routine_links.h"

#include "catalog/entry_types.h"
#include "catalog/routines.h"
#include "coordinator/state/session_computation.h"
#include "sql/routines/pure_analysis.h"

namespace tessera {
namespace {

// Each plan fragment with a call has a copy of the bodies.
constexpr size_t kMaxLinkedBodySize = size_t{256} << 10;
constexpr size_t kMaxLinkedRoutineCount = 256;

// Collects the functions and types that a function can reach, with all overloads of each called
// name.
class RoutineLinker {
 public:
  explicit RoutineLinker(SessionContext& session) : session_(session) {}

  // Returns links that analyze_pure_routine has yet to complete, or a rejection.
  Task<RoutineLinks> collect_links(DescriptorPtr root, std::vector<std::string> search_path) {
    add_routine(std::move(root), std::move(search_path));
    size_t body_size = 0;
    for (size_t index = 0; index < routines_.size(); ++index) {  // NOLINT(modernize-loop-convert)
      const Reached caller = routines_[index];
      body_size += caller.entry->get_routine().body.size();
      if (body_size > kMaxLinkedBodySize || routines_.size() > kMaxLinkedRoutineCount) {
        co_return RoutineLinks{
            .rejection = fmt::format("it reaches more than {} functions or {} bytes of bodies",
                                     kMaxLinkedRoutineCount, kMaxLinkedBodySize)};
      }
      std::vector<ast::TableName> names;
      co_await run_session_computation(session_,
                                       [&] { names = list_referenced_names(*caller.entry); });
      for (const ast::TableName& name : names) co_await add_named_entries(name, caller.search_path);
    }
    RoutineLinks links{.search_path = list_used_schemas(routines_.front().search_path)};
    for (const auto& [entry, path] : std::span(routines_).subspan(1)) {
      links.callee_oids.push_back(entry->oid);
      links.encoded_callees.push_back(encode_relation_descriptor(replace_links(
          copy_executable_part(*entry), RoutineLinks{.search_path = list_used_schemas(path)})));
    }
    for (const auto& [oid, type] : body_types_) {
      // The copy of a routine has these, and gets their new versions first.
      if (signature_type_oids_.contains(oid)) continue;
      RelationDescriptor copy = *type;
      copy.version = 1;
      links.callee_oids.push_back(oid);
      links.encoded_callees.push_back(encode_relation_descriptor(copy));
    }
    co_return links;
  }

 private:
  struct Reached {
    DescriptorPtr entry;
    std::vector<std::string> search_path;
  };

  // `search_path` is that of the caller.
  void add_routine(DescriptorPtr entry, std::vector<std::string> search_path) {
    search_path.push_back(entry->schema);
    search_path.emplace_back("public");
    for (const std::string& setting : entry->get_routine().settings) {
      const auto [name, value] = split_routine_setting(setting);
      if (name != "search_path") continue;
      SessionSettings settings(session_.settings);
      settings.change_setting(name, std::string(value), /*is_local=*/true);
      search_path = settings.get_values().search_path;
    }
    used_schemas_.insert(entry->schema);
    for (const DescriptorPtr& type : list_type_entries(*entry)) {
      used_schemas_.insert(type->schema);
      signature_type_oids_.insert(get_type_entry_oid(type->get_defined_type()));
    }
    routines_.push_back({std::move(entry), std::move(search_path)});
  }

  Task<> add_named_entries(const ast::TableName& name,
                           const std::vector<std::string>& search_path) {
    if (name.is_type && name.schema.empty() && find_type_by_name(name.name)) co_return;
    for (const std::string& schema :
         name.schema.empty() ? std::span(search_path) : std::span(&name.schema, 1)) {
      if (is_temporary_schema(schema) || is_system_schema(schema) ||
          !visited_names_.insert({name.is_type, {schema, name.name}}).second ||
          !co_await session_.access.has_schema_privilege(schema, kUsagePrivilege))
        continue;
      ast::TableName qualified = name;
      qualified.schema = schema;
      const std::vector<DescriptorPtr> entries =
          co_await session_.catalog.find_tables({&qualified, 1}, SessionCatalog::Source::kCatalog);
      for (const DescriptorPtr& entry : entries) co_await add_entry(entry, search_path);
    }
  }

  Task<> add_entry(DescriptorPtr entry, const std::vector<std::string>& search_path) {
    if ((entry->kind != RelationKind::kRoutine && entry->kind != RelationKind::kType) ||
        entry->oid == routines_.front().entry->oid)
      co_return;
    entry = co_await session_.catalog.lock_entry(get_oid_key(*entry), EntryLock::kReference);
    if (!entry) co_return;
    if (entry->kind == RelationKind::kRoutine) co_return add_routine(entry, search_path);
    used_schemas_.insert(entry->schema);
    body_types_[entry->oid] = entry;
  }

  // The others would make equal links differ between sessions.
  [[nodiscard]] std::vector<std::string> list_used_schemas(
      std::span<const std::string> search_path) const {
    std::vector<std::string> schemas;
    for (const std::string& schema : search_path) {
      if (used_schemas_.contains(schema) && std::ranges::count(schemas, schema) == 0)
        schemas.push_back(schema);
    }
    return schemas;
  }

  SessionContext& session_;
  // The root is the first.
  std::vector<Reached> routines_;
  // By OID.
  std::map<uint32_t, DescriptorPtr> body_types_;
  std::set<uint32_t> signature_type_oids_;
  // Whether it is that of a type, and the name.
  std::set<std::pair<bool, QualifiedName>> visited_names_;
  std::set<std::string> used_schemas_;
};

}  // namespace

Task<RelationDescriptor> link_routine(SessionContext& session, DescriptorPtr function,
                                      std::vector<std::string> preferred_schemas) {
  std::ranges::copy(session.catalog.get_search_path(), std::back_inserter(preferred_schemas));
  RoutineLinker linker(session);
  RoutineLinks links = co_await linker.collect_links(function, std::move(preferred_schemas));
  if (links.rejection.empty()) {
    const Collation collation = session.catalog.get_default_collation();
    co_await run_session_computation(session, [&] {
      links =
          analyze_pure_routine(replace_links(copy_executable_part(*function), links), collation);
    });
  }
  co_return replace_links(*function, std::move(links));
}

Task<> link_definition_routines(SessionContext& session) {
  for (size_t index = 0; index < session.catalog.get_definition_types().size(); ++index) {
    const DescriptorPtr entry = session.catalog.get_definition_types()[index];
    if (!entry || entry->kind != RelationKind::kRoutine || entry->get_routine().links) continue;
    RelationDescriptor linked = co_await link_routine(session, entry);
    session.catalog.replace_definition_type(
        index, std::make_shared<RelationDescriptor>(std::move(linked)));
  }
}

}  // namespace tessera
