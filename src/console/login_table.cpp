#include "console/login_table.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "pgwire/scram.h"

namespace tessera {

std::string LoginTable::add_login(ConsoleLogin login, TimePoint now) {
  constexpr size_t kTokenSize = 32;
  absl::erase_if(entries_, [now](const auto& entry) {
    return now >= entry.second.last_use_time + kRetentionPeriod;
  });
  std::vector<std::pair<TimePoint, std::string>> user_tokens;
  for (const auto& [token, entry] : entries_) {
    if (entry.login.user == login.user) user_tokens.emplace_back(entry.last_use_time, token);
  }
  if (user_tokens.size() >= kMaxLoginCountPerUser)
    entries_.erase(std::ranges::min(user_tokens).second);
  std::string token = absl::WebSafeBase64Escape(generate_secure_bytes(kTokenSize));
  entries_.emplace(token, Entry{std::move(login), now, now});
  return token;
}

std::optional<ConsoleLogin> LoginTable::find_login(const std::string& token, TimePoint now) {
  const auto entry = entries_.find(token);
  if (entry == entries_.end() || entry->second.is_expired(now)) return std::nullopt;
  entry->second.last_use_time = now;
  return entry->second.login;
}

std::string LoginTable::describe_expiry(const std::string& token) const {
  const auto position = entries_.find(token);
  if (position == entries_.end()) {
    return fmt::format("the coordinator has restarted, or the role has {} newer logins",
                       kMaxLoginCountPerUser);
  }
  const Entry& entry = position->second;
  if (entry.is_revoked)
    return "the role's password has changed or expired, or the role can no longer log in";
  if (entry.last_use_time + kIdleTimeout < entry.creation_time + kMaxLifetime)
    return fmt::format("the page was closed or hidden for {} minutes", kIdleTimeout / 1min);
  return fmt::format("a login lasts at most {} hours", kMaxLifetime / 1h);
}

void LoginTable::revoke_login(const std::string& token) {
  if (const auto entry = entries_.find(token); entry != entries_.end())
    entry->second.is_revoked = true;
}

}  // namespace tessera
