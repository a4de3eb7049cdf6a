// Rank 0 prints the seconds that COUNT puts, get_intos and gets of SIZE bytes take.
#include <holdfast/store.h>

#include <cstdio>
#include <string>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  std::string block(std::stoul(argv[1]), 'x');
  const size_t count = std::stoul(argv[2]);
  holdfast::Store store = holdfast::Store::open().value();
  if (store.rank() != 0) return 0;
  const auto measure = [&](const auto& call) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t i = 0; i < count; ++i) call().check();
    std::printf("%f\n", holdfast::Seconds(std::chrono::steady_clock::now() - start).count());
  };
  measure([&] { return store.put("block", block); });
  measure([&] { return store.get_into("block", block); });
  measure([&] { return store.get("block"); });
}
