#include "coordinator/subscriptions/subscription_ddl.h"

#include "catalog/publications.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/slot_commands.h"
#include "coordinator/subscriptions/publisher_queries.h"
#include "coordinator/subscriptions/subscription_state.h"

namespace tessera {
namespace {

constexpr int kMaxSlotDropAttemptCount = 100;
constexpr Duration kSlotDropRetryInterval = 100ms;

class SubscriptionCommand {
 public:
  SubscriptionCommand(SessionContext& session, TransactionBlock& block,
                      const ast::SubscriptionStatement& statement)
      : session_(session), block_(block), statement_(statement) {}

  Task<> create_subscription() {
    allow_options({"connect", "enabled", "create_slot", "copy_data", "slot_name",
                   "synchronous_commit", "binary", "streaming", "two_phase", "disable_on_error"});
    definition_ = {statement_.connection_string, {}, statement_.object.name.name};
    validate_connection_string(definition_.connection_string);
    change_publications();
    apply_definition_options();
    const bool connects = get_flag("connect", true);
    for (const char* name : {"enabled", "create_slot", "copy_data"}) {
      if (!connects && get_flag(name, false))
        throw SqlError(SqlState::kSyntaxError,
                       "connect = false and {} = true are mutually exclusive options", name);
    }
    const bool creates_slot = get_flag("create_slot", connects);
    state_.set_is_enabled(get_flag("enabled", connects));
    if (definition_.slot_name.empty() && (creates_slot || state_.is_enabled())) {
      throw SqlError(SqlState::kSyntaxError,
                     "subscription with slot_name = NONE must also set {} = false",
                     state_.is_enabled() ? "enabled" : "create_slot");
    }
    if (creates_slot)
      block_.reject_inside_block("CREATE SUBSCRIPTION ... WITH (create_slot = true)");
    RelationDescriptor entry{.name = statement_.object.name.name,
                             .schema = "",
                             .kind = RelationKind::kSubscription,
                             .definition = definition_,
                             .database_oid = session_.catalog.get_database_oid(),
                             .owner_oid = session_.settings.get_current_role().oid,
                             .name_qualifier = std::string(kSubscriptionQualifier)};
    const DescriptorPtr subscription = co_await session_.catalog.insert_entry(std::move(entry));
    co_await create_subscription_state(session_, subscription->oid);
    if (connects) {
      set_tables(co_await fetch_target_tables());
    } else {
      session_.send_notice(NoticeSeverity::kWarning,
                           {SqlState::kWarning,
                            "tables were not subscribed, you will have to run ALTER SUBSCRIPTION "
                            "... REFRESH PUBLICATION to subscribe the tables"});
    }
    // This is the last step that is likely to fail, because a rollback does not undo it.
    if (creates_slot) {
      state_.set_system_id(co_await identify_publisher(publisher_, "", /*applied_lsn=*/0));
      state_.set_applied_lsn((co_await create_publisher_slot(publisher_, definition_.slot_name,
                                                             /*is_temporary=*/false))
                                 .consistent_lsn);
      send_slot_notice("created");
    }
    co_await write_subscription_state(session_, subscription->oid, state_);
  }

  Task<> alter_subscription(const RelationDescriptor& subscription) {
    definition_ = subscription.get_definition<SubscriptionDefinition>();
    const bool refreshes = change_definition();
    std::vector<DescriptorPtr> tables;
    if (refreshes) tables = co_await fetch_target_tables();
    co_await create_subscription_state(session_, subscription.oid);
    state_ = co_await lock_subscription_state(session_, subscription.oid);
    if (refreshes) set_tables(tables);
    if (statement_.action == Action::kSkip) set_skip_lsn();
    state_.set_is_enabled(get_flag("enabled", state_.is_enabled()));
    if (state_.is_enabled() && definition_.slot_name.empty()) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(subscription "{}" cannot be enabled while it has no slot name)",
                     subscription.name);
    }
    state_.clear_applier_id();
    state_.clear_process_id();
    co_await write_subscription_state(session_, subscription.oid, state_);
    RelationDescriptor changed = subscription;
    changed.definition = definition_;
    co_await session_.catalog.replace_entry(subscription, std::move(changed));
  }

