#include "catalog/relation_descriptor.h"

#include <numeric>
#include <span>

#include "catalog/relation_descriptor.pb.h"
#include "common/sql_error.h"
#include "types/defined_types.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Increase it in each release that changes the result of an immutable function, operator or cast.
// See IndexDescriptor::has_outdated_entries.
constexpr uint32_t kFunctionRevision = 3;
// Revisions from this one differ from the current one only in the character classes of regular
// expressions and in the collations of stored functions.
constexpr uint32_t kFirstPartlyCompatibleRevision = 1;
static_assert(kFunctionRevision == 3, "update kFirstPartlyCompatibleRevision for the new revision");

constexpr std::string_view kComparisonWords[] = {
    "=",   "<>", "<",  "<=",   ">",    ">=",    "AND",  "OR",
    "NOT", "IS", "IN", "NULL", "TRUE", "FALSE", "CAST", "AS"};
// Common syntax, operators and functions of indexes that use no regular expression for any type of
// argument. An omission only causes a needless rebuild.
constexpr std::string_view kWordsWithoutPatterns[] = {
    "ANY",      "ALL",    "BETWEEN",  "CASE",  "WHEN",     "THEN",       "ELSE",    "END",
    "COALESCE", "NULLIF", "GREATEST", "LEAST", "DISTINCT", "FROM",       "+",       "-",
    "*",        "/",      "%",        "||",    "->",       "->>",        "#>",      "#>>",
    "~~",       "!~~",    "lower",    "upper", "btrim",    "ltrim",      "rtrim",   "left",
    "right",    "length", "md5",      "abs",   "date",     "date_trunc", "extract", "timezone"};

// False if the stored `text` has only columns, constants, comparisons, the `allowed_words` and,
// with `allows_casts`, the type names of casts.
bool can_call_function(std::string_view text, std::span<const std::string_view> allowed_words = {},
                       bool allows_casts = false) {
  if (text.find("{function ") != std::string_view::npos) return true;
  for (size_t start = 0; (start = text.find_first_not_of(" (),0123456789", start)) < text.size();) {
    if (text[start] == '\'' || text[start] == '{') {
      start = std::min(text.find(text[start] == '{' ? '}' : '\'', start + 1), text.size()) + 1;
      continue;
    }
    const std::string_view word = text.substr(start, text.find_first_of(" (),", start) - start);
    // A function's name can have quotes.
    const bool is_quoted = word.size() > 2 && word.front() == '"' && word.back() == '"';
    const std::string_view name = is_quoted ? word.substr(1, word.size() - 2) : word;
    const bool is_allowed = std::ranges::count(kComparisonWords, word) > 0 ||
                            std::ranges::count(allowed_words, name) > 0 ||
                            (allows_casts && text.substr(0, start).ends_with(" AS "));
    if (!is_allowed) return true;
    start += word.size();
  }
  return false;
}

// False only if the stored `text` provably matches no regular expression and calls no stored
// function.
bool can_match_character_class(std::string_view text) {
  return can_call_function(text, kWordsWithoutPatterns, /*allows_casts=*/true);
}

SqlError make_corruption_error(std::string_view cause) {
  return {SqlState::kDataCorrupted, "could not decode relation descriptor: {}", cause};
}

uint32_t check_column_index(uint32_t index, const RelationDescriptor& descriptor) {
  if (index >= descriptor.columns.size()) {
    throw make_corruption_error(fmt::format("column index {} is out of range", index));
  }
  return index;
}

void encode_sequence(const SequenceDefinition& sequence, proto::StoredRelation::Sequence& stored) {
  stored.set_start_value(sequence.start_value);
  stored.set_increment(sequence.increment);
  stored.set_min_value(sequence.min_value);
  stored.set_max_value(sequence.max_value);
  stored.set_cache_size(sequence.cache_size);
  stored.set_is_cyclic(sequence.is_cyclic);
  stored.set_owner_table_oid(sequence.owner_table_oid);
  stored.set_owner_column_index(sequence.owner_column_index);
  stored.set_type_oid(get_type_oid(sequence.type));
}

SequenceDefinition decode_sequence(const proto::StoredRelation::Sequence& stored) {
  return {.start_value = stored.start_value(),
          .increment = stored.increment(),
          .min_value = stored.min_value(),
          .max_value = stored.max_value(),
          .cache_size = stored.cache_size(),
          .is_cyclic = stored.is_cyclic(),
          .owner_table_oid = stored.owner_table_oid(),
          .owner_column_index = stored.owner_column_index(),
          .type = find_type_by_oid(stored.type_oid()).value_or(TypeId::kInt8)};
}

using IndexOptions = std::vector<std::pair<std::string, std::string>>;
using StoredIndexOptions = google::protobuf::RepeatedPtrField<proto::StoredRelation::IndexOption>;

