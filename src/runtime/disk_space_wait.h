#pragma once

namespace tessera {

// While this is enabled, a thread of the process that gets ENOSPC or EDQUOT from creating or
// writing a file waits for space, as if the disk were slow. Thread-safe.
void set_disk_space_wait_enabled(bool is_enabled);

// Returns true, after a short sleep, if the call that has failed with `error_number` should be
// repeated. A failed sync must never be repeated.
bool wait_for_disk_space(int error_number);

// True if a thread has waited for space within the last second. Free bytes do not show an exceeded
// quota or a lack of inodes.
bool has_recent_disk_space_wait();

}  // namespace tessera
