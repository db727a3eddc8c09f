#pragma once

// The views that show the SessionProgress of every coordinator's sessions.
namespace tessera {

class SystemTableList;
struct LoopContext;

void register_progress_handler(LoopContext& loop);
void add_progress_views(SystemTableList& list);

}  // namespace tessera
