#pragma once

#include <string>
#include <string_view>

#include "types/text_search/languages.h"
#include "types/text_search/text_query.h"

// ts_headline.
namespace tessera {

struct HeadlineOptions {
  int min_word_count = 15;
  int max_word_count = 35;
  // A headline avoids ending with a word of at most this many bytes.
  int short_word_size = 3;
  int max_fragment_count = 0;
  bool highlights_all = false;
  std::string start_marker = "<b>";
  std::string stop_marker = "</b>";
  std::string fragment_delimiter = " ... ";
};

// Throws 42601, 22P02 or 22023. Implemented in headline_options.cpp.
HeadlineOptions parse_headline_options(std::string_view text);

std::string make_headline(const Language& configuration, std::string_view text,
                          const TextQuery& query, const HeadlineOptions& options);

}  // namespace tessera
