#include "coordinator/state/settings.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

SessionSettings create_settings(std::vector<std::pair<std::string, std::string>> parameters = {}) {
  return {create_default_settings("alice"), parameters};
}

// Returns what SHOW prints after SET, or the SQLSTATE of SET.
std::string try_setting(std::string_view name, std::string_view value) {
  SessionSettings settings = create_settings();
  try {
    settings.change_setting(name, value, false);
  } catch (const SqlError& error) {
    return format_sqlstate(error.sqlstate);
  }
  return settings.get_setting(name);
}

TEST(Settings, NormalizesOrRejectsValues) {
  const std::array<std::string_view, 3> test_cases[] = {
      {"statement_timeout", "1500", "1500ms"},
      {"STATEMENT_TIMEOUT", " 1.5 min ", "90s"},
      {"lock_timeout", "86400s", "1d"},
      {"lock_timeout", "-1", "22023"},
      {"lock_timeout", "nan", "22023"},
      {"lock_timeout", "5 parsecs", "22023"},
      {"lock_timeout", "25d", "22023"},
      {"client_encoding", "'utf-8'", "UTF8"},
      {"client_encoding", "LATIN1", "0A000"},
      {"datestyle", "ISO", "ISO, MDY"},
      {"datestyle", "German", "German, DMY"},
      {"intervalstyle", "sql_standard", "0A000"},
      {"shared_buffers", "1GB", "0A000"},
      {"datestyle", "weekly", "22023"},
      {"timezone", "europe/berlin", "Europe/Berlin"},
      {"timezone", "Nowhere/City", "22023"},
      {"standard_conforming_strings", "yes", "on"},
      {"standard_conforming_strings", "off", "0A000"},
      {"default_transaction_isolation", "REPEATABLE READ", "repeatable read"},
      {"default_transaction_isolation", "serializable", "serializable"},
      {"extra_float_digits", "4", "22023"},
      {"search_path", "a b", "22023"},
      {"server_version", "16", "55P02"},
      {"no_such_setting", "1", "42704"},
      {"shop.Region", "EU", "EU"},
  };
  for (const auto& [name, value, expected] : test_cases) {
    EXPECT_EQ(try_setting(name, value), expected) << name << " = " << value;
  }
}

TEST(Settings, EveryDefaultIsItsOwnNormalForm) {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (definition.parse_value == nullptr) continue;
    EXPECT_EQ(try_setting(definition.name, definition.default_text), definition.default_text);
  }
}

TEST(Settings, FollowsTheTransaction) {
  SessionSettings settings = create_settings();
  settings.change_setting("lock_timeout", "1s", false);
  settings.end_transaction(false);
  EXPECT_EQ(settings.get_values().lock_timeout, 0s);

  settings.change_setting("statement_timeout", "5s", true);
  settings.change_setting("lock_timeout", "2s", false);
  settings.change_setting("lock_timeout", "3s", true);
  EXPECT_EQ(settings.get_values().lock_timeout, 3s);
  settings.end_transaction(true);
  EXPECT_EQ(settings.get_values().lock_timeout, 2s);
  EXPECT_EQ(settings.get_values().statement_timeout, 0s);
}

TEST(Settings, ResetRestoresStartupValues) {
  SessionSettings settings =
      create_settings({{"user", "alice"},
                       {"lock_timeout", "1s"},
                       {"options", R"(-c lock_timeout=9s --application-name=a\ b)"}});
  settings.change_setting("lock_timeout", "2s", false);
  settings.change_setting("application_name", "other", false);
  settings.change_setting("lock_timeout", std::nullopt, false);
  EXPECT_EQ(settings.get_values().lock_timeout, 1s);
  settings.reset_all_settings();
  EXPECT_EQ(settings.get_setting("application_name"), "a b");
  EXPECT_THROW(create_settings({{"options", "-c"}}), SqlError);
  EXPECT_THROW(create_settings({{"replication", "true"}}), SqlError);
  EXPECT_TRUE(create_settings({{"replication", "database"}}).is_replication_connection());
}

TEST(Settings, ModesCannotBeRelaxedAfterAQuery) {
  SessionSettings settings = create_settings({{"default_transaction_read_only", "on"}});
  settings.change_setting("transaction_isolation", "repeatable read", false);
  settings.mark_query_started();
  EXPECT_THROW(settings.change_setting("transaction_read_only", "off", false), SqlError);
  EXPECT_THROW(settings.change_setting("transaction_isolation", "read committed", false), SqlError);
  settings.end_transaction(true);
  EXPECT_EQ(settings.get_setting("transaction_isolation"), "read committed");
  EXPECT_TRUE(settings.get_transaction_modes().is_read_only);
}

}  // namespace
}  // namespace tessera