void encode_index_options(const IndexOptions& options, StoredIndexOptions& stored) {
  for (const auto& [name, value] : options) {
    auto& stored_option = *stored.Add();
    stored_option.set_name(name);
    stored_option.set_value(value);
  }
}

IndexOptions decode_index_options(const StoredIndexOptions& stored) {
  IndexOptions options;
  for (const auto& option : stored) options.emplace_back(option.name(), option.value());
  return options;
}

void encode_index(const IndexDescriptor& index, proto::StoredRelation::Index& stored) {
  stored.set_id(index.id);
  stored.set_oid(index.oid);
  stored.set_name(index.name);
  for (const IndexKey& key : index.keys) {
    auto& stored_key = *stored.add_keys();
    if (key.column) {
      stored_key.set_column(*key.column);
    } else {
      stored_key.set_expression(key.expression);
    }
    stored_key.set_is_descending(key.is_descending);
    stored_key.set_has_nulls_first(key.has_nulls_first);
    stored_key.set_operator_class(key.operator_class);
    stored_key.set_collation(key.collation);
    stored_key.set_tests_overlap(key.tests_overlap);
  }
  stored.set_predicate(index.predicate);
  stored.set_is_unique(index.is_unique);
  stored.set_is_constraint(index.is_constraint);
  stored.set_has_equal_nulls(index.has_equal_nulls);
  stored.set_is_hash(index.is_hash);
  stored.set_is_exclusion(index.is_exclusion);
  stored.set_partition_oid(index.partition_oid);
  stored.set_is_inverted(index.is_inverted);
  stored.set_is_gist(index.is_gist);
  stored.set_has_global_option(index.has_global_option);
  if (!index.has_outdated_entries) stored.set_function_revision(kFunctionRevision);
  stored.set_has_outdated_entries(index.has_outdated_entries);
  stored.set_state(static_cast<uint32_t>(index.state));
  stored.set_timing(static_cast<uint32_t>(index.timing));
  for (const uint32_t column : index.included_columns) stored.add_included_columns(column);
  encode_index_options(index.storage_options, *stored.mutable_storage_options());
}

IndexDescriptor decode_index(const proto::StoredRelation::Index& stored,
                             const RelationDescriptor& table) {
  IndexDescriptor index{.id = stored.id(),
                        .oid = stored.oid(),
                        .name = stored.name(),
                        .predicate = stored.predicate(),
                        .is_unique = stored.is_unique(),
                        .is_constraint = stored.is_constraint(),
                        .has_equal_nulls = stored.has_equal_nulls(),
                        .is_hash = stored.is_hash(),
                        .is_inverted = stored.is_inverted(),
                        .is_gist = stored.is_gist(),
                        .has_global_option = stored.has_global_option(),
                        .state = static_cast<IndexState>(stored.state()),
                        .timing = static_cast<ConstraintTiming>(stored.timing()),
                        .is_exclusion = stored.is_exclusion(),
                        .partition_oid = stored.partition_oid()};
  if (stored.has_outdated_entries()) {
    index.has_outdated_entries = true;
  } else if (const uint32_t revision = stored.function_revision();
             revision >= kFirstPartlyCompatibleRevision && revision < kFunctionRevision) {
    index.has_outdated_entries = can_match_character_class(index.predicate) ||
                                 std::ranges::any_of(stored.keys(), can_match_character_class,
                                                     &proto::StoredRelation::IndexKey::expression);
  } else if (stored.function_revision() != kFunctionRevision) {
    index.has_outdated_entries =
        can_call_function(index.predicate) ||
        std::ranges::any_of(stored.keys(), &proto::StoredRelation::IndexKey::has_expression);
  }
  index.storage_options = decode_index_options(stored.storage_options());
  for (const uint32_t column : stored.included_columns()) {
    index.included_columns.push_back(check_column_index(column, table));
  }
  for (const auto& key : stored.keys()) {
    index.keys.push_back({.expression = key.expression(),
                          .is_descending = key.is_descending(),
                          .has_nulls_first = key.has_nulls_first(),
                          .operator_class = key.operator_class(),
                          .collation = key.collation(),
                          .tests_overlap = key.tests_overlap()});
    if (key.has_column()) index.keys.back().column = check_column_index(key.column(), table);
  }
  return index;
}

void encode_foreign_key(const ForeignKey& key, proto::StoredRelation::ForeignKey& stored) {
  stored.set_name(key.name);
  stored.mutable_columns()->Add(key.columns.begin(), key.columns.end());
  stored.mutable_referenced_columns()->Add(key.referenced_columns.begin(),
                                           key.referenced_columns.end());
  stored.set_referenced_table_oid(key.referenced_table_oid);
  stored.set_on_update(static_cast<uint32_t>(key.on_update));
  stored.set_on_delete(static_cast<uint32_t>(key.on_delete));
  stored.set_is_match_full(key.is_match_full);
  stored.set_timing(static_cast<uint32_t>(key.timing));
  stored.set_is_validated(key.is_validated);
  stored.set_partition_oid(key.partition_oid);
  stored.mutable_delete_set_columns()->Add(key.delete_set_columns.begin(),
                                           key.delete_set_columns.end());
  stored.set_oid(key.oid);
  stored.set_index_oid(key.index_oid);
}

