#pragma once

#include <initializer_list>
#include <random>

namespace tessera::model {

class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  int draw_below(size_t limit) { return static_cast<int>(engine_() % limit); }
  // Returns true with a probability of `percentage` / 100.
  bool draw_boolean(int percentage) { return draw_below(100) < percentage; }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_below(elements.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tessera::model
