#include "wire/excerpt.h"

#include <algorithm>
#include <span>

#include "base/strided_copy.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// The size of the largest array. Sums of a few such positions cannot overflow.
constexpr int64_t kFarthestByte = int64_t{1} << 48;
constexpr size_t kMostExcerptAxes = 32;

bool is_well_formed(const Excerpt& excerpt) {
  int64_t span = excerpt.run_bytes;
  if (span < 0 || span > kFarthestByte || excerpt.axes.size() > kMostExcerptAxes) return false;
  for (auto axis = excerpt.axes.rbegin(); axis != excerpt.axes.rend(); ++axis) {
    if (span == 0 || axis->stride < span || axis->count < 1 ||
        axis->count - 1 > (kFarthestByte - span) / axis->stride) {
      return false;
    }
    span += (axis->count - 1) * axis->stride;
  }
  return excerpt.start >= -kFarthestByte && excerpt.start <= kFarthestByte;
}

int64_t first_run_of(const Excerpt& excerpt, uint64_t whole_bytes) {
  if (!excerpt.is_from_end) return excerpt.start;
  return std::max<int64_t>(static_cast<int64_t>(whole_bytes) + excerpt.start, 0);
}

uint64_t tail_start_of(const Excerpt& excerpt, uint64_t whole_bytes) {
  return whole_bytes - std::min<uint64_t>(excerpt.tail_bytes, whole_bytes);
}

// How many bytes the runs take of the first `length` from their start.
int64_t run_bytes_within(const Excerpt& excerpt, int64_t length) {
  if (length <= 0) return 0;
  int64_t runs = 0;
  for (const Excerpt::Axis& axis : excerpt.axes) {
    const int64_t index = std::min(length / axis.stride, axis.count - 1);
    runs = runs * axis.count + index;
    length -= index * axis.stride;
  }
  return runs * excerpt.run_bytes + std::min(length, excerpt.run_bytes);
}

// Copies what lies in `piece` of the runs that begin at `from` in it. Returns the output's end.
char* copy_runs(std::span<const Excerpt::Axis> axes, int64_t run_bytes, int64_t from,
                std::string_view piece, char* out) {
  const int64_t size = std::ssize(piece);
  if (axes.empty()) {
    const int64_t begin = std::clamp<int64_t>(from, 0, size);
    return out + piece.copy(out, std::clamp<int64_t>(from + run_bytes, 0, size) - begin, begin);
  }
  const auto [count, stride] = axes.front();
  const auto index_at = [from, count = count, stride = stride](int64_t position) {
    return std::clamp<int64_t>((position - from) / stride, 0, count - 1);
  };
  const int64_t first = index_at(0);
  const int64_t last = index_at(size);
  for (int64_t index = first; index <= last; ++index) {
    // Only the first and the last run can be clipped.
    if (axes.size() == 1 && index > first && index < last) {
      copy_strided(&piece[from + index * stride], stride, out, run_bytes, last - index, run_bytes);
      out += (last - index) * run_bytes;
      index = last;
    }
    out = copy_runs(axes.subspan(1), run_bytes, from + index * stride, piece, out);
  }
  return out;
}

}  // namespace

Excerpt Excerpt::of_range(int64_t offset, uint64_t size) {
  constexpr auto kMost = static_cast<int64_t>(kMaxValueBytes);
  const int64_t start = std::clamp(offset, -kMost, kMost);
  return {.start = start,
          .run_bytes = static_cast<int64_t>(std::min<uint64_t>(size, start < 0 ? -start : kMost)),
          .is_from_end = start < 0};
}

std::optional<Excerpt> Excerpt::asked_by(const Value& encoded) {
  if (encoded.size() == 0) return std::nullopt;
  std::optional<Excerpt> excerpt = decode_value<Excerpt>(encoded);
  if (excerpt && !is_well_formed(*excerpt)) excerpt.reset();
  return excerpt;
}

uint64_t Excerpt::most_bytes() const {
  uint64_t bytes = run_bytes;
  for (const Axis& axis : axes) bytes *= axis.count;
  return bytes + tail_bytes;
}

uint64_t Excerpt::bytes_before(uint64_t position, uint64_t whole_bytes) const {
  const uint64_t before_tail = std::min(position, tail_start_of(*this, whole_bytes));
  const int64_t first = first_run_of(*this, whole_bytes);
  return run_bytes_within(*this, static_cast<int64_t>(before_tail) - first) -
         run_bytes_within(*this, -first) + (position - before_tail);
}

Value Excerpt::cut(std::string_view piece, uint64_t offset, uint64_t whole_bytes) const {
  const uint64_t end = offset + piece.size();
  const size_t before_tail = std::clamp(tail_start_of(*this, whole_bytes), offset, end) - offset;
  const int64_t from = first_run_of(*this, whole_bytes) - static_cast<int64_t>(offset);
  return Value::written_by(
      bytes_before(end, whole_bytes) - bytes_before(offset, whole_bytes), [&](char* out) {
        char* const tail = copy_runs(axes, run_bytes, from, piece.substr(0, before_tail), out);
        piece.copy(tail, piece.size() - before_tail, before_tail);
      });
}

bool Excerpt::is_intact_in(const Value& stored, uint64_t offset, uint64_t begin, uint64_t end,
                           uint64_t whole_bytes) const {
  return stored.intact(begin - offset, end - offset, [&](size_t from, size_t to) {
    return bytes_before(offset + from, whole_bytes) < bytes_before(offset + to, whole_bytes);
  });
}

void Excerpt::apply_to(Outcome& answer) const {
  if (answer.status != Status::kOk || is_excerpt(answer)) return;
  const size_t size = answer.value.size();
  answer.value = Value::or_refused(bytes_before(size, size),
                                   [&] { return cut(answer.value.bytes(), 0, size); });
  answer.number = static_cast<int64_t>(size);
  if (answer.value.is_refused()) answer = {Status::kUnavailable};
}

}  // namespace holdfast::core