ForeignKey decode_foreign_key(const proto::StoredRelation::ForeignKey& stored) {
  return {.name = stored.name(),
          .columns = {stored.columns().begin(), stored.columns().end()},
          .referenced_columns = {stored.referenced_columns().begin(),
                                 stored.referenced_columns().end()},
          .referenced_table_oid = stored.referenced_table_oid(),
          .on_update = static_cast<ReferentialAction>(stored.on_update()),
          .on_delete = static_cast<ReferentialAction>(stored.on_delete()),
          .is_match_full = stored.is_match_full(),
          .timing = static_cast<ConstraintTiming>(stored.timing()),
          .is_validated = stored.is_validated(),
          .delete_set_columns = {stored.delete_set_columns().begin(),
                                 stored.delete_set_columns().end()},
          .oid = stored.oid(),
          .index_oid = stored.index_oid(),
          .partition_oid = stored.partition_oid()};
}

// `Stored` is a relation or a column.
template <typename Stored>
void encode_acl(const Acl& acl, Stored& stored) {
  for (const AclItem& item : acl) {
    auto& stored_item = *stored.add_acl_items();
    stored_item.set_grantee_oid(item.grantee_oid);
    stored_item.set_grantor_oid(item.grantor_oid);
    stored_item.set_privileges(item.privileges);
    stored_item.set_grant_options(item.grant_options);
  }
}

template <typename Stored>
Acl decode_acl(const Stored& stored) {
  Acl acl;
  for (const auto& item : stored.acl_items()) {
    acl.push_back(
        {item.grantee_oid(), item.grantor_oid(), item.privileges(), item.grant_options()});
  }
  return acl;
}

// The fields that only DDL and the system catalogs use.
void encode_access_fields(const RelationDescriptor& descriptor, proto::StoredRelation& stored) {
  stored.set_lock_revocation_count(descriptor.lock_revocation_count);
  stored.set_verified_id_block(descriptor.verified_id_block);
  stored.set_owner_oid(descriptor.owner_oid);
  if (!descriptor.acl) return;
  stored.set_has_acl(true);
  encode_acl(*descriptor.acl, stored);
}

void decode_access_fields(const proto::StoredRelation& stored, RelationDescriptor& descriptor) {
  descriptor.lock_revocation_count = stored.lock_revocation_count();
  descriptor.verified_id_block = stored.verified_id_block();
  descriptor.owner_oid = stored.owner_oid();
  if (stored.has_acl()) descriptor.acl = decode_acl(stored);
}

void encode_sources(const std::vector<ViewSource>& sources, proto::StoredRelation& stored) {
  for (const ViewSource& source : sources) {
    auto& stored_source = *stored.add_view_sources();
    stored_source.set_oid(source.oid);
    stored_source.set_column_count(source.column_count);
    stored_source.mutable_used_columns()->Add(source.used_columns.begin(),
                                              source.used_columns.end());
    stored_source.mutable_local_name()->set_schema(source.local_name.schema);
    stored_source.mutable_local_name()->set_name(source.local_name.name);
    for (const std::string& name : source.local_column_names)
      stored_source.add_local_column_names(name);
  }
}

std::vector<ViewSource> decode_sources(const proto::StoredRelation& stored) {
  std::vector<ViewSource> sources;
  for (const auto& source : stored.view_sources()) {
    sources.push_back({source.oid(),
                       source.column_count(),
                       {source.used_columns().begin(), source.used_columns().end()},
                       {source.local_name().schema(), source.local_name().name()},
                       {source.local_column_names().begin(), source.local_column_names().end()}});
  }
  return sources;
}

void encode_view(const ViewDefinition& view, proto::StoredRelation& stored) {
  stored.set_view_query(view.query);
  stored.set_is_unpopulated(!view.is_populated);
  encode_sources(view.sources, stored);
}

ViewDefinition decode_view(const proto::StoredRelation& stored) {
  return {.query = stored.view_query(),
          .sources = decode_sources(stored),
          .is_materialized = static_cast<RelationKind>(stored.kind()) == RelationKind::kTable,
          .is_populated = !stored.is_unpopulated()};
}

