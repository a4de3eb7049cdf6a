#include "base/erasure.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <string>

#include "base/digest.h"
#include "base/row_sums.h"

namespace holdfast::core {
namespace {

// Of each row.
size_t coding_step_bytes(size_t data_rows) {
  return fragment_size(kCacheStepBytes, static_cast<uint32_t>(data_rows));
}

bool keeps_few_bytes(const Value& value) { return value.bytes().size() < value.size(); }

// A hollow fragment keeps what its value kept, and then this.
struct HollowTag {
  uint8_t row;
  uint8_t data_rows;
  bool has_digest;

  [[nodiscard]] std::string after(std::string_view head) const {
    return std::string(head).append(reinterpret_cast<const char*>(this), sizeof *this);
  }
};

// Fails where real bytes would: on fragments of two values or codes, or under wrong numbers.
std::optional<Value> join_hollow(const std::vector<Fragment>& fragments, size_t size) {
  const std::string_view first = fragments.front().bytes.bytes();
  if (first.size() < sizeof(HollowTag)) return std::nullopt;
  const std::string_view head = first.substr(0, first.size() - sizeof(HollowTag));
  const bool has_digest = first.back() != 0;
  for (const Fragment& fragment : fragments) {
    const HollowTag tag{fragment.row, static_cast<uint8_t>(fragments.size()), has_digest};
    if (fragment.bytes.bytes() != tag.after(head)) return std::nullopt;
  }
  Value value = Value::hollow(head, size);
  if (has_digest) value.set_digest(value.checksum());
  return value;
}

Value data_row_of(const Value& value, size_t offset, size_t size) {
  if (offset + size <= value.size()) return value.slice(offset, size);
  Value padded = Value::uninitialized(size, 0);
  char* const out = padded.writable().data();
  const size_t copied = value.bytes().copy(out, size, std::min(offset, value.size()));
  std::memset(out + copied, 0, size - copied);
  return padded;
}

}  // namespace

// The code is that of ISA-L's gf_gen_cauchy1_matrix: parity row r is the sum of each data row d
// over (r + d). Row r times scale(r) is then the value at r of one polynomial, whose degree is
// below the number of data rows. So Lagrange's formula gives any row from any others, and there is
// no matrix whose inversion could fail. In this field, adding and subtracting are both XOR.
RowProduct::RowProduct(std::vector<Row> sources, std::vector<Row> targets)
    : sources_(std::move(sources)), targets_(std::move(targets)) {
  if (targets_.empty()) return;
  // The product of (row + d) for all data rows, over that of (row + s) for all sources.
  const auto scale_over_spread = [&](uint8_t row) {
    uint8_t scale = 1;
    uint8_t spread = 1;
    for (size_t i = 0; i < sources_.size(); ++i) {
      if (i != row) scale = field_product(scale, row ^ i);
      if (sources_[i].number != row) spread = field_product(spread, row ^ sources_[i].number);
    }
    return field_product(scale, field_inverse(spread));
  };
  std::array<uint8_t, kMostDataRows> weights{};
  for (size_t i = 0; i < sources_.size(); ++i) weights[i] = scale_over_spread(sources_[i].number);
  for (const Row& target : targets_) {
    const uint8_t weight = scale_over_spread(target.number);
    for (size_t i = 0; i < sources_.size(); ++i) {
      tables_.emplace_back(field_product(
          weights[i], field_inverse(field_product(weight, target.number ^ sources_[i].number))));
    }
  }
}

void RowProduct::compute(size_t offset, size_t size) {
  const auto start_of = [&](const Row& row) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(row.bytes)) + offset;
  };
  std::array<const uint8_t*, kMostRows> from{};
  std::array<uint8_t*, kMostRows> to{};
  std::ranges::transform(sources_, from.begin(), start_of);
  std::ranges::transform(targets_, to.begin(), start_of);
  sum_rows({tables_, {from.data(), sources_.size()}, {to.data(), targets_.size()}, size});
}

FragmentEncoder::FragmentEncoder(const Value& value, Code code) : data_rows_(code.data) {
  if (value.size() == 0 || code.data == 0 || code.data > kMostDataRows || code.rows() > kMostRows) {
    throw std::invalid_argument(
        fmt::format("cannot code {} bytes as {}+{}", value.size(), code.data, code.parity));
  }
  const size_t size = fragment_size(value.size(), code.data);
  if (keeps_few_bytes(value)) {
    for (uint32_t row = 0; row < code.rows(); ++row) {
      const HollowTag tag{static_cast<uint8_t>(row), code.data, value.digest() != 0};
      rows_.push_back(Value::hollow(tag.after(value.bytes()), size));
    }
    return;
  }
  std::vector<RowProduct::Row> data;
  std::vector<RowProduct::Row> parity;
  for (uint32_t row = 0; row < code.rows(); ++row) {
    const bool is_data = row < code.data;
    rows_.push_back(is_data ? data_row_of(value, row * size, size) : Value::uninitialized(size, 0));
    (is_data ? data : parity).push_back({static_cast<uint8_t>(row), rows_.back().bytes().data()});
  }
  parity_ = RowProduct(std::move(data), std::move(parity));
  hashes_.resize(rows_.size());
  row_bytes_ = size;
}

