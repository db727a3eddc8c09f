#pragma once

#include <string>
#include <string_view>

// Every file of a backup starts with "Tessera", a format version and a mode byte. Then follow
//
//   mode 0   the payload, and its XXH3 checksum (8)
//   mode 1   a salt (16), a key check (16), the payload in AES-256-GCM, and the tag (16)
//
// HKDF-SHA256 derives the file's key, nonce and key check from the user's key and the salt. The
// checksum and the tag also cover the file's name.
namespace tessera::backup {

// An empty `key` selects mode 0.
std::string seal_file(std::string_view name, std::string_view payload, std::string_view key);
// Returns the payload. Throws std::runtime_error with a predicate for the file, such as "is
// damaged".
std::string unseal_file(std::string_view name, std::string_view contents, std::string_view key);

}  // namespace tessera::backup
