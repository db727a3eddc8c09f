// The functions and operators of the extension pg_trgm.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "runtime/computation.h"
#include "sql/functions/registry_builder.h"
#include "sql/functions/search/search_cache.h"
#include "types/array.h"

namespace tessera {
namespace {

using enum TypeId;

const std::vector<Trigram>& get_trigram_set(const Value& text, size_t operand_index,
                                            FunctionContext& context) {
  return get_search_cache(context).trigram_sets[operand_index].get_or_compute(
      text, [&] { return make_trigram_set(text.get_string()); });
}

float compute_set_similarity(size_t common_count, size_t left_count, size_t right_count) {
  if (common_count == 0) return 0;
  return static_cast<float>(common_count) /
         static_cast<float>(left_count + right_count - common_count);
}

float compute_similarity(const Value& left, const Value& right, FunctionContext& context) {
  const std::vector<Trigram>& left_set = get_trigram_set(left, 0, context);
  const std::vector<Trigram>& right_set = get_trigram_set(right, 1, context);
  size_t common_count = 0;
  auto next = right_set.begin();
  for (const Trigram trigram : left_set) {
    while (next != right_set.end() && *next < trigram) ++next;
    common_count += next != right_set.end() && *next == trigram;
  }
  return compute_set_similarity(common_count, left_set.size(), right_set.size());
}

// Consecutive trigrams of a text, from `start` to the last one that has been added.
struct TrigramExtent {
  size_t start = 0;
  size_t distinct_count = 0;
  // Those that the searched words have too.
  size_t common_count = 0;
};

// Returns the greatest similarity of `words` to an extent of `text`, which with `kIsStrict` has
// whole words. As in PostgreSQL, the search is greedy: the start of the extent never moves back.
template <bool kIsStrict>
float compute_word_similarity(const Value& words, const Value& text, FunctionContext& context) {
  const std::vector<Trigram>& word_set = get_trigram_set(words, 0, context);
  std::vector<size_t> word_ends;
  const std::vector<Trigram> trigrams = list_trigrams(text.get_string(), &word_ends);
  struct Occurrence {
    bool is_common = false;
    bool is_last_of_word = false;
    // The index of the next equal trigram.
    size_t next_index = SIZE_MAX;
    std::optional<size_t> previous_index;
  };
  std::vector<Occurrence> occurrences(trigrams.size());
  absl::flat_hash_map<Trigram, size_t> last_indexes(trigrams.size());
  for (size_t index = 0; index < trigrams.size(); ++index) {
    occurrences[index].is_common = std::ranges::binary_search(word_set, trigrams[index]);
    const auto [last, is_first] = last_indexes.try_emplace(trigrams[index], index);
    if (is_first) continue;
    occurrences[last->second].next_index = index;
    occurrences[index].previous_index = std::exchange(last->second, index);
  }
  for (const size_t end : word_ends) occurrences[end - 1].is_last_of_word = true;

  float max_similarity = 0;
  TrigramExtent extent;
  for (size_t last = 0; last < occurrences.size(); ++last) {
    const Occurrence& added = occurrences[last];
    if (!added.previous_index || *added.previous_index < extent.start) {
      ++extent.distinct_count;
      extent.common_count += added.is_common;
    }
    if (!(kIsStrict ? added.is_last_of_word : added.is_common)) continue;
    Computation::throw_if_interrupted();
    float best_similarity = -1;
    for (TrigramExtent shorter = extent; shorter.start <= last; ++shorter.start) {
      const float similarity =
          compute_set_similarity(shorter.common_count, word_set.size(), shorter.distinct_count);
      if (similarity > best_similarity &&
          (!kIsStrict || shorter.start == 0 || occurrences[shorter.start - 1].is_last_of_word)) {
        best_similarity = similarity;
        extent = shorter;
      }
      if (const Occurrence& removed = occurrences[shorter.start]; removed.next_index > last) {
        --shorter.distinct_count;
        shorter.common_count -= removed.is_common;
      }
    }
    max_similarity = std::max(max_similarity, best_similarity);
  }
  return max_similarity;
}

Value show_trigrams(std::string_view text) {
  std::vector<Trigram> trigrams = make_trigram_set(text);
  // PostgreSQL on x86-64 compares signed bytes.
  std::ranges::sort(trigrams, {}, [](Trigram trigram) { return trigram ^ 0x808080; });
  ArrayBuilder array;
  for (const Trigram trigram : trigrams) {
    const std::string bytes = {static_cast<char>(trigram >> 16), static_cast<char>(trigram >> 8),
                               static_cast<char>(trigram)};
    const bool is_printable = std::ranges::all_of(
        bytes, [](char byte) { return absl::ascii_isalnum(byte) || byte == ' '; });
    array.append_element(
        Value::from_string(is_printable ? bytes : fmt::format("0x{:06x}", trigram)));
  }
  return array.build_array();
}

struct SimilarityNames {
  std::string_view test_operator;
  std::string_view distance_operator;
  std::string test_function;
  std::string distance_function;
};

template <auto kSimilarity, double SearchSettings::* kThreshold>
void add_similarity_operators(RegistryBuilder& builder, const SimilarityNames& names) {
  builder.add_search_function(names.test_function, {kText, kText}, kBool,
                              [](const Value& left, const Value& right, FunctionContext& context) {
                                return kSimilarity(left, right, context) >=
                                       context.search_settings.*kThreshold;
                              });
  builder.add_function(names.distance_function, {kText, kText}, kFloat4,
                       [](const Value& left, const Value& right, FunctionContext& context) {
                         return 1 - kSimilarity(left, right, context);
                       });
  builder.add_alias(names.test_operator, names.test_function);
  builder.add_alias(names.distance_operator, names.distance_function);
}

template <bool kIsStrict>
float compute_commuted_similarity(const Value& text, const Value& words, FunctionContext& context) {
  return compute_word_similarity<kIsStrict>(words, text, context);
}

template <bool kIsStrict, double SearchSettings::* kThreshold>
void add_word_similarity(RegistryBuilder& builder) {
  const std::string name = kIsStrict ? "strict_word_similarity" : "word_similarity";
  builder.add_function(name, {kText, kText}, kFloat4,
                       kFunction<compute_word_similarity<kIsStrict>>);
  add_similarity_operators<compute_word_similarity<kIsStrict>, kThreshold>(
      builder,
      {kIsStrict ? "<<%" : "<%", kIsStrict ? "<<<->" : "<<->", name + "_op", name + "_dist_op"});
  add_similarity_operators<compute_commuted_similarity<kIsStrict>, kThreshold>(
      builder, {kIsStrict ? "%>>" : "%>", kIsStrict ? "<->>>" : "<->>", name + "_commutator_op",
                name + "_dist_commutator_op"});
}

}  // namespace

void register_trigram_functions(RegistryBuilder& builder) {
  builder.add_function("show_trgm", {kText}, kTextArray, kFunction<show_trigrams>);
  builder.add_search_function("show_limit", {}, kFloat4, [](FunctionContext& context) {
    return static_cast<float>(context.search_settings.similarity_threshold);
  });
  builder.add_function("similarity", {kText, kText}, kFloat4, kFunction<compute_similarity>);
  add_similarity_operators<compute_similarity, &SearchSettings::similarity_threshold>(
      builder, {"%", "<->", "similarity_op", "similarity_dist"});
  add_word_similarity<false, &SearchSettings::word_similarity_threshold>(builder);
  add_word_similarity<true, &SearchSettings::strict_word_similarity_threshold>(builder);
}

}  // namespace tessera
