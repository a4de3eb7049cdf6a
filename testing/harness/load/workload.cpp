#include "testing/harness/load/workload.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

namespace holdfast::harness {
namespace {

using core::Op;

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr int kStampCountBits = 40;
constexpr size_t kRememberedVersions = 4096;

// The second word ties the stamp to its key and size. Later words step on from it, which the
// compiler turns into vector code, and which shows any bytes that were moved.
constexpr uint64_t kWordStep = 0x9e3779b97f4a7c15;

uint64_t seal(std::string_view key, uint64_t stamp, size_t size) {
  return XXH3_64bits_withSeed(key.data(), key.size(), stamp ^ Random::mix(size));
}

}  // namespace

// Rank n owns the area under x^-skew from n + 0.5 to n + 1.5, which is a little more than its
// share. draw() rejects the excess (Hörmann and Derflinger's rejection-inversion).
Zipf::Zipf(uint64_t count, double skew)
    : count_(count),
      skew_(skew),
      low_(integral(1.5) - 1),
      high_(integral(static_cast<double>(count) + 0.5)) {}

double Zipf::integral(double x) const {
  return skew_ == 1 ? std::log(x) : std::expm1((1 - skew_) * std::log(x)) / (1 - skew_);
}

double Zipf::inverse(double area) const {
  return std::exp(skew_ == 1 ? area : std::log1p((1 - skew_) * area) / (1 - skew_));
}

uint64_t Zipf::draw(Random& random) const {
  if (skew_ == 0) return random.below(count_);
  while (true) {
    const double area = low_ + random.fraction() * (high_ - low_);
    const double x = inverse(area);
    const double nearest = std::clamp(std::round(x), 1.0, static_cast<double>(count_));
    if (x >= nearest || area >= integral(nearest + 0.5) - std::pow(nearest, -skew_)) {
      return static_cast<uint64_t>(nearest) - 1;
    }
  }
}

void fill_value(std::span<char> bytes, std::string_view key, uint64_t stamp) {
  if (bytes.size() < kStampBytes) throw std::invalid_argument("a stamped value needs 16 bytes");
  std::memcpy(bytes.data(), &stamp, kWordBytes);
  uint64_t word = seal(key, stamp, bytes.size());
  size_t offset = kWordBytes;
  for (; offset + kWordBytes <= bytes.size(); offset += kWordBytes, word += kWordStep) {
    std::memcpy(bytes.data() + offset, &word, kWordBytes);
  }
  std::memcpy(bytes.data() + offset, &word, bytes.size() - offset);
}

core::Value make_value(std::string_view key, uint64_t stamp, size_t size) {
  return core::Value::written_by(size, [&](char* bytes) { fill_value({bytes, size}, key, stamp); });
}

uint64_t stamp_of(std::string_view bytes) {
  uint64_t stamp = 0;
  if (bytes.size() >= kWordBytes) std::memcpy(&stamp, bytes.data(), kWordBytes);
  return stamp;
}

bool is_valid_value(std::string_view bytes, std::string_view key) {
  if (bytes.size() < kStampBytes) return false;
  uint64_t word = seal(key, stamp_of(bytes), bytes.size());
  uint64_t differences = 0;
  size_t offset = kWordBytes;
  for (; offset + kWordBytes <= bytes.size(); offset += kWordBytes, word += kWordStep) {
    uint64_t found = 0;
    std::memcpy(&found, bytes.data() + offset, kWordBytes);
    differences |= found ^ word;
  }
  return differences == 0 && std::memcmp(bytes.data() + offset, &word, bytes.size() - offset) == 0;
}

std::string probe_key(uint32_t number) { return fmt::format("probe/{}", number); }

std::vector<uint32_t> find_probes(const core::Layout& layout) {
  std::vector<uint32_t> probes(layout.size(), UINT32_MAX);
  for (uint32_t number = 0, missing = layout.size(); missing > 0; ++number) {
    uint32_t& probe = probes[layout.range_of(probe_key(number)).value];
    if (probe != UINT32_MAX) continue;
    probe = number;
    --missing;
  }
  return probes;
}

Workload::Workload(WorkloadOptions options, uint64_t seed, uint32_t client)
    : options_(std::move(options)),
      random_(Random::mix(seed) ^ Random::mix(~uint64_t{client})),
      zipf_(options_.keys, options_.skew),
      stamp_(uint64_t{client} << kStampCountBits) {
  if (options_.keys == 0 || options_.counters == 0 || !(options_.skew >= 0)) {
    throw std::invalid_argument("a workload needs a key, a counter and a skew of 0 or more");
  }
  if (options_.min_value_bytes < kStampBytes ||
      options_.min_value_bytes > options_.max_value_bytes ||
      options_.max_value_bytes > core::kMaxValueBytes) {
    throw std::invalid_argument("a workload's values must be from 16 bytes to 64 MiB long");
  }
}

std::string Workload::key(uint64_t index) const {
  return fmt::format("{}{:08}", options_.prefix, index);
}

std::string Workload::counter(uint64_t index) const {
  return fmt::format("{}count/{}", options_.prefix, index);
}

core::Value Workload::value_for(std::string_view key) {
  size_t size = options_.min_value_bytes;
  if (options_.max_value_bytes > size) {
    const double spread = static_cast<double>(options_.max_value_bytes) / static_cast<double>(size);
    size = static_cast<size_t>(static_cast<double>(size) * std::pow(spread, random_.fraction()));
  }
  if (options_.hollow && size >= core::kLargeValueBytes) {
    core::Value value = core::Value::hollow(make_value(key, ++stamp_, kStampBytes).bytes(), size);
    value.set_digest(value.checksum());
    return value;
  }
  return make_value(key, ++stamp_, size);
}

core::Call Workload::put(uint64_t index) {
  core::Call call{.op = Op::kPut, .key = key(index)};
  call.value = value_for(call.key);
  return call;
}

std::pair<Op, uint64_t> Workload::choose() {
  const Mix& mix = options_.mix;
  const std::array<std::pair<Op, double>, 7> weights = {{{Op::kGet, mix.get},
                                                         {Op::kPut, mix.put},
                                                         {Op::kPutIf, mix.put_if},
                                                         {Op::kErase, mix.erase},
                                                         {Op::kEraseIf, mix.erase_if},
                                                         {Op::kAdd, mix.add},
                                                         {Op::kWait, mix.wait}}};
  double total = 0;
  for (const auto& [op, weight] : weights) total += weight;
  double draw = random_.fraction() * total;
  Op chosen = Op::kGet;
  for (const auto& [op, weight] : weights) {
    if (weight > 0 && draw >= 0) chosen = op;
    draw -= weight;
  }
  return {chosen, chosen == Op::kAdd ? random_.below(options_.counters) : zipf_.draw(random_)};
}

core::Call Workload::next() {
  const auto [op, index] = choose();
  if (op == Op::kAdd) return {.op = op, .key = counter(index), .argument = 1 + random_.below(9)};
  core::Call call{.op = op, .key = key(index)};
  if (call.op == Op::kPut || call.op == Op::kPutIf) call.value = value_for(call.key);
  if (call.op == Op::kPutIf || call.op == Op::kEraseIf || call.op == Op::kWait) {
    if (const auto known = versions_.find(call.key); known != versions_.end()) {
      call.argument = known->second;
    }
  }
  if (call.op == Op::kEraseIf && call.argument == 0) call.op = Op::kGet;  // To learn a version.
  if (call.op == Op::kWait) call.timeout = options_.wait_timeout;
  return call;
}

void Workload::observe(std::string_view key, const core::Outcome& outcome) {
  const Mix& mix = options_.mix;
  if (mix.put_if == 0 && mix.erase_if == 0 && mix.wait == 0) return;
  if (versions_.size() >= kRememberedVersions) versions_.clear();
  if (outcome.status == core::Status::kOk || outcome.status == core::Status::kConflict) {
    versions_[std::string(key)] = outcome.version;
  } else if (outcome.status == core::Status::kNotFound) {
    versions_.erase(std::string(key));
  }
}

}  // namespace holdfast::harness