  Task<> drop_subscription(const RelationDescriptor& subscription) {
    definition_ = subscription.get_definition<SubscriptionDefinition>();
    if (!definition_.slot_name.empty()) block_.reject_inside_block("DROP SUBSCRIPTION");
    state_ = co_await lock_subscription_state(session_, subscription.oid);
    co_await delete_subscription_state(session_, subscription.oid);
    co_await session_.catalog.delete_entry(subscription);
    if (definition_.slot_name.empty()) co_return;
    // The slot of a restored subscription can still belong to the original.
    if (!state_.has_table_list()) {
      session_.send_notice(
          NoticeSeverity::kWarning,
          SqlError(
              SqlState::kWarning,
              R"(replication slot "{}" remains on the publisher, because this subscription has never used it)",
              definition_.slot_name)
              .with_hint("Drop it there with pg_drop_replication_slot if nothing reads it."));
      co_return;
    }
    try {
      co_await connect_to_publisher();
      co_await drop_publisher_slot();
    } catch (SqlError& error) {
      error.hint =
          "To keep the slot, run ALTER SUBSCRIPTION ... DISABLE and ALTER SUBSCRIPTION ... SET "
          "(slot_name = NONE) first.";
      throw;
    }
  }

 private:
  using Action = ast::SubscriptionStatement::Action;

  void allow_options(std::initializer_list<std::string_view> names) const {
    for (const ast::Option& option : statement_.options) {
      if (std::ranges::count(names, option.name) == 0)
        throw SqlError(SqlState::kSyntaxError, R"(unrecognized subscription parameter: "{}")",
                       option.name);
      if (std::ranges::count(statement_.options, option.name, &ast::Option::name) > 1)
        throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
    }
  }

  [[nodiscard]] const ast::Option* find_option(std::string_view name) const {
    const auto option = std::ranges::find(statement_.options, name, &ast::Option::name);
    return option != statement_.options.end() ? &*option : nullptr;
  }

  [[nodiscard]] bool get_flag(std::string_view name, bool default_value) const {
    const ast::Option* option = find_option(name);
    return option != nullptr ? parse_boolean_option(name, option->value.value_or("true"))
                             : default_value;
  }

  [[nodiscard]] std::string get_text(std::string_view name, std::string default_value) const {
    const ast::Option* option = find_option(name);
    if (option == nullptr) return default_value;
    if (!option->value) throw SqlError(SqlState::kSyntaxError, "{} requires a parameter", name);
    return *option->value;
  }

  void apply_definition_options() {
    for (const char* name : {"binary", "streaming", "two_phase"}) {
      if (get_flag(name, false))
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a subscription with {} = true is not supported", name);
    }
    // Every commit is durable, which satisfies each level.
    constexpr std::string_view kCommitLevels[] = {"local", "remote_write", "remote_apply"};
    if (const std::string level = get_text("synchronous_commit", "on");
        !parse_boolean_word(level) && std::ranges::count(kCommitLevels, level) == 0) {
      throw SqlError(SqlState::kInvalidParameterValue,
                     R"(invalid value for parameter "synchronous_commit": "{}")", level);
    }
    definition_.disables_on_error = get_flag("disable_on_error", definition_.disables_on_error);
    if (get_text("slot_name", "") == "none") return definition_.slot_name.clear();
    definition_.slot_name = get_text("slot_name", definition_.slot_name);
    if (statement_.action == Action::kCreate || find_option("slot_name") != nullptr)
      validate_slot_name(definition_.slot_name);
  }