struct DefinitionEncoder {
  void operator()(std::monostate /*none*/) const {}
  void operator()(const SequenceDefinition& sequence) const {
    encode_sequence(sequence, *stored.mutable_sequence());
  }
  void operator()(const ViewDefinition& view) const { encode_view(view, stored); }
  void operator()(const IndexLocation& index) const {
    stored.set_indexed_table_oid(index.table_oid);
  }
  void operator()(const TypeEntry& entry) const {
    stored.set_enum_definition(encode_type_definition(entry.type));
  }
  void operator()(const RoutineDefinition& routine) const {
    auto& stored_routine = *stored.mutable_routine();
    stored_routine.set_kind(routine.kind);
    stored_routine.set_parameter_modes(routine.parameter_modes);
    stored_routine.set_default_count(routine.default_count);
    stored_routine.set_body(routine.body);
    stored_routine.set_language(static_cast<uint32_t>(routine.language));
    stored_routine.set_body_form(static_cast<uint32_t>(routine.body_form));
    stored_routine.mutable_body_oids()->Assign(routine.body_oids.begin(), routine.body_oids.end());
    stored_routine.set_has_bound_body(routine.has_bound_body);
    encode_sources(routine.sources, stored);
    stored_routine.mutable_key_oids()->Assign(routine.key_oids.begin(), routine.key_oids.end());
    stored_routine.set_volatility(routine.volatility);
    stored_routine.set_parallel_safety(routine.parallel_safety);
    stored_routine.set_cost(routine.cost);
    stored_routine.set_row_estimate(routine.row_estimate);
    stored_routine.set_returns_set(routine.returns_set);
    stored_routine.set_is_strict(routine.is_strict);
    stored_routine.set_is_security_definer(routine.is_security_definer);
    stored_routine.set_is_leakproof(routine.is_leakproof);
    stored_routine.mutable_settings()->Assign(routine.settings.begin(), routine.settings.end());
    if (!routine.links) return;
    const RoutineLinks& links = *routine.links;
    auto& stored_links = *stored_routine.mutable_links();
    stored_links.mutable_search_path()->Assign(links.search_path.begin(), links.search_path.end());
    stored_links.mutable_encoded_callees()->Assign(links.encoded_callees.begin(),
                                                   links.encoded_callees.end());
    stored_links.mutable_callee_oids()->Assign(links.callee_oids.begin(), links.callee_oids.end());
    stored_links.set_rejection(links.rejection);
    stored_links.set_depends_on_context(links.depends_on_context);
  }
  void operator()(const RoleListDefinition& list) const {
    stored.set_encoded_roles(list.encoded_roles);
  }
  void operator()(const PublicationDefinition& publication) const {
    auto& stored_publication = *stored.mutable_publication();
    stored_publication.set_actions(publication.actions);
    stored_publication.set_has_all_tables(publication.has_all_tables);
    stored_publication.set_publishes_via_root(publication.publishes_via_root);
    stored_publication.mutable_table_oids()->Assign(publication.table_oids.begin(),
                                                    publication.table_oids.end());
    for (const auto& [table_oid, subset] : publication.subsets) {
      auto& stored_subset = *stored_publication.add_subsets();
      stored_subset.set_table_oid(table_oid);
      stored_subset.mutable_columns()->Assign(subset.columns.begin(), subset.columns.end());
      stored_subset.set_row_filter(subset.row_filter);
    }
  }
  void operator()(const SubscriptionDefinition& subscription) const {
    auto& stored_subscription = *stored.mutable_subscription();
    stored_subscription.set_connection_string(subscription.connection_string);
    stored_subscription.mutable_publications()->Assign(subscription.publications.begin(),
                                                       subscription.publications.end());
    stored_subscription.set_slot_name(subscription.slot_name);
    stored_subscription.set_disables_on_error(subscription.disables_on_error);
  }

  proto::StoredRelation& stored;
};

RoutineDefinition decode_routine(const proto::StoredRelation& entry) {
  const proto::StoredRelation::Routine& stored = entry.routine();
  RoutineDefinition routine{
      .kind = static_cast<char>(stored.kind()),
      .parameter_modes = stored.parameter_modes(),
      .default_count = stored.default_count(),
      .body = stored.body(),
      .language = static_cast<RoutineDefinition::Language>(stored.language()),
      .body_form = static_cast<RoutineDefinition::BodyForm>(stored.body_form()),
      .has_bound_body = stored.has_bound_body(),
      .sources = decode_sources(entry),
      .key_oids = {stored.key_oids().begin(), stored.key_oids().end()},
      .body_oids = {stored.body_oids().begin(), stored.body_oids().end()},
      .returns_set = stored.returns_set(),
      .is_strict = stored.is_strict(),
      .is_security_definer = stored.is_security_definer(),
      .is_leakproof = stored.is_leakproof(),
      .row_estimate = stored.row_estimate(),
      .settings = {stored.settings().begin(), stored.settings().end()}};
  if (const auto& links = stored.links(); stored.has_links()) {
    routine.links = {{links.search_path().begin(), links.search_path().end()},
                     {links.encoded_callees().begin(), links.encoded_callees().end()},
                     {links.callee_oids().begin(), links.callee_oids().end()},
                     links.rejection(),
                     links.depends_on_context()};
  }
  if (stored.volatility() != 0) {
    routine.volatility = static_cast<char>(stored.volatility());
    routine.parallel_safety = static_cast<char>(stored.parallel_safety());
    routine.cost = stored.cost();
  }
  return routine;
}

