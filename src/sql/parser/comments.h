#pragma once

#include <string>

namespace tessera {

// Replaces each byte of the SQL comments in `text` with a space. Returns whether there were any.
bool erase_comments(std::string& text);

}  // namespace tessera
