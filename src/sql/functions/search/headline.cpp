#include "sql/functions/search/headline.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "runtime/computation.h"
#include "sql/functions/search/dictionaries.h"
#include "sql/functions/search/query_matching.h"

namespace tessera {
namespace {

// A token that matches several operands of the query has a repeated copy for each further one.
struct HeadlineToken {
  [[nodiscard]] bool is_compound() const {
    return type == TextTokenType::kUrl ||
           (type >= TextTokenType::kNumericCompound && type <= TextTokenType::kCompound);
  }
  [[nodiscard]] bool is_word() const {
    return type != TextTokenType::kBlank && type != TextTokenType::kTag && !is_compound();
  }
  [[nodiscard]] bool is_match() const { return operand != nullptr && !is_repeated; }

  TextTokenType type;
  std::string_view text;
  int position = 0;
  const TextQuery* operand = nullptr;
  bool is_repeated = false;
  bool is_shown = false;
};

// The tokens from `first` to `last`.
struct Excerpt {
  int first = 0;
  int last = -1;
  int word_count = 0;
  int match_count = 0;
};

class HeadlineBuilder {
 public:
  HeadlineBuilder(const TextQuery& query, const HeadlineOptions& options)
      : query_(query), options_(options) {}

  void add_text(const Language& configuration, std::string_view text) {
    int position = 0;
    split_text(text, [&](TextTokenType type, std::string_view word) {
      if (word.size() > kMaxLexemeSize) return;
      const std::optional<std::string> lexeme = convert_token(configuration, type, word);
      position += lexeme && position < kMaxLexemePosition;
      tokens_.push_back({type, word, position});
      check_value_size(tokens_.size() * sizeof(HeadlineToken));
      if (!lexeme || lexeme->empty()) return;
      Computation::throw_if_interrupted();
      query_.visit_nodes([&](const TextQuery& node) {
        if (node.kind != TextQuery::Kind::kLexeme ||
            !(node.is_prefix ? lexeme->starts_with(node.lexeme) : lexeme == node.lexeme))
          return;
        if (tokens_.back().operand != nullptr)
          tokens_.push_back(
              {.type = type, .text = word, .position = position, .is_repeated = true});
        tokens_.back().operand = &node;
      });
    });
  }

  std::string build_headline() {
    if (options_.max_fragment_count != 0) {
      select_fragments();
    } else {
      show_excerpt(options_.highlights_all ? Excerpt{0, get_size() - 1} : select_best_excerpt());
    }
    std::string headline;
    bool is_in_fragment = false;
    int fragment_count = 0;
    for (const HeadlineToken& token : tokens_) {
      if (token.is_repeated) continue;
      if (!std::exchange(is_in_fragment, token.is_shown) && token.is_shown && fragment_count++ > 0)
        headline += options_.fragment_delimiter;
      if (!token.is_shown || token.is_compound()) continue;
      if (token.operand != nullptr) headline += options_.start_marker;
      headline += token.type == TextTokenType::kTag && !options_.highlights_all ? " " : token.text;
      if (token.operand != nullptr) headline += options_.stop_marker;
      check_value_size(headline.size());
    }
    return headline;
  }

 private:
  [[nodiscard]] int get_size() const { return static_cast<int>(tokens_.size()); }

  [[nodiscard]] bool is_bad_end(int index) const {
    using enum TextTokenType;
    constexpr TextTokenType kNonWords[] = {
        kScientificNumber, kVersion,  kDecimalNumber, kSignedInteger,
        kUnsignedInteger,  kProtocol, kEntity};
    const HeadlineToken& token = tokens_[index];
    return !token.is_match() &&
           (!token.is_word() || std::ranges::count(kNonWords, token.type) > 0 ||
            std::ssize(token.text) <= options_.short_word_size);
  }

  // `sign` is 1 for a token that joins `excerpt`, and -1 for one that leaves it.
  void count_token(int index, int sign, Excerpt& excerpt) const {
    excerpt.word_count += sign * tokens_[index].is_word();
    excerpt.match_count += sign * tokens_[index].is_match();
  }

  void show_excerpt(const Excerpt& excerpt) {
    for (int index = excerpt.first; index <= excerpt.last; ++index)
      tokens_[index].is_shown = !tokens_[index].is_repeated;
  }

  [[nodiscard]] bool matches_query(int first, int last) const {
    Computation::throw_if_interrupted();
    return match_text_query(query_, [&](const TextQuery& operand, PositionNumbers* positions) {
      for (int index = first; index <= last; ++index) {
        if (tokens_[index].operand != &operand) continue;
        if (positions == nullptr) return true;
        if (positions->empty() || positions->back() < tokens_[index].position)
          positions->push_back(tokens_[index].position);
      }
      return positions != nullptr && !positions->empty();
    });
  }

