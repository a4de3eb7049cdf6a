// The C++ API's checkpoints. checkpoints.h is the contract of their calls.
#pragma once

#include <filesystem>

#include "holdfast/array.h"
#include "holdfast/handles.h"

namespace holdfast {
namespace detail {

inline Expected<std::vector<std::string>> names_in(Result result) {
  std::vector<std::string> names;
  for (auto rest = result.value(); !rest.empty(); rest.remove_prefix(names.back().size() + 1)) {
    names.emplace_back(rest.substr(0, rest.find('\0')));
  }
  return {std::move(result), std::move(names)};
}

}  // namespace detail

// Copies of named arrays and byte strings, for one part. The put reports an add that has failed.
class Fields {
 public:
  Fields() : raw_(create(), holdfast_fields_free) {}

  template <class T>
  Fields& add(std::string_view name, const ArrayView<T>& elements) {
    const holdfast_array array = elements.raw();
    holdfast_fields_add(raw(), name.data(), name.size(), &array);
    return *this;
  }
  Fields& add_bytes(std::string_view name, Bytes bytes) {
    holdfast_fields_add_bytes(raw(), name.data(), name.size(), bytes.data, bytes.size);
    return *this;
  }
  Fields& add_file(std::string_view name, const std::filesystem::path& path) {
    holdfast_fields_add_file(raw(), name.data(), name.size(), path.c_str());
    return *this;
  }
  template <class T>
  Expected<Array<T>> get(std::string_view name, const Slices& slices = {},
                         Order order = Order::kAny) const {
    return Array<T>::read(order, [&](holdfast_array* array) { return read(name, slices, array); });
  }
  template <class T>
  Result get(std::string_view name, const ArrayView<T>& into, const Slices& slices = {}) const {
    static_assert(!std::is_const_v<T>);
    holdfast_array array = into.raw();
    return Result(read(name, slices, &array));
  }
  // The bytes are value().
  [[nodiscard]] Result get_bytes(std::string_view name) const {
    return Result(holdfast_fields_get_bytes(raw(), name.data(), name.size()));
  }
  [[nodiscard]] Expected<std::vector<std::string>> names() const {
    return detail::names_in(Result(holdfast_fields_names(raw())));
  }
  [[nodiscard]] holdfast_fields* raw() const { return raw_.get(); }

 private:
  holdfast_result read(std::string_view name, const Slices& slices, holdfast_array* array) const {
    return holdfast_fields_get(raw(), name.data(), name.size(), slices.data(), slices.size(),
                               array);
  }

  static holdfast_fields* create() {
    holdfast_fields* fields = nullptr;
    if (holdfast_fields_create(&fields).status != HOLDFAST_OK) throw std::bad_alloc();
    return fields;
  }

  detail::Handle<holdfast_fields> raw_;
};

// Makes a resume discard the steps above this one.
struct AtMost {
  std::int64_t step = INT64_MAX;
};

class Checkpoints {
 public:
  explicit Checkpoints(holdfast_checkpoints* raw) : raw_(raw, holdfast_checkpoints_free) {}

