#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <utility>

namespace tessera {

// Sorts `items` by `get_key`, and leaves equal ones in the order that PostgreSQL's qsort gives
// them. That is Bentley and McIlroy's quicksort, with a test for sorted input.
template <typename Item, typename GetKey>
void sort_with_postgres_tie_order(std::span<Item> items, GetKey get_key) {
  const auto compare_items = [&](ptrdiff_t left, ptrdiff_t right) {
    return std::invoke(get_key, items[left]) <=> std::invoke(get_key, items[right]);
  };
  const auto find_median = [&](ptrdiff_t first, ptrdiff_t second, ptrdiff_t third) {
    if (compare_items(first, second) < 0)
      return compare_items(second, third) < 0  ? second
             : compare_items(first, third) < 0 ? third
                                               : first;
    return compare_items(second, third) > 0  ? second
           : compare_items(first, third) < 0 ? first
                                             : third;
  };
  const ptrdiff_t size = std::ssize(items);
  if (size < 7) {
    for (ptrdiff_t end = 1; end < size; ++end) {
      for (ptrdiff_t index = end; index > 0 && compare_items(index - 1, index) > 0; --index)
        std::swap(items[index - 1], items[index]);
    }
    return;
  }
  if (std::ranges::is_sorted(items, {}, get_key)) return;
  const ptrdiff_t step = size > 40 ? size / 8 : 0;
  const auto find_local_median = [&](ptrdiff_t center) {
    return find_median(center - step, center, center + step);
  };
  const ptrdiff_t pivot = size == 7
                              ? size / 2
                              : find_median(find_local_median(step), find_local_median(size / 2),
                                            find_local_median(size - 1 - step));
  std::swap(items[0], items[pivot]);
  // The items that equal the pivot collect before `less_start` and after `greater_last`.
  ptrdiff_t less_start = 1;
  ptrdiff_t greater_last = size - 1;
  ptrdiff_t low = 1;
  for (ptrdiff_t high = size - 1;; std::swap(items[low++], items[high--])) {
    for (; low <= high && compare_items(low, 0) <= 0; ++low) {
      if (compare_items(low, 0) == 0) std::swap(items[less_start++], items[low]);
    }
    for (; low <= high && compare_items(high, 0) >= 0; --high) {
      if (compare_items(high, 0) == 0) std::swap(items[high], items[greater_last--]);
    }
    if (low > high) break;
  }
  const ptrdiff_t less_count = low - less_start;
  const ptrdiff_t greater_count = greater_last + 1 - low;
  const auto swap_ends = [](std::span<Item> part, ptrdiff_t count) {
    count = std::min(count, std::ssize(part) - count);
    std::ranges::swap_ranges(part.first(count), part.last(count));
  };
  swap_ends(items.first(low), less_count);
  swap_ends(items.subspan(low), greater_count);
  sort_with_postgres_tie_order(items.first(less_count), get_key);
  sort_with_postgres_tie_order(items.last(greater_count), get_key);
}

}  // namespace tessera