  // Returns the first run of tokens from `first` on that matches the query, and is not too long.
  [[nodiscard]] std::optional<Excerpt> find_cover(int first) const {
    const int64_t max_size = std::max<int64_t>(int64_t{10} * options_.max_word_count, 100) *
                             std::max(options_.max_fragment_count, 1);
    for (; first < get_size(); ++first) {
      if (tokens_[first].operand == nullptr) continue;
      for (int last = first; last < get_size() && last - first < max_size; ++last) {
        if (tokens_[last].operand != nullptr && matches_query(first, last))
          return Excerpt{first, last};
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] Excerpt select_first_words() const {
    Excerpt excerpt;
    while (excerpt.last + 1 < get_size() && excerpt.word_count < options_.min_word_count)
      count_token(++excerpt.last, 1, excerpt);
    return excerpt;
  }

  // Adds words after a short cover, and before it if that is not enough.
  void lengthen_excerpt(Excerpt& excerpt) const {
    const auto is_complete = [&](int end_index) {
      return excerpt.word_count >= options_.min_word_count && !is_bad_end(end_index);
    };
    while (!is_complete(excerpt.last) && excerpt.last + 1 < get_size() &&
           excerpt.word_count < options_.max_word_count)
      count_token(++excerpt.last, 1, excerpt);
    if (excerpt.word_count >= options_.min_word_count) return;
    while (excerpt.first > 0) {
      count_token(--excerpt.first, 1, excerpt);
      if (excerpt.word_count >= options_.max_word_count || is_complete(excerpt.first)) return;
    }
  }

  [[nodiscard]] Excerpt fit_excerpt(const Excerpt& cover) const {
    Excerpt excerpt{cover.first, cover.first - 1};
    while (excerpt.last < cover.last && excerpt.word_count < options_.max_word_count)
      count_token(++excerpt.last, 1, excerpt);
    if (excerpt.word_count < options_.max_word_count) {
      lengthen_excerpt(excerpt);
      return excerpt;
    }
    // If the cover continues, PostgreSQL starts with the token after the excerpt.
    for (int index = std::min(excerpt.last + 1, cover.last);
         excerpt.word_count > options_.min_word_count && is_bad_end(index);
         excerpt.last = --index) {
      count_token(index, -1, excerpt);
    }
    return excerpt;
  }

  // Prefers a whole cover, then more matches, then a good last word.
  [[nodiscard]] Excerpt select_best_excerpt() const {
    std::optional<std::tuple<bool, int, bool>> best_score;
    Excerpt best = select_first_words();
    for (auto cover = find_cover(0); cover; cover = find_cover(cover->first + 1)) {
      const Excerpt excerpt = fit_excerpt(*cover);
      const std::tuple score(excerpt.last >= cover->last, excerpt.match_count,
                             !is_bad_end(excerpt.last));
      if (score <= best_score) continue;
      best_score = score;
      best = excerpt;
    }
    return best;
  }

  // Returns the first part of `cover` that fits a fragment, and starts and ends with a match.
  [[nodiscard]] Excerpt cut_fragment(const Excerpt& cover) const {
    Excerpt fragment{cover.first};
    while (fragment.first < cover.last && !tokens_[fragment.first].is_match()) ++fragment.first;
    int next = fragment.first;
    for (; next <= cover.last && fragment.word_count < options_.max_word_count; ++next)
      count_token(next, 1, fragment);
    fragment.last = cover.last;
    if (next >= cover.last) return fragment;
    for (; next >= fragment.first; --next) {
      fragment.last = next;
      if (tokens_[next].is_match()) break;
      fragment.word_count -= tokens_[next].is_word();
    }
    return fragment;
  }

  // Adds at most `word_count` words at the end `end_index`, which moves by `step`.
  void stretch_fragment(Excerpt& fragment, int& end_index, int step, int word_count) const {
    const int old_end_index = end_index;
    const int max_word_count = fragment.word_count + word_count;
    for (int next = end_index + step; next >= 0 && next < get_size() && !tokens_[next].is_shown &&
                                      fragment.word_count < max_word_count;
         next += step) {
      count_token(end_index = next, 1, fragment);
    }
    for (; end_index != old_end_index && is_bad_end(end_index); end_index -= step)
      count_token(end_index, -1, fragment);
  }

  void select_fragments() {
    std::vector<Excerpt> fragments;
    for (auto cover = find_cover(0); cover; cover = find_cover(cover->first + 1)) {
      for (Excerpt rest = *cover; rest.first <= rest.last; rest.first = fragments.back().last + 1)
        fragments.push_back(cut_fragment(rest));
    }
    if (fragments.empty()) show_excerpt(select_first_words());
    for (int count = 0; count < options_.max_fragment_count && !fragments.empty(); ++count) {
      Computation::throw_if_interrupted();
      Excerpt best = std::ranges::min(fragments, {}, [](const Excerpt& fragment) {
        return std::pair(-fragment.match_count, fragment.word_count);
      });
      stretch_fragment(best, best.first, -1, (options_.max_word_count - best.word_count) / 2);
      stretch_fragment(best, best.last, 1, options_.max_word_count - best.word_count);
      show_excerpt(best);
      std::erase_if(fragments, [&](const Excerpt& other) {
        return other.first <= best.last && other.last >= best.first;
      });
    }
  }

  const TextQuery& query_;
  const HeadlineOptions& options_;
  std::vector<HeadlineToken> tokens_;
};

}  // namespace

std::string make_headline(const Language& configuration, std::string_view text,
                          const TextQuery& query, const HeadlineOptions& options) {
  HeadlineBuilder builder(query, options);
  builder.add_text(configuration, text);
  return builder.build_headline();
}

}  // namespace tessera
