#pragma once

#include <array>
#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "sql/functions/function.h"
#include "sql/functions/search/trigrams.h"
#include "types/text_search/languages.h"
#include "types/text_search/text_query.h"

namespace tessera {

// The results for the last few arguments, which are usually the same for all rows of a statement.
template <typename Argument, typename Result, size_t kCount>
class RecentResults {
 public:
  // The reference is valid until the next call.
  template <typename Compute>
  const Result& get_or_compute(const Argument& argument, Compute compute) {
    for (const auto& entry : entries_) {
      if (entry && entry->first == argument) return entry->second;
    }
    return entries_[next_index_++ % kCount].emplace(argument, compute()).second;
  }

 private:
  std::array<std::optional<std::pair<Argument, Result>>, kCount> entries_;
  size_t next_index_ = 0;
};

using QueryParser = TextQuery (*)(const Language& configuration, std::string_view text);

struct SearchCache {
  // For the left and the right operand.
  RecentResults<Value, std::vector<Trigram>, 1> trigram_sets[2];
  RecentResults<std::tuple<QueryParser, int64_t, Value>, Value, 4> parsed_queries;
  RecentResults<Value, TextQuery, 4> decoded_queries;
};

inline SearchCache& get_search_cache(FunctionContext& context) {
  // A copy of the context can be on another thread.
  if (context.search_cache.use_count() != 1) context.search_cache = std::make_shared<SearchCache>();
  return *context.search_cache;
}

inline const TextQuery& get_decoded_query(const Value& query, FunctionContext& context) {
  return get_search_cache(context).decoded_queries.get_or_compute(
      query, [&] { return decode_text_query(query); });
}

}  // namespace tessera
