// The file holds 32-bit words: where each range's entries start, where the last ends, the entries.
#include "testing/harness/chaos/worker/ledger_index.h"

#include <fstream>

#include "command/system/files.h"

namespace holdfast::harness {
namespace {

void write_words(const tools::Descriptor& file, std::span<const uint32_t> words) {
  tools::write_all(file, {reinterpret_cast<const char*>(words.data()), words.size_bytes()});
}

std::vector<uint32_t> read_words(std::istream& in, size_t first, size_t count) {
  std::vector<uint32_t> words(count);
  in.seekg(first * sizeof(uint32_t));
  in.read(reinterpret_cast<char*>(words.data()), count * sizeof(uint32_t));
  return words;
}

}  // namespace

void write_ledger_index(const Plan& plan, const std::filesystem::path& file) {
  const core::Layout layout(plan.shape.sites(), plan.copies);
  const Workload ledger(plan.ledger(), 0, 0);
  std::vector<std::vector<uint32_t>> entries(layout.size());
  for (uint32_t index = 0, count = plan.ledger().keys; index < count; ++index) {
    entries[layout.range_of(ledger.key(index)).value].push_back(index);
  }
  std::vector<uint32_t> starts = {layout.size() + 1};
  for (const auto& range : entries) starts.push_back(starts.back() + range.size());
  const tools::Descriptor out = tools::create_file(file);
  write_words(out, starts);
  for (const auto& range : entries) write_words(out, range);
}

std::vector<uint32_t> read_ledger_index(const std::filesystem::path& file, core::RangeId range) {
  std::ifstream in(file, std::ios::binary);
  in.exceptions(std::ios::failbit);
  const std::vector<uint32_t> bounds = read_words(in, range.value, 2);
  return read_words(in, bounds[0], bounds[1] - bounds[0]);
}

}  // namespace holdfast::harness
