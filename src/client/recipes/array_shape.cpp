#include "client/recipes/array_shape.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <stdexcept>

#include "base/strided_copy.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kMostElementBytes = uint64_t{1} << 20;
constexpr uint64_t kMostArrayBytes = uint64_t{1} << 48;

struct Taken {
  int64_t start = 0;
  int64_t count = 1;
  int64_t step = 1;
};

Taken resolve(const AxisSlice& slice, int64_t extent, size_t axis) {
  const auto from_front = [&](int64_t index) { return index < 0 ? index + extent : index; };
  if (slice.kind == AxisSlice::Kind::kIndex) {
    if (slice.start >= -extent && slice.start < extent) return {from_front(slice.start)};
    throw std::invalid_argument(fmt::format("index {} is outside axis {}, which has {} elements",
                                            slice.start, axis, extent));
  }
  if (slice.step == 0) throw std::invalid_argument("the step of a slice must not be 0");
  const int64_t step = std::clamp(slice.step, -extent - 1, extent + 1);
  const int64_t lowest = step < 0 ? -1 : 0;
  const int64_t start = std::clamp(from_front(slice.start), lowest, extent + lowest);
  const int64_t stop = std::clamp(from_front(slice.stop), lowest, extent + lowest);
  const int64_t length = step < 0 ? start - stop : stop - start;
  return {start, length > 0 ? (length - 1) / std::abs(step) + 1 : 0, step};
}

std::vector<AxisSlice> one_for_each_axis(std::span<const AxisSlice> slices, size_t axes) {
  std::vector<AxisSlice> each(slices.begin(), slices.end());
  const auto gap = std::ranges::find(each, AxisSlice::Kind::kEllipsis, &AxisSlice::kind);
  const auto place = gap - each.begin();
  const auto ellipses = std::erase_if(
      each, [](const AxisSlice& slice) { return slice.kind == AxisSlice::Kind::kEllipsis; });
  if (ellipses > 1) throw std::invalid_argument("a slice may have only one ellipsis");
  if (each.size() > axes) {
    throw std::invalid_argument(
        fmt::format("the slice has {} axes, but the array only {}", each.size(), axes));
  }
  each.insert(each.begin() + place, axes - each.size(), AxisSlice{});
  return each;
}

std::vector<int64_t> strides_of(const ArrayShape& shape) {
  const size_t axes = shape.extents.size();
  std::vector<int64_t> strides(axes);
  uint64_t stride = shape.element_bytes();
  for (size_t step = 0; step < axes; ++step) {
    const size_t axis = shape.is_column_major ? step : axes - 1 - step;
    strides[axis] = static_cast<int64_t>(stride);
    stride *= shape.extents[axis];
  }
  return strides;
}

}  // namespace

uint64_t ArrayShape::element_bytes() const {
  uint64_t size = 0;
  if (type.size() >= 2 && std::isalpha(static_cast<unsigned char>(type[0])) != 0) {
    std::from_chars(type.data() + 1, type.data() + type.size(), size);
  }
  if (size == 0 || size > kMostElementBytes) {
    throw std::invalid_argument(
        fmt::format("{:?} is no type of array; give integers, reals or complex numbers, in C as "
                    "\"i4\" or \"f8\"",
                    type));
  }
  return size;
}

uint64_t ArrayShape::bytes() const {
  uint64_t size = element_bytes();
  for (const uint64_t extent : extents) {
    if (extent > kMostArrayBytes / size) {
      throw std::invalid_argument("an array has at most 256 TiB, and no negative extent");
    }
    size *= std::max<uint64_t>(extent, 1);
  }
  return std::ranges::count(extents, 0) > 0 ? 0 : size;
}

std::string to_text(const ArrayShape& shape) {
  return fmt::format("{} ({})", shape.type, fmt::join(shape.extents, ", "));
}

Selection::Selection(const ArrayShape& stored, std::span<const AxisSlice> slices,
                     bool as_column_major)
    : shape_{stored.type, as_column_major},
      element_bytes_(static_cast<int64_t>(stored.element_bytes())) {
  const std::vector<AxisSlice> each = one_for_each_axis(slices, stored.extents.size());
  const std::vector<int64_t> from_strides = strides_of(stored);
  for (size_t axis = 0; axis < each.size(); ++axis) {
    const Taken taken = resolve(each[axis], static_cast<int64_t>(stored.extents[axis]), axis);
    first_from_ += taken.start * from_strides[axis];
    if (each[axis].kind == AxisSlice::Kind::kIndex) continue;
    shape_.extents.push_back(taken.count);
    axes_.push_back({taken.count, taken.step * from_strides[axis]});
  }
  const std::vector<int64_t> to_strides = strides_of(shape_);
  for (size_t axis = 0; axis < axes_.size(); ++axis) axes_[axis].to_stride = to_strides[axis];
  simplify();
}

