#include "simulation/model/dependency_graph.h"

#include <algorithm>

namespace tessera::model {

std::vector<size_t> DependencyGraph::compute_closure() {
  ancestors_.assign(predecessors_.size(), TransactionSet());
  std::vector<size_t> path;
  for (size_t index = 0; index < predecessors_.size(); ++index) {
    if (!visit_transaction(index, path)) break;
  }
  std::ranges::reverse(path);
  return path;
}

bool DependencyGraph::visit_transaction(size_t index, std::vector<size_t>& path) {
  if (!ancestors_[index].empty()) return true;
  if (const auto start = std::ranges::find(path, index); start != path.end()) {
    path.erase(path.begin(), start);
    return false;
  }
  path.push_back(index);
  const TransactionSet& predecessors = predecessors_[index];
  TransactionSet ancestors(predecessors.size());
  for (size_t other = predecessors.find_first(); other != TransactionSet::npos;
       other = predecessors.find_next(other)) {
    if (!visit_transaction(other, path)) return false;
    ancestors |= ancestors_[other];
  }
  ancestors_[index] = ancestors.set(index);
  path.pop_back();
  return true;
}

}  // namespace tessera::model