  template <class T>
  Result put(std::int64_t step, std::int64_t part, const ArrayView<T>& elements) {
    const holdfast_array array = elements.raw();
    return Result(holdfast_checkpoints_put(raw_.get(), step, part, &array));
  }
  Result put_fields(std::int64_t step, std::int64_t part, Fields& fields) {
    return Result(holdfast_checkpoints_put_fields(raw_.get(), step, part, fields.raw()));
  }
  Result put_file(std::int64_t step, std::int64_t part, const std::filesystem::path& path) {
    return Result(holdfast_checkpoints_put_file(raw_.get(), step, part, path.c_str()));
  }
  template <class T>
  Result start_put(std::int64_t step, std::int64_t part, const ArrayView<T>& elements) {
    const holdfast_array array = elements.raw();
    return Result(holdfast_checkpoints_start_put(raw_.get(), step, part, &array));
  }
  Result start_put_fields(std::int64_t step, std::int64_t part, Fields& fields) {
    return Result(holdfast_checkpoints_start_put_fields(raw_.get(), step, part, fields.raw()));
  }
  Result wait(Seconds timeout = kForever) {
    return Result(holdfast_checkpoints_wait(raw_.get(), timeout.count()));
  }
  // For these the step is number(); kNotFound if none is whole. mpi.h has resume_mpi.
  Result resume_alone(AtMost at_most = {}) {
    return Result(holdfast_checkpoints_resume_alone_at_most(raw_.get(), at_most.step));
  }
  Result resume_all(Seconds timeout = kForever, AtMost at_most = {}) {
    return Result(
        holdfast_checkpoints_resume_all_at_most(raw_.get(), timeout.count(), at_most.step));
  }
  Result resume_member(AtMost at_most = {}) {
    return Result(holdfast_checkpoints_resume_member_at_most(raw_.get(), at_most.step));
  }
  Result resume(std::int64_t life, AtMost at_most = {}) {
    return Result(holdfast_checkpoints_resume_at_most(raw_.get(), life, at_most.step));
  }
  Result latest() { return Result(holdfast_checkpoints_latest(raw_.get())); }
  // The whole steps, in rising order.
  Expected<std::vector<std::int64_t>> steps() {
    for (std::vector<std::int64_t> steps(64);;) {
      const holdfast_result got =
          holdfast_checkpoints_steps(raw_.get(), steps.data(), steps.size());
      const bool has_all = got.size <= steps.size();
      steps.resize(got.size);
      if (has_all) return {Result(got), std::move(steps)};
    }
  }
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
  template <class T>
  Expected<Array<T>> get_field(std::int64_t step, std::int64_t part, std::string_view name,
                               const Slices& slices = {}, Order order = Order::kAny) {
    return Array<T>::read(
        order, [&](holdfast_array* array) { return read_field(step, part, name, slices, array); });
  }
  template <class T>
  Result get_field(std::int64_t step, std::int64_t part, std::string_view name,
                   const ArrayView<T>& into, const Slices& slices = {}) {
    static_assert(!std::is_const_v<T>);
    holdfast_array array = into.raw();
    return Result(read_field(step, part, name, slices, &array));
  }
  Result get_fields(std::int64_t step, std::int64_t part, Fields& fields) {
    return Result(holdfast_checkpoints_get_fields(raw_.get(), step, part, fields.raw()));
  }
  // The bytes are value().
  Result get_bytes(std::int64_t step, std::int64_t part, std::string_view name) {
    return Result(holdfast_checkpoints_get_bytes(raw_.get(), step, part, name.data(), name.size()));
  }
  Result get_file(std::int64_t step, std::int64_t part, const std::filesystem::path& path,
                  std::string_view name = {}) {
    return Result(holdfast_checkpoints_get_file(raw_.get(), step, part, path.c_str(), name.data(),
                                                name.size()));
  }
  Expected<std::vector<std::string>> field_names(std::int64_t step, std::int64_t part) {
    return detail::names_in(Result(holdfast_checkpoints_field_names(raw_.get(), step, part)));
  }
  // The count is number().
  Result parts_of(std::int64_t step) {
    return Result(holdfast_checkpoints_parts_of(raw_.get(), step));
  }
  // Those that met in resume_all.
  Expected<std::vector<int>> ranks() {
    std::vector<int> ranks(holdfast_checkpoints_ranks(raw_.get(), nullptr, 0).size);
    Result result(holdfast_checkpoints_ranks(raw_.get(), ranks.data(), ranks.size()));
    return {std::move(result), std::move(ranks)};
  }
  [[nodiscard]] holdfast_checkpoints* raw() const { return raw_.get(); }

 private:
  holdfast_result read_field(std::int64_t step, std::int64_t part, std::string_view name,
                             const Slices& slices, holdfast_array* array) {
    return holdfast_checkpoints_get_field(raw_.get(), step, part, name.data(), name.size(),
                                          slices.data(), slices.size(), array);
  }

  detail::Handle<holdfast_checkpoints> raw_;
};

}  // namespace holdfast
