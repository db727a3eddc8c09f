#pragma once

#include <boost/dynamic_bitset.hpp>
#include <vector>

namespace tessera::model {

// Bit i stands for the transaction with index i.
using TransactionSet = boost::dynamic_bitset<>;

// An edge leads from a transaction to one that must be ordered after it.
class DependencyGraph {
 public:
  explicit DependencyGraph(size_t transaction_count)
      : predecessors_(transaction_count, TransactionSet(transaction_count)) {}

  void add_edge(size_t predecessor, size_t successor) {
    if (predecessor != successor) predecessors_[successor].set(predecessor);
  }
  // Computes the transitive closure. Returns the members of a cycle in order, or nothing.
  std::vector<size_t> compute_closure();
  // Valid after compute_closure has found no cycle. Includes `index` itself.
  [[nodiscard]] const TransactionSet& get_ancestors(size_t index) const {
    return ancestors_[index];
  }

 private:
  // Returns false at a cycle, and leaves its members in `path`.
  bool visit_transaction(size_t index, std::vector<size_t>& path);

  std::vector<TransactionSet> predecessors_;
  // A set has size 0 until its transaction has been visited.
  std::vector<TransactionSet> ancestors_;
};

}  // namespace tessera::model