bool FragmentEncoder::step() {
  const size_t size = std::min(coding_step_bytes(data_rows_), row_bytes_ - done_bytes_);
  if (size == 0) return true;
  parity_.compute(done_bytes_, size);
  for (size_t row = 0; row < rows_.size(); ++row) {
    hashes_[row].add(rows_[row].bytes().substr(done_bytes_, size));
  }
  done_bytes_ += size;
  return done_bytes_ == row_bytes_;
}

std::vector<Value> FragmentEncoder::finish() {
  while (!step()) {
  }
  for (size_t row = 0; row < hashes_.size(); ++row) {
    rows_[row].set_digest(draw_digest(static_cast<uint32_t>(hashes_[row].result())));
  }
  hashes_.clear();
  return std::move(rows_);
}

FragmentDecoder::FragmentDecoder(std::vector<Fragment> fragments, uint32_t data_rows, size_t size,
                                 uint32_t checksum)
    : fragments_(std::move(fragments)), checksum_(checksum) {
  if (size == 0 || data_rows == 0 || data_rows > kMostDataRows) return;
  const size_t row_bytes = fragment_size(size, data_rows);
  std::erase_if(fragments_, [&](const Fragment& fragment) {
    return fragment.row >= kMostRows || fragment.bytes.size() != row_bytes ||
           fragment.bytes.is_refused();
  });
  std::ranges::sort(fragments_, {}, &Fragment::row);
  fragments_.erase(std::ranges::unique(fragments_, {}, &Fragment::row).begin(), fragments_.end());
  if (fragments_.size() < data_rows) return;
  fragments_.resize(data_rows);
  if (std::ranges::any_of(fragments_, keeps_few_bytes, &Fragment::bytes)) {
    value_ = join_hollow(fragments_, size);
    return;
  }
  value_ = Value::uninitialized(size, 0);
  out_ = value_->writable();
  row_bytes_ = row_bytes;
  plan_missing_rows(data_rows);
}

// A missing row is computed in its place in the value, unless its padding would not fit there.
void FragmentDecoder::plan_missing_rows(uint32_t data_rows) {
  std::vector<RowProduct::Row> known;
  std::vector<RowProduct::Row> missing;
  data_.resize(data_rows);
  for (const Fragment& fragment : fragments_) {
    known.push_back({fragment.row, fragment.bytes.bytes().data()});
    if (fragment.row < data_rows) data_[fragment.row] = known.back().bytes;
  }
  for (uint32_t row = 0; row < data_rows; ++row) {
    if (data_[row] != nullptr) continue;
    if ((row + 1) * row_bytes_ <= out_.size()) {
      data_[row] = &out_[row * row_bytes_];
    } else {
      fragments_.push_back({static_cast<uint8_t>(row), Value::uninitialized(row_bytes_, 0)});
      data_[row] = fragments_.back().bytes.bytes().data();
    }
    missing.push_back({static_cast<uint8_t>(row), data_[row]});
  }
  computed_bytes_ = missing.empty() ? row_bytes_ : 0;
  missing_ = RowProduct(std::move(known), std::move(missing));
}

bool FragmentDecoder::step() {
  if (computed_bytes_ < row_bytes_) {
    const size_t size = std::min(coding_step_bytes(data_.size()), row_bytes_ - computed_bytes_);
    missing_.compute(computed_bytes_, size);
    computed_bytes_ += size;
    return false;
  }
  const size_t end = std::min(joined_bytes_ + kCacheStepBytes, out_.size());
  while (joined_bytes_ < end) {
    const size_t offset = joined_bytes_ % row_bytes_;
    const size_t size = std::min(end - joined_bytes_, row_bytes_ - offset);
    const char* const from = data_[joined_bytes_ / row_bytes_] + offset;
    char* const to = &out_[joined_bytes_];
    if (from != to) std::memcpy(to, from, size);
    hash_.add({to, size});
    joined_bytes_ += size;
  }
  return joined_bytes_ == out_.size();
}

std::optional<Value> FragmentDecoder::finish() {
  while (!step()) {
  }
  std::optional<Value> value = std::exchange(value_, std::nullopt);
  if (value && !out_.empty()) {
    value->set_digest(draw_digest(static_cast<uint32_t>(hash_.result())));
  }
  if (value && value->checksum() != checksum_) value.reset();
  return value;
}

}  // namespace holdfast::core
