#pragma once

#include <filesystem>
#include <string>

namespace tessera {

// Creates the certificate authority in `directory` unless it exists, and issues a new key and
// certificate for one machine. `host_list` has its IP addresses and DNS names, separated by commas.
// Returns the machine's TLS directory, which is below `directory` and named after the first host.
// Throws std::runtime_error that names the cause.
std::filesystem::path issue_node_certificate(const std::filesystem::path& directory,
                                             const std::string& host_list);

}  // namespace tessera
