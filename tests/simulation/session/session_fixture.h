#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/session/recording_client.h"

namespace tessera {

// A simulated cluster with the distributed table items (id, quantity), which has the ids 1 to 3,
// and one client on each of two coordinators.
class SessionFixture : public testing::Test {
 protected:
  using Script = std::initializer_list<std::pair<std::string, std::string>>;

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  void SetUp() override {
    cluster.simulator.run_for(5s);
    ASSERT_EQ(client.run_query(
                  "CREATE TABLE items (id int PRIMARY KEY, quantity int CHECK (quantity >= 0));"
                  "INSERT INTO items VALUES (1, 10), (2, 20), (3, 30);"
                  "SELECT create_distributed_table('items', 'id') AS result"),
              "C(CREATE TABLE) C(INSERT 0 3) T(result) D() C(SELECT 1) Z(I)");
  }

  RecordingClient& connect_client(size_t coordinator_index) {
    auto& node = cluster.coordinators[coordinator_index];
    return node.process.own_object(std::make_unique<RecordingClient>(cluster.simulator, node));
  }

  // Runs each query and compares its transcript.
  static void expect_script(RecordingClient& target, Script script) {
    for (const auto& [text, expected] : script) {
      const std::string transcript = target.run_query(text);
      EXPECT_EQ(transcript, expected)
          << text << "\nlast error: " << (target.last_error ? target.last_error->message : "");
    }
  }

  // Returns the first value of the query's only row.
  static std::string query_value(RecordingClient& target, const std::string& text) {
    const std::string transcript = target.run_query(text);
    const size_t start = transcript.find(" D(");
    if (start == std::string::npos) return transcript;
    return transcript.substr(start + 3, transcript.find(')', start) - start - 3);
  }

  SimulatedCluster cluster{1, {}};
  RecordingClient& client = connect_client(0);
  RecordingClient& other = connect_client(1);
};

}  // namespace tessera