ObjectDefinition decode_definition(const proto::StoredRelation& stored) {
  switch (static_cast<RelationKind>(stored.kind())) {
    case RelationKind::kTable:
      return stored.view_query().empty() ? ObjectDefinition() : decode_view(stored);
    case RelationKind::kSchema:
    case RelationKind::kDatabase:
      return {};
    case RelationKind::kSequence:
      return decode_sequence(stored.sequence());
    case RelationKind::kView:
      return decode_view(stored);
    case RelationKind::kIndex:
    case RelationKind::kPartition:
      return IndexLocation{stored.indexed_table_oid()};
    case RelationKind::kType:
      return TypeEntry{decode_type_definition(stored.oid(), stored.enum_definition())};
    case RelationKind::kRoutine:
      return decode_routine(stored);
    case RelationKind::kRoleList:
      return RoleListDefinition{stored.encoded_roles()};
    case RelationKind::kPublication: {
      const auto& publication = stored.publication();
      PublicationDefinition definition{
          publication.actions(),
          publication.has_all_tables(),
          {publication.table_oids().begin(), publication.table_oids().end()},
          publication.publishes_via_root()};
      for (const auto& subset : publication.subsets())
        definition.subsets[subset.table_oid()] = {
            {subset.columns().begin(), subset.columns().end()}, subset.row_filter()};
      return definition;
    }
    case RelationKind::kSubscription: {
      const auto& subscription = stored.subscription();
      return SubscriptionDefinition{
          subscription.connection_string(),
          {subscription.publications().begin(), subscription.publications().end()},
          subscription.slot_name(),
          subscription.disables_on_error()};
    }
  }
  throw make_corruption_error(fmt::format("object kind {} is unknown", stored.kind()));
}

void encode_trigger(const TriggerDescriptor& trigger, proto::StoredRelation::Trigger& stored) {
  stored.set_name(trigger.name);
  stored.set_oid(trigger.oid);
  stored.set_function_oid(trigger.function_oid);
  stored.set_type(trigger.type);
  stored.set_firing_mode(trigger.firing_mode);
  stored.mutable_arguments()->Assign(trigger.arguments.begin(), trigger.arguments.end());
  stored.mutable_columns()->Assign(trigger.columns.begin(), trigger.columns.end());
  stored.set_condition(trigger.condition);
  stored.set_old_table_name(trigger.old_table_name);
  stored.set_new_table_name(trigger.new_table_name);
  stored.set_is_constraint(trigger.is_constraint);
  stored.set_partition_oid(trigger.partition_oid);
  stored.set_timing(static_cast<uint32_t>(trigger.timing));
}

TriggerDescriptor decode_trigger(const proto::StoredRelation::Trigger& stored) {
  return {.name = stored.name(),
          .oid = stored.oid(),
          .function_oid = stored.function_oid(),
          .type = static_cast<TriggerType>(stored.type()),
          .firing_mode = static_cast<char>(stored.firing_mode()),
          .arguments = {stored.arguments().begin(), stored.arguments().end()},
          .columns = {stored.columns().begin(), stored.columns().end()},
          .condition = stored.condition(),
          .old_table_name = stored.old_table_name(),
          .new_table_name = stored.new_table_name(),
          .is_constraint = stored.is_constraint(),
          .timing = static_cast<ConstraintTiming>(stored.timing()),
          .partition_oid = stored.partition_oid()};
}

void encode_row_security(const RelationDescriptor& table, proto::StoredRelation& stored) {
  stored.set_has_row_security(table.has_row_security);
  stored.set_forces_row_security(table.forces_row_security);
  for (const PolicyDescriptor& policy : table.policies) {
    auto& stored_policy = *stored.add_policies();
    stored_policy.set_name(policy.name);
    stored_policy.set_oid(policy.oid);
    stored_policy.set_command(static_cast<uint32_t>(policy.command));
    stored_policy.set_is_permissive(policy.is_permissive);
    stored_policy.mutable_role_oids()->Assign(policy.role_oids.begin(), policy.role_oids.end());
    encode_view(policy.using_condition, *stored_policy.mutable_using_condition());
    encode_view(policy.check_condition, *stored_policy.mutable_check_condition());
  }
}

void decode_row_security(const proto::StoredRelation& stored, RelationDescriptor& table) {
  table.has_row_security = stored.has_row_security();
  table.forces_row_security = stored.forces_row_security();
  for (const auto& policy : stored.policies()) {
    table.policies.push_back({policy.name(),
                              policy.oid(),
                              static_cast<PolicyCommand>(policy.command()),
                              policy.is_permissive(),
                              {policy.role_oids().begin(), policy.role_oids().end()},
                              decode_view(policy.using_condition()),
                              decode_view(policy.check_condition())});
  }
}

