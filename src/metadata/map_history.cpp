#include "metadata/map_history.h"

#include <algorithm>

namespace tessera {
namespace {

// A node with a map of an earlier term causes one unnecessary recovery, which raises all epochs.
constexpr int kMaxTermCount = 256;

}  // namespace

bool contains_map(const MapHistory& history, uint64_t term_token, uint64_t map_version) {
  return map_version == 0 ||
         std::any_of(history.rbegin(), history.rend(), [&](const proto::LeaderTerm& term) {
           return term.token() == term_token && term.max_map_version() >= map_version;
         });
}

void record_map(MapHistory& history, uint64_t term_token, uint64_t map_version) {
  if (contains_map(history, term_token, map_version)) return;
  const auto previous = std::ranges::find(history, term_token, &proto::LeaderTerm::token);
  if (previous != history.end()) history.erase(previous);
  if (history.size() >= kMaxTermCount) history.erase(history.begin());
  proto::LeaderTerm& term = *history.Add();
  term.set_token(term_token);
  term.set_max_map_version(map_version);
}

}  // namespace tessera