// Orders the axes as the stored bytes run, and merges those that are dense on both sides.
void Selection::simplify() {
  if (shape_.bytes() == 0) return axes_.clear();
  std::erase_if(axes_, [](const Axis& axis) { return axis.count == 1; });
  for (Axis& axis : axes_) {
    if (axis.from_stride > 0) continue;
    first_from_ += (axis.count - 1) * axis.from_stride;
    first_to_ += (axis.count - 1) * axis.to_stride;
    axis = {axis.count, -axis.from_stride, -axis.to_stride};
  }
  std::ranges::sort(axes_, {}, &Axis::from_stride);
  std::vector<Axis> merged;
  for (const Axis& outer : axes_) {
    if (merged.empty()) {
      merged.push_back(outer);
    } else if (Axis& inner = merged.back(); outer.from_stride == inner.count * inner.from_stride &&
                                            outer.to_stride == inner.count * inner.to_stride) {
      inner.count *= outer.count;
    } else {
      merged.push_back({outer.count, outer.from_stride, outer.to_stride,
                        inner.reach + (inner.count - 1) * inner.from_stride});
    }
  }
  if (merged.empty()) merged.push_back({1, element_bytes_, element_bytes_});
  axes_.assign(merged.rbegin(), merged.rend());
}

// Calls `visit` for the part of each innermost row that lies in the window.
template <class Visit>
void Selection::visit_rows(size_t depth, int64_t from, int64_t to, Window window,
                           const Visit& visit) const {
  const Axis& axis = axes_[depth];
  const auto first_from = [&](int64_t offset) {
    return std::clamp<int64_t>((offset - from + axis.from_stride - 1) / axis.from_stride, 0,
                               axis.count);
  };
  const int64_t begin = first_from(window.begin - axis.reach);
  const int64_t end = first_from(window.end);
  for (int64_t index = begin; index < end; ++index) {
    const int64_t row_from = from + index * axis.from_stride;
    const int64_t row_to = to + index * axis.to_stride;
    if (depth + 1 == axes_.size()) return visit(row_from, row_to, end - begin);
    visit_rows(depth + 1, row_from, row_to, window, visit);
  }
}

Excerpt Selection::excerpt() const {
  if (axes_.empty()) return {};
  Excerpt excerpt{.start = first_from_, .run_bytes = element_bytes_};
  for (const Axis& axis : axes_) excerpt.axes.push_back({axis.count, axis.from_stride});
  while (!excerpt.axes.empty() && excerpt.axes.back().stride == excerpt.run_bytes) {
    excerpt.run_bytes *= excerpt.axes.back().count;
    excerpt.axes.pop_back();
  }
  return excerpt;
}

Selection Selection::of_excerpt() const {
  Selection dense = *this;
  dense.first_from_ = 0;
  int64_t stride = element_bytes_;
  for (auto axis = dense.axes_.rbegin(); axis != dense.axes_.rend(); ++axis) {
    axis->from_stride = std::exchange(stride, stride * axis->count);
  }
  dense.simplify();
  return dense;
}

void Selection::keep_only(const Excerpt& runs) {
  const bool fits = element_bytes_ == 1 && std::cmp_equal(shape_.bytes(), span_of(runs));
  int64_t bytes = runs.run_bytes;
  axes_ = {{bytes, 1, 1}};
  for (auto axis = runs.axes.rbegin(); axis != runs.axes.rend(); ++axis) {
    axes_.push_back({axis->count, axis->stride, bytes});
    bytes *= axis->count;
  }
  shape_.extents = {static_cast<uint64_t>(fits ? bytes : 0)};
  simplify();
}

int64_t span_of(const Excerpt& runs) {
  int64_t span = runs.run_bytes;
  for (const auto& axis : runs.axes) span += (axis.count - 1) * axis.stride;
  return span;
}

void Selection::copy(uint64_t offset, std::string_view piece, char* out) const {
  if (axes_.empty()) return;
  const Window window{static_cast<int64_t>(offset), static_cast<int64_t>(offset + piece.size())};
  const Axis& row = axes_.back();
  visit_rows(0, first_from_, first_to_, window, [&](int64_t from, int64_t to, int64_t count) {
    copy_strided(&piece[from - window.begin], row.from_stride, out + to, row.to_stride, count,
                 element_bytes_);
  });
}

}  // namespace holdfast::core