void encode_entry_fields(const RelationDescriptor& descriptor, proto::StoredRelation& stored) {
  std::visit(DefinitionEncoder{stored}, descriptor.definition);
  stored.set_predecessor_id(descriptor.origin.predecessor_id);
  stored.set_is_rewrite(descriptor.origin.is_rewrite);
  if (descriptor.origin.last_value) stored.set_origin_last_value(*descriptor.origin.last_value);
  stored.set_origin_is_called(descriptor.origin.is_called);
  if (descriptor.replica_identity != ReplicaIdentity::kDefault)
    stored.set_replica_identity(static_cast<uint32_t>(descriptor.replica_identity));
  stored.set_replica_identity_index_oid(descriptor.replica_identity_index_oid);
  for (const ObjectReference& reference : descriptor.references) {
    auto& stored_reference = *stored.add_references();
    stored_reference.set_oid(reference.oid);
    stored_reference.set_relation_oid(reference.relation_oid);
    stored_reference.set_enum_definition(encode_type_definition(reference.named_type));
    stored_reference.set_encoded_routine(reference.encoded_routine);
    if (reference.original_field_count)
      stored_reference.set_original_field_limit(*reference.original_field_count + 1);
  }
  stored.set_kind(static_cast<uint32_t>(descriptor.kind));
  for (const TriggerDescriptor& trigger : descriptor.triggers)
    encode_trigger(trigger, *stored.add_triggers());
  for (const uint32_t oid : descriptor.disabled_foreign_key_oids)
    stored.add_disabled_foreign_key_oids(oid);
  encode_row_security(descriptor, stored);
  stored.set_database_oid(descriptor.database_oid);
  stored.set_primary_key_oid(descriptor.primary_key_oid);
  encode_index_options(descriptor.primary_key_options, *stored.mutable_primary_key_options());
  stored.set_name_qualifier(descriptor.name_qualifier);
  for (const auto& [key, encoding] : descriptor.bound_expressions) {
    auto& expression = *stored.add_bound_expressions();
    expression.set_key(key);
    expression.set_encoding(encoding);
  }
  stored.set_persistence(static_cast<uint32_t>(descriptor.persistence));
  for (const auto& [name, value] : descriptor.options) {
    auto& option = *stored.add_options();
    option.set_name(name);
    option.set_value(value);
  }
  for (const auto& [oid, text] : descriptor.comments) {
    auto& comment = *stored.add_comments();
    comment.set_oid(oid);
    comment.set_text(text);
  }
}

void encode_partition_fields(const RelationDescriptor& descriptor, bool includes_properties,
                             proto::StoredRelation& stored) {
  stored.set_partitioning(encode_partitioning(descriptor.partitioning, includes_properties));
  stored.set_partition_scope(static_cast<uint32_t>(descriptor.partition_scope));
  if (!includes_properties) return;
  for (const auto& [key, expression] : descriptor.partition_defaults) {
    auto& entry = *stored.add_partition_defaults();
    entry.set_partition_oid(key.first);
    entry.set_column(key.second);
    entry.set_expression(expression);
  }
}

void decode_partition_fields(const proto::StoredRelation& stored, RelationDescriptor& descriptor) {
  descriptor.partitioning = decode_partitioning(stored.partitioning());
  descriptor.partition_scope = static_cast<PartitionScope>(stored.partition_scope());
  for (const auto& entry : stored.partition_defaults())
    descriptor.partition_defaults[{entry.partition_oid(), entry.column()}] = entry.expression();
  const auto check_partition_oid = [&](uint32_t oid) {
    if (descriptor.partitioning.find_partition(oid) == nullptr)
      throw make_corruption_error(fmt::format("no partition with OID {}", oid));
  };
  const auto check_objects = [&](const auto& objects) {
    for (const auto& object : objects)
      check_partition_oid(descriptor.get_declaring_oid(object.partition_oid));
  };
  check_partition_oid(descriptor.oid);
  check_objects(descriptor.indexes);
  check_objects(descriptor.check_constraints);
  check_objects(descriptor.foreign_keys);
  check_objects(descriptor.triggers);
  const PartitionTree& tree = descriptor.partitioning.get_tree();
  for (const RetiredRows& rows : tree.retired_rows) check_partition_oid(rows.ancestor_oid);
  for (const Partition& partition : tree.partitions) {
    for (const uint32_t index : partition.key_columns) check_column_index(index, descriptor);
    for (const uint32_t index : partition.not_null_columns) check_column_index(index, descriptor);
  }
}

