// Rank 0 prints the seconds that COUNT calls of each kind take, on SIZE bytes. costs.py names them.
#include <holdfast/store.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const bool is_guest = argc > 3;
  constexpr size_t kKeys = 6;
  std::vector<int8_t> block(std::stoul(argv[1]), 'x');
  const holdfast::ArrayView array(block);
  const size_t count = std::stoul(argv[2]);
  holdfast::Store store = (is_guest ? holdfast::Store::attach() : holdfast::Store::open()).value();
  holdfast::Checkpoints saved = store.checkpoints("saved", 1).value();
  holdfast::Ledger ledger = store.ledger("tasks", 40'000'000, holdfast::Seconds(600)).value();

  size_t number = 0;
  int64_t step = 0;
  const auto key = [&] { return std::string{'k', static_cast<char>('0' + number % kKeys)}; };
  const auto measure = [&](const auto& call, bool is_start = false) {
    for (number = 0; number < kKeys; ++number) call();
    saved.wait().check();
    auto start = std::chrono::steady_clock::now();
    for (; number < kKeys + count; ++number) {
      call();
      if (!is_start) continue;
      const auto started = std::chrono::steady_clock::now();
      saved.wait().check();
      start += std::chrono::steady_clock::now() - started;
    }
    const holdfast::Seconds taken = std::chrono::steady_clock::now() - start;
    if (store.rank() <= 0) std::printf("%f\n", taken.count());
  };
  if (!is_guest) measure([&] { store.barrier(std::to_string(number)).value(); });
  if (store.rank() > 0) return 0;
  measure([&] { store.put(key(), block).check(); });
  measure([&] { store.get_into(key(), block).check(); });
  measure([&] { store.get(key()).check(); });
  measure([&] { store.put_array(key(), array).check(); });
  measure([&] { store.get_array(key(), array).check(); });
  measure([&] { saved.put(++step, 0, array).check(); });
  measure([&] { saved.get(step, 0, array).check(); });
  measure([&] { saved.latest().check(); });
  measure([&] { store.put_if(std::to_string(number), "mine", 0).check(); });
  measure([&] { store.add("count").check(); });
  measure([&] { ledger.claim().value(); });
  measure([&] { ledger.claim().value().finish("done").value(); });
  holdfast::Fields fields;
  const auto filled = [&]() -> auto& { return fields.add("h", array).add_bytes("note", "calm"); };
  measure([&] { saved.start_put(++step, 0, array).check(); }, /*is_start=*/true);
  measure([&] { saved.start_put_fields(++step, 0, filled()).check(); }, /*is_start=*/true);
  measure([&] { saved.put_fields(++step, 0, filled()).check(); });
  measure([&] { saved.get_field(step, 0, "h", array).check(); });
  measure([&] { saved.get_file(step, 0, "restart", "h").check(); });
  measure([&] { saved.get_bytes(step, 0, "note").check(); });
  measure([&] { saved.field_names(step, 0).value(); });
  measure([&] { saved.parts_of(step).check(); });
  measure([&] { saved.put_file(++step, 0, "restart").check(); });
  const auto first_done = static_cast<int64_t>(count + kKeys);
  measure([&] {
    for (const auto [task, result] : ledger.results(first_done, first_done + 6)) step += task;
  });
  holdfast::Log log = store.log("log").value();
  block.resize(std::min<size_t>(block.size(), HOLDFAST_MAX_RECORD_SIZE));
  measure([&] { log.append(block).check(); });
  measure([&] { log.read(0, {}, 6).value(); });
  measure([&] { log.trim(static_cast<int64_t>(number) + 1).check(); });
  std::vector<int8_t> part(100);
  const holdfast::Slices slices{holdfast::Slice::range(50, 150)};
  measure([&] { store.get_array(key(), holdfast::ArrayView(part), slices).check(); });
  measure([&] { store.stat(key()).value(); });
  measure([&] { store.confined("c/").value(); });
  holdfast::Store inner = store.confined("c/").value();
  block.resize(std::stoul(argv[1]));
  measure([&] { inner.put(key(), block).check(); });
  measure([&] { inner.get_range(key(), 50, 100).check(); });
  measure([&] { inner.get_range_into(key(), 50, {block.data(), block.size() / 2}).check(); });
  measure([&] { inner.wait_version(key()).check(); });
}
