// A stable sort for keys that are dear to compute: it computes each only once.
#pragma once

#include <functional>
#include <map>
#include <vector>

namespace harrow::schedule {

template <typename T, typename Key, typename Order = std::less<>>
void sort_by_key(std::vector<T>& items, Order order, const Key& key) {
  std::multimap<std::invoke_result_t<Key, const T&>, T, Order> sorted(order);
  for (T& item : items) {
    auto its_key = key(item);
    sorted.emplace(std::move(its_key), std::move(item));
  }
  items.clear();
  for (auto& [its_key, item] : sorted) items.push_back(std::move(item));
}

}  // namespace harrow::schedule