void decode_entry_fields(const proto::StoredRelation& stored, RelationDescriptor& descriptor) {
  descriptor.origin = {stored.predecessor_id(), stored.is_rewrite()};
  if (stored.has_origin_last_value()) descriptor.origin.last_value = stored.origin_last_value();
  descriptor.origin.is_called = stored.origin_is_called();
  if (stored.replica_identity() != 0)
    descriptor.replica_identity = static_cast<ReplicaIdentity>(stored.replica_identity());
  descriptor.replica_identity_index_oid = stored.replica_identity_index_oid();
  descriptor.definition = decode_definition(stored);
  for (const auto& reference : stored.references()) {
    descriptor.references.push_back(
        {reference.oid(), reference.relation_oid(),
         reference.enum_definition().empty()
             ? TypeId::kNone
             : decode_type_definition(reference.oid(), reference.enum_definition()),
         reference.encoded_routine()});
    if (reference.original_field_limit() != 0)
      descriptor.references.back().original_field_count = reference.original_field_limit() - 1;
  }
  descriptor.kind = static_cast<RelationKind>(stored.kind());
  for (const auto& trigger : stored.triggers())
    descriptor.triggers.push_back(decode_trigger(trigger));
  for (const uint32_t oid : stored.disabled_foreign_key_oids())
    descriptor.disabled_foreign_key_oids.push_back(oid);
  decode_row_security(stored, descriptor);
  descriptor.database_oid = stored.database_oid();
  descriptor.primary_key_oid = stored.primary_key_oid();
  descriptor.primary_key_options = decode_index_options(stored.primary_key_options());
  descriptor.name_qualifier = stored.name_qualifier();
  for (const auto& expression : stored.bound_expressions())
    descriptor.bound_expressions[expression.key()] = expression.encoding();
  descriptor.persistence = static_cast<RelationPersistence>(stored.persistence());
  for (const auto& option : stored.options()) descriptor.options[option.name()] = option.value();
  for (const auto& comment : stored.comments()) descriptor.comments[comment.oid()] = comment.text();
}

}  // namespace

std::vector<std::string*> list_query_texts(RelationDescriptor& descriptor) {
  std::vector<std::string*> texts;
  if (auto* view = std::get_if<ViewDefinition>(&descriptor.definition))
    texts.push_back(&view->query);
  if (descriptor.get_routine().has_bound_body)
    texts.push_back(&std::get<RoutineDefinition>(descriptor.definition).body);
  for (PolicyDescriptor& policy : descriptor.policies)
    texts.insert(texts.end(), {&policy.using_condition.query, &policy.check_condition.query});
  std::erase_if(texts, [](const std::string* text) { return text->empty(); });
  return texts;
}

std::vector<std::string*> list_stored_texts(RelationDescriptor& descriptor) {
  std::vector<std::string*> texts = list_query_texts(descriptor);
  const auto add_text = [&](std::string& text) {
    if (!text.empty()) texts.push_back(&text);
  };
  for (ColumnDescriptor& column : descriptor.columns) add_text(column.default_expression);
  for (CheckConstraint& check : descriptor.check_constraints) add_text(check.expression);
  for (auto& [key, expression] : descriptor.partition_defaults) add_text(expression);
  for (IndexDescriptor& index : descriptor.indexes) {
    for (IndexKey& key : index.keys) add_text(key.expression);
    add_text(index.predicate);
  }
  for (TriggerDescriptor& trigger : descriptor.triggers) add_text(trigger.condition);
  return texts;
}

std::string encode_relation_descriptor(const RelationDescriptor& descriptor,
                                       bool includes_partition_properties) {
  proto::StoredRelation stored;
  stored.set_format_version(kDescriptorFormatVersion);
  stored.set_id(descriptor.id);
  stored.set_version(descriptor.version);
  stored.set_name(descriptor.name);
  for (const ColumnDescriptor& column : descriptor.columns) {
    auto& stored_column = *stored.add_columns();
    stored_column.set_name(column.name);
    stored_column.set_type_oid(get_type_oid(column.type.get_declared_type()));
    stored_column.set_type_definition(encode_type_definition(column.type.get_declared_type()));
    stored_column.set_type_modifier(column.type.typmod);
    encode_acl(column.acl, stored_column);
    stored_column.set_collation(static_cast<uint32_t>(column.type.collation));
    stored_column.set_is_not_null(column.is_not_null);
    stored_column.set_default_expression(column.default_expression);
    stored_column.set_is_escrow(column.is_escrow);
    stored_column.set_identity(static_cast<uint32_t>(column.identity));
    stored_column.set_is_dropped(column.is_dropped);
    stored_column.set_is_generated(column.is_generated);
    stored_column.set_comment(column.comment);
  }
  for (const uint32_t index : descriptor.primary_key) stored.add_primary_key(index);
  stored.set_primary_key_name(descriptor.primary_key_name);
  for (const CheckConstraint& check : descriptor.check_constraints) {
    auto& stored_check = *stored.add_check_constraints();
    stored_check.set_name(check.name);
    stored_check.set_expression(check.expression);
    stored_check.set_oid(check.oid);
    stored_check.set_is_validated(check.is_validated);
    stored_check.set_partition_oid(check.partition_oid);
  }
  if (descriptor.is_hash_distributed()) {
    stored.set_distribution_column(descriptor.placement.distribution_column);
  } else {
    stored.set_shard_id(descriptor.placement.shard_id);
  }
  stored.set_schema(descriptor.schema);
  stored.set_oid(descriptor.oid);
  for (const IndexDescriptor& index : descriptor.indexes)
    encode_index(index, *stored.add_indexes());
  stored.set_primary_key_index_id(descriptor.primary_key_index_id);
  for (const ForeignKey& key : descriptor.foreign_keys) {
    encode_foreign_key(key, *stored.add_foreign_keys());
  }
  for (const auto& [table_oid, key] : descriptor.referencing_keys) {
    auto& referencing = *stored.add_referencing_keys();
    referencing.set_table_oid(table_oid);
    encode_foreign_key(key, *referencing.mutable_key());
  }
  stored.set_is_reference(descriptor.placement.is_reference);
  if (!descriptor.missing_values.empty())
    encode_row(descriptor.missing_values, *stored.mutable_missing_values());
  encode_entry_fields(descriptor, stored);
  if (descriptor.partitioning)
    encode_partition_fields(descriptor, includes_partition_properties, stored);
  encode_access_fields(descriptor, stored);
  return stored.SerializeAsString();
}

