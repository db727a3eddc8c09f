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
std::shared_ptr<const TlsContext> load_tls_context(const std::string& directory);

// For a node without certificates: throws std::runtime_error, naming `flag`, unless `address` is a
// loopback address.
void require_loopback_address(std::string_view flag, const std::string& address);

}  // namespace tessera
