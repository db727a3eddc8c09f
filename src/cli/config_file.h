#pragma once

#include <CLI/App.hpp>
#include <string>

namespace tessera {

// Sets the options of `command` that the command line left unset from the TOML file at `path`. A
// key is the name of a flag, with underscores or hyphens. Throws std::runtime_error that names the
// file, the line and the key.
void apply_config_file(CLI::App& command, const std::string& path);

}  // namespace tessera
