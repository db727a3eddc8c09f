#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/sql_error.h"
#include "sql/plan/inverted_tokens.h"

// The entries of an inverted index. The value of each is a list of row keys, its postings.
//
//            key                                  written by      deleted
//   packed   token, 0, first row key, list hash   the build       only with the index
//   single   token, 1, row key                    row writers     when the row loses the token
//
// So writers of different rows never share an entry, and a build needs no locks.
namespace tessera {

std::string make_packed_entry_key(std::string_view token, std::string_view postings);
std::string make_single_entry_key(std::string_view token, std::string_view row_key);
// Returns the token of an entry.
std::string_view get_entry_token(std::string_view key, std::string_view postings);

void append_posting(std::string_view row_key, std::string& postings);
// Removes the first row key from `postings`, and returns it. Throws XX002 if it is malformed.
std::string_view consume_posting(std::string_view& postings);

}  // namespace tessera
