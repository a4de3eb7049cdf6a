// The C++ API's checkpoints. checkpoints.h is the contract of their calls.
#pragma once

#include "holdfast/array.h"
#include "holdfast/handles.h"

namespace holdfast {

class Checkpoints {
 public:
  explicit Checkpoints(holdfast_checkpoints* raw) : raw_(raw, holdfast_checkpoints_free) {}

  template <class T>
  Result put(std::int64_t step, std::int64_t part, const ArrayView<T>& elements) {
    const holdfast_array array = elements.raw();
    return Result(holdfast_checkpoints_put(raw_.get(), step, part, &array));
  }
  // For these the step is number(); kNotFound if none is whole. mpi.h has resume_mpi.
  Result resume_alone() { return Result(holdfast_checkpoints_resume_alone(raw_.get())); }
  Result resume_all(Seconds timeout = kForever) {
    return Result(holdfast_checkpoints_resume_all(raw_.get(), timeout.count()));
  }
  Result resume_member() { return Result(holdfast_checkpoints_resume_member(raw_.get())); }
  Result resume(std::int64_t life) { return Result(holdfast_checkpoints_resume(raw_.get(), life)); }
  Result latest() { return Result(holdfast_checkpoints_latest(raw_.get())); }
  template <class T>
  Expected<Array<T>> get(std::int64_t step, std::int64_t part, const Slices& slices = {},
                         Order order = Order::kAny) {
    return Array<T>::read(order, [&](holdfast_array* array) {
      return holdfast_checkpoints_get(raw_.get(), step, part, slices.data(), slices.size(), array);
    });
  }
  template <class T>
  Result get(std::int64_t step, std::int64_t part, const ArrayView<T>& into,
             const Slices& slices = {}) {
    static_assert(!std::is_const_v<T>);
    holdfast_array array = into.raw();
    return Result(
        holdfast_checkpoints_get(raw_.get(), step, part, slices.data(), slices.size(), &array));
  }
  // Those that met in resume_all.
  Expected<std::vector<int>> ranks() {
    std::vector<int> ranks(holdfast_checkpoints_ranks(raw_.get(), nullptr, 0).size);
    Result result(holdfast_checkpoints_ranks(raw_.get(), ranks.data(), ranks.size()));
    return {std::move(result), std::move(ranks)};
  }
  [[nodiscard]] holdfast_checkpoints* raw() const { return raw_.get(); }

 private:
  detail::Handle<holdfast_checkpoints> raw_;
};

}  // namespace holdfast
