#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "runtime/event_loop.h"

namespace tessera {

// A role that has logged in to the console. The password is not kept.
struct ConsoleLogin {
  std::string user;
  std::string database;
  // ScramVerifier::stored_key at the login. A change of the password ends the login.
  std::string stored_key;
  // ScramVerifier::login_generation at the login.
  uint64_t login_generation = 0;
};

// The logins of one coordinator's console, by their bearer tokens.
class LoginTable {
 public:
  static constexpr Duration kIdleTimeout = 30min;
  static constexpr Duration kMaxLifetime = 12h;
  // A further login ends the role's least recently used one.
  static constexpr size_t kMaxLoginCountPerUser = 32;

  // Returns a new token.
  std::string add_login(ConsoleLogin login, TimePoint now);
  // Restarts the idle timeout. Returns nothing if `token` is unknown or has expired.
  std::optional<ConsoleLogin> find_login(const std::string& token, TimePoint now);
  // Returns why find_login fails for `token`, as a clause for the user.
  [[nodiscard]] std::string describe_expiry(const std::string& token) const;
  // Ends the login because its role has changed. It stays ended if that change is reverted.
  void revoke_login(const std::string& token);
  void remove_login(const std::string& token) { entries_.erase(token); }

 private:
  // An expired login is kept for this long after its last use, for describe_expiry.
  static constexpr Duration kRetentionPeriod = 7 * 24h;

  struct Entry {
    [[nodiscard]] bool is_expired(TimePoint now) const {
      return is_revoked || now >= last_use_time + kIdleTimeout ||
             now >= creation_time + kMaxLifetime;
    }

    ConsoleLogin login;
    TimePoint creation_time;
    TimePoint last_use_time;
    bool is_revoked = false;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace tessera
