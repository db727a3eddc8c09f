#pragma once

#include <cstdint>

#include "metadata/heartbeat.pb.h"

namespace tessera {

// The cluster maps that a map succeeds, including itself. A map is identified by its version and
// the token of the term that wrote it. Only the most recently recorded terms are kept.
using MapHistory = google::protobuf::RepeatedPtrField<proto::LeaderTerm>;

// Every history contains the empty map, of version 0.
bool contains_map(const MapHistory& history, uint64_t term_token, uint64_t map_version);

// Adds a map, and the earlier ones of its term.
void record_map(MapHistory& history, uint64_t term_token, uint64_t map_version);

}  // namespace tessera
