// Each rank publishes a block, and reads that of the next rank.
#include <holdfast/store.h>

#include <cstdio>
#include <string>
#include <vector>

int main() try {
  holdfast::Store store = holdfast::Store::open().value();

  const std::vector<double> block(1000, store.rank());
  store.put("block/" + std::to_string(store.rank()), block).check();

  const int next = (store.rank() + 1) % store.size();
  const holdfast::Result item =
      store.wait("block/" + std::to_string(next), 0, holdfast::Seconds(60));
  item.check();
  std::printf("rank %d read %zu bytes from rank %d\n", store.rank(), item.value().size(), next);

  store.close().check();
} catch (const holdfast::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