  void change_publications() {
    if (statement_.action == Action::kSetPublications) definition_.publications.clear();
    for (const std::string& name : statement_.publications) {
      const bool was_listed = std::erase(definition_.publications, name) > 0;
      if (statement_.action != Action::kDropPublications) {
        if (was_listed)
          throw SqlError(SqlState::kDuplicateObject, R"(publication name "{}" used more than once)",
                         name);
        definition_.publications.push_back(name);
      } else if (!was_listed) {
        throw SqlError(SqlState::kInvalidObjectDefinition,
                       R"(publication "{}" is not in subscription "{}")", name,
                       statement_.object.name.name);
      }
    }
    if (definition_.publications.empty())
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     "cannot drop all the publications from a subscription");
  }

  // Returns whether the statement refreshes the tables.
  bool change_definition() {
    switch (statement_.action) {
      case Action::kSetOptions:
        allow_options(
            {"slot_name", "synchronous_commit", "binary", "streaming", "disable_on_error"});
        apply_definition_options();
        return false;
      case Action::kSetConnection:
        validate_connection_string(definition_.connection_string = statement_.connection_string);
        return false;
      case Action::kSkip:
        allow_options({"lsn"});
        return false;
      case Action::kSetEnabled:
        return false;
      case Action::kRefresh:
        allow_options({"copy_data"});
        break;
      default:
        allow_options({"refresh", "copy_data"});
        change_publications();
        if (!get_flag("refresh", true)) return false;
    }
    block_.reject_inside_block("ALTER SUBSCRIPTION ... REFRESH");
    return true;
  }

  void set_skip_lsn() {
    const std::string text = get_text("lsn", "");
    if (text == "none") return state_.clear_skip_lsn();
    state_.set_skip_lsn(parse_lsn(text));
    if (state_.skip_lsn() != 0 && state_.skip_lsn() >= state_.applied_lsn()) return;
    throw SqlError(SqlState::kInvalidParameterValue,
                   "skip WAL location (LSN {}) must be greater than origin LSN {}",
                   format_lsn(state_.skip_lsn()), format_lsn(state_.applied_lsn()));
  }

  Task<> connect_to_publisher() {
    return publisher_.open_connection(definition_.connection_string, statement_.object.name.name,
                                      /*is_replication=*/true);
  }

  // Returns the local tables that have the names of the published ones.
  Task<std::vector<DescriptorPtr>> fetch_target_tables() {
    co_await connect_to_publisher();
    // PostgreSQL only warns, and then cannot decode the changes that precede the publication.
    const std::set<std::string> missing_names =
        co_await fetch_missing_publications(publisher_, definition_.publications);
    if (!missing_names.empty())
      throw SqlError(SqlState::kUndefinedObject,
                     R"(publication "{}" does not exist on the publisher)", *missing_names.begin());
    std::vector<DescriptorPtr> tables;
    for (const auto& [name, source] :
         co_await fetch_published_tables(publisher_, definition_.publications)) {
      const ast::TableName table_name = make_table_name(name);
      const DescriptorPtr table =
          co_await session_.catalog.find_relation(table_name, SessionCatalog::Source::kCatalog);
      if (!table) throw make_undefined_table_error(table_name);
      if (table->kind != RelationKind::kTable || table->is_materialized_view()) {
        throw SqlError(SqlState::kWrongObjectType,
                       R"(cannot use relation "{}.{}" as logical replication target)", name.schema,
                       name.name);
      }
      tables.push_back(table);
    }
    co_return tables;
  }

  void set_tables(const std::vector<DescriptorPtr>& targets) {
    std::map<uint32_t, proto::SubscriptionState::Table> old_tables;
    for (const auto& table : state_.tables()) old_tables[table.oid()] = table;
    const bool copies_data = get_flag("copy_data", true);
    state_.clear_tables();
    if (!state_.has_table_list())
      state_.set_abandonment_version(session_.loop.cluster_view.get_map().abandonment_version);
    state_.set_has_table_list(true);
    for (const DescriptorPtr& target : targets) {
      const auto [table, is_new] = old_tables.try_emplace(target->oid);
      table->second.set_oid(target->oid);
      table->second.set_name(format_qualified_name(target->get_qualified_name()));
      if (is_new) table->second.set_needs_copy(copies_data);
      *state_.add_tables() = table->second;
    }
  }

  void send_slot_notice(std::string_view action) {
    session_.send_notice(NoticeSeverity::kNotice, {SqlState::kSuccessfulCompletion,
                                                   R"({} replication slot "{}" on publisher)",
                                                   action, definition_.slot_name});
  }

  // The applier needs the state's lock to connect again, but it can be about to start its stream.
  Task<> drop_publisher_slot() {
    for (int attempt_count = 1;; ++attempt_count) {
      if (!co_await release_publisher_slot(publisher_, definition_.slot_name,
                                           state_.publisher_process_id()))
        co_return send_slot_notice("found no");
      try {
        co_await publisher_.run_query("DROP_REPLICATION_SLOT " +
                                      quote_replication_name(definition_.slot_name));
        co_return send_slot_notice("dropped");
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kObjectInUse || attempt_count == kMaxSlotDropAttemptCount)
          throw;
      }
      co_await session_.transaction.sleep_for(kSlotDropRetryInterval);
    }
  }

  SessionContext& session_;
  TransactionBlock& block_;
  const ast::SubscriptionStatement& statement_;
  SubscriptionDefinition definition_;
  proto::SubscriptionState state_;
  PublisherConnection publisher_{session_.loop.event_loop,
                                 [this] { session_.transaction.throw_if_canceled(); }};
};

}  // namespace

Task<> change_subscription(SessionContext& session, TransactionBlock& block,
                           const ast::SubscriptionStatement& statement) {
  using enum ast::SubscriptionStatement::Action;
  // As for the catalog, an earlier snapshot must not hide the applier's changes of the state.
  session.transaction.lower_isolation_level();
  SubscriptionCommand command(session, block, statement);
  if (statement.action == kCreate) co_return co_await command.create_subscription();
  const DescriptorPtr subscription =
      co_await lock_object(session, statement.object, /*requires_kind=*/true);
  if (!subscription) co_return;
  co_await (statement.action == kDrop ? command.drop_subscription(*subscription)
                                      : command.alter_subscription(*subscription));
}

}  // namespace tessera