uint32_t decode_descriptor_format_version(std::string_view bytes) {
  proto::StoredRelation stored;
  return stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
             ? stored.format_version()
             : 0;
}

RelationDescriptor decode_relation_descriptor(std::string_view bytes) {
  proto::StoredRelation stored;
  if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw make_corruption_error("malformed message");
  }
  if (stored.format_version() < kMinDescriptorFormatVersion ||
      stored.format_version() > kDescriptorFormatVersion) {
    throw make_corruption_error(fmt::format("format version is {}, expected {}",
                                            stored.format_version(), kDescriptorFormatVersion));
  }
  RelationDescriptor descriptor{.id = stored.id(),
                                .version = stored.version(),
                                .name = stored.name(),
                                .primary_key_name = stored.primary_key_name(),
                                .schema = stored.schema(),
                                .oid = stored.oid()};
  for (const auto& column : stored.columns()) {
    descriptor.columns.push_back(
        {.name = column.name(),
         .type = resolve_domain(decode_type_definition(column.type_oid(), column.type_definition()),
                                column.type_modifier()),
         .is_not_null = column.is_not_null(),
         .default_expression = column.default_expression(),
         .is_escrow = column.is_escrow(),
         .identity = static_cast<ColumnIdentity>(column.identity()),
         .is_dropped = column.is_dropped(),
         .is_generated = column.is_generated(),
         .comment = column.comment()});
    descriptor.columns.back().acl = decode_acl(column);
    descriptor.columns.back().type.collation = static_cast<Collation>(column.collation());
  }
  for (const uint32_t index : stored.primary_key()) {
    descriptor.primary_key.push_back(check_column_index(index, descriptor));
  }
  for (const auto& check : stored.check_constraints()) {
    descriptor.check_constraints.push_back({check.name(), check.expression(), check.oid(),
                                            check.is_validated(), check.partition_oid()});
  }
  decode_entry_fields(stored, descriptor);
  descriptor.primary_key_index_id = stored.primary_key_index_id();
  for (const auto& index : stored.indexes()) {
    descriptor.indexes.push_back(decode_index(index, descriptor));
  }
  for (const auto& key : stored.foreign_keys()) {
    descriptor.foreign_keys.push_back(decode_foreign_key(key));
  }
  for (const auto& referencing : stored.referencing_keys()) {
    descriptor.referencing_keys.push_back(
        {referencing.table_oid(), decode_foreign_key(referencing.key())});
  }
  if (!stored.missing_values().empty())
    descriptor.missing_values = decode_row(stored.missing_values());
  if (!stored.partitioning().empty()) decode_partition_fields(stored, descriptor);
  decode_access_fields(stored, descriptor);
  switch (stored.placement_case()) {
    case proto::StoredRelation::kShardId:
      descriptor.placement = {.shard_id = stored.shard_id(), .is_reference = stored.is_reference()};
      break;
    case proto::StoredRelation::kDistributionColumn:
      descriptor.placement = {
          .kind = RelationPlacement::Kind::kHashDistributed,
          .distribution_column = check_column_index(stored.distribution_column(), descriptor)};
      break;
    case proto::StoredRelation::PLACEMENT_NOT_SET:
      throw make_corruption_error("no placement");
  }
  return descriptor;
}

Row decode_stored_row(const RelationDescriptor& table, std::string_view stored_row) {
  Row row(table.columns.size());
  decode_all_columns(stored_row, row, table.missing_values);
  return row;
}

std::vector<ShardId> list_relation_shards(const RelationDescriptor& descriptor,
                                          uint32_t shard_count) {
  if (!descriptor.is_hash_distributed()) return {descriptor.placement.shard_id};
  std::vector<ShardId> shard_ids(shard_count);
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  return shard_ids;
}

}  // namespace tessera
