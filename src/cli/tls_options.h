#pragma once

#include <CLI/App.hpp>
#include <memory>
#include <string>
#include <string_view>

namespace tessera {

class TlsContext;

// Adds `certificates` to `app`.
void add_certificates_command(CLI::App& app);

// Adds --tls-dir to `command`.
CLI::Option* add_tls_directory_flag(CLI::App& command, std::string& directory);

// Returns null if `directory` is empty. Throws std::runtime_error for an invalid file, and for a
// key that other users can access.
std::shared_ptr<TlsContext> load_tls_context(const std::string& directory);

}  // namespace tessera
