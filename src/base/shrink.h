#pragma once

#include <cstddef>

namespace holdfast::core {

// A hash table keeps the size of its largest burst, and each later use of it then misses the cache.
// This shrinks one that is nearly empty. References into it do not survive that.
template <class Table>
void shrink_if_sparse(Table& table) {
  constexpr size_t kAlwaysKept = 4096;
  constexpr size_t kSparse = 8;
  if (table.capacity() > kAlwaysKept && table.size() < table.capacity() / kSparse) table.rehash(0);
}

}  // namespace holdfast::core
