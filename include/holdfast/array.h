// Arrays in the C++ API. ensemble.h is the contract of the calls that take them.
#pragma once

#include <algorithm>
#include <complex>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "holdfast/call.h"
#include "holdfast/ensemble.h"
#include "holdfast/result.h"

namespace holdfast {

enum class Order : int {
  kAny = HOLDFAST_ANY_ORDER,
  kC = HOLDFAST_C_ORDER,
  kFortran = HOLDFAST_FORTRAN_ORDER,
};

// What to read of one axis: range(10, 20), index(3) or all().
struct Slice : holdfast_slice {
  static Slice range(std::int64_t start, std::int64_t stop, std::int64_t step = 1) {
    return {{HOLDFAST_RANGE, start, stop, step}};
  }
  static Slice index(std::int64_t place) { return {{HOLDFAST_INDEX, place, 0, 0}}; }
  static Slice all() { return range(0, INT64_MAX); }
};
using Slices = std::vector<Slice>;

// What a key holds.
struct Stat {
  std::size_t size = 0;  // In bytes. For an array, those of its elements.
  std::uint64_t version = 0;
  std::string type{};  // Such as "f8". Empty for plain bytes.
  std::vector<std::int64_t> shape{};
  Order order = Order::kAny;
};

namespace detail {

template <class T>
inline constexpr bool kIsComplex = false;
template <class T>
inline constexpr bool kIsComplex<std::complex<T>> = true;

// __float128, bfloat16 and complex<int> have the size of one of NumPy's types, but other bits.
template <class T>
inline constexpr bool kIsForeign =
    std::is_floating_point_v<T> && !std::is_same_v<T, long double> &&
    (sizeof(T) > sizeof(double) || (sizeof(T) == 2 && std::numeric_limits<T>::digits != 11));
template <class T>
inline constexpr bool kIsForeign<std::complex<T>> = kIsForeign<T> || !std::is_floating_point_v<T>;

// Tells such types apart. Fortran gives real(16) the same label.
template <class T>
inline constexpr const char* kLabel = std::numeric_limits<T>::is_integer
                                          ? (std::numeric_limits<T>::is_signed ? "[int]"
                                                                               : "[unsigned]")
                                          : (sizeof(T) == 2 ? "[bfloat]" : "[real16]");
template <class T>
inline constexpr const char* kLabel<std::complex<T>> = kLabel<T>;

template <class T>
holdfast_array array_of(Order order) {
  static_assert(std::is_arithmetic_v<T> || kIsComplex<T>, "an array holds numbers");
  char letter = std::is_signed_v<T> ? 'i' : 'u';
  if (std::is_floating_point_v<T>) letter = 'f';
  if (std::is_same_v<T, bool>) letter = 'b';
  if (kIsComplex<T>) letter = 'c';
  if (kIsForeign<T>) letter = 'V';  // Raw bytes, as in Fortran.
  holdfast_array array{};
  (letter + std::to_string(sizeof(T)) + (kIsForeign<T> ? kLabel<T> : ""))
      .copy(array.type, sizeof array.type - 1);
  array.order = static_cast<holdfast_order>(order);
  return array;
}

}  // namespace detail

// The caller's numbers with a shape, which is one axis unless given. It does not own them.
template <class T>
class ArrayView {
 public:
  template <PlainRange Range>
  // NOLINTNEXTLINE(google-explicit-constructor,bugprone-forwarding-reference-overload)
  ArrayView(Range&& elements, const std::vector<std::int64_t>& shape = {}, Order order = Order::kC)
      : raw_(detail::array_of<std::remove_const_t<T>>(order)) {
    const auto size = static_cast<std::int64_t>(std::ranges::size(elements));
    T* first = std::ranges::data(elements);
    // An empty container may have no address, and a null one would ask a get to allocate.
    static std::remove_const_t<T> none{};
    raw_.data = size > 0 ? const_cast<std::remove_const_t<T>*>(first) : &none;
    raw_.dimensions = std::max(static_cast<int>(shape.size()), 1);
    raw_.shape[0] = size;
    double product = shape.empty() ? static_cast<double>(size) : 1;
    for (std::size_t axis = 0; axis < shape.size() && axis < HOLDFAST_MAX_DIMENSIONS; ++axis) {
      product *= static_cast<double>(raw_.shape[axis] = shape[axis]);
    }
    if (product != static_cast<double>(size)) raw_.dimensions = -1;  // Every call refuses it.
  }

  [[nodiscard]] holdfast_array raw() const { return raw_; }

 private:
  holdfast_array raw_;
};

template <PlainRange Range>
using ElementOf = std::remove_reference_t<std::ranges::range_reference_t<Range>>;
template <PlainRange Range>
ArrayView(Range&&, const std::vector<std::int64_t>& = {}, Order = Order::kC)
    -> ArrayView<ElementOf<Range>>;

// An array that was read, and owns its elements.
template <class T>
class Array {
 public:
  // `get` is given the description to fill in.
  template <class Get>
  static Expected<Array> read(Order order, const Get& get) {
    Array array(order);
    Result result(get(array.raw_.get()));
    array.version_ = result.version();
    return {std::move(result), std::move(array)};
  }

  [[nodiscard]] std::span<const std::int64_t> shape() const {
    return {raw_->shape, static_cast<std::size_t>(raw_->dimensions)};
  }
  [[nodiscard]] Order order() const { return static_cast<Order>(raw_->order); }
  [[nodiscard]] std::span<T> elements() const {
    std::size_t count = 1;
    for (const std::int64_t extent : shape()) count *= static_cast<std::size_t>(extent);
    return {static_cast<T*>(raw_->data), count};
  }
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  struct Free {
    void operator()(holdfast_array* array) const {
      holdfast_free_array(array);
      delete array;
    }
  };

  explicit Array(Order order) : raw_(new holdfast_array(detail::array_of<T>(order))) {}

  std::unique_ptr<holdfast_array, Free> raw_;
  std::uint64_t version_ = 0;
};

}  // namespace holdfast
