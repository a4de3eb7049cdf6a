// The C API: arrays.
#include "client/api/c_arrays.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <cstdlib>
#include <cstring>

#include "client/api/boundary.h"
#include "client/api/translate.h"
#include "client/recipes/array_head.h"
#include "client/recipes/chunked_put.h"
#include "client/recipes/hidden_keys.h"
#include "holdfast/binding.h"
#include "holdfast/ensemble.h"

using namespace holdfast::core;

namespace {

static_assert(HOLDFAST_MAX_DIMENSIONS == kMaxDimensions);

std::string array_key(holdfast_store* store, const char* key, size_t size) {
  std::string text = name_in(store, key, size);
  check_name(text, "an array");
  return text;
}

std::string type_of(const holdfast_array& array) {
  return {array.type, strnlen(array.type, sizeof array.type - 1)};
}

holdfast_result found_at(Version version) {
  holdfast_result result = result_of(version != 0 ? HOLDFAST_OK : HOLDFAST_NOT_FOUND);
  result.version = version;
  return result;
}

// Asks for huge pages, as faulting in small ones is ten times slower than the elements arrive. It
// asks for no alignment: malloc cannot reuse a freed block for an aligned request of the same size.
char* allocate_elements(uint64_t bytes) {
  constexpr size_t kHugePage = size_t{2} << 20;
  auto* room = static_cast<char*>(std::malloc(std::max<uint64_t>(bytes, 1)));
  if (room == nullptr) {
    throw Failure(HOLDFAST_FAILED, fmt::format("the system refused {} bytes for the array", bytes));
  }
  if (bytes >= 2 * kHugePage) {
    const size_t skipped = -reinterpret_cast<uintptr_t>(room) % kHugePage;
    madvise(room + skipped, (bytes - skipped) / kHugePage * kHugePage, MADV_HUGEPAGE);
  }
  return room;
}

// Raw bytes, "V16", match themselves under any label, such as "V16[real10]".
bool is_same_type(std::string_view left, std::string_view right) {
  const auto unlabelled = [](std::string_view type) {
    return type.starts_with('V') ? type.substr(0, type.find('[')) : type;
  };
  return left == right || unlabelled(left) == right || left == unlabelled(right);
}

}  // namespace

void holdfast::core::describe_array(const ArrayShape& shape, holdfast_array& array) {
  std::ranges::fill(array.type, '\0');
  shape.type.copy(array.type, sizeof array.type - 1);
  array.order = shape.is_column_major ? HOLDFAST_FORTRAN_ORDER : HOLDFAST_C_ORDER;
  array.dimensions = static_cast<int>(shape.extents.size());
  std::ranges::copy(shape.extents, array.shape);
}

ArrayShape holdfast::core::shape_of(const holdfast_array& array) {
  if (array.dimensions < 0 || array.dimensions > HOLDFAST_MAX_DIMENSIONS) {
    throw std::invalid_argument(
        "an array has 0 to 32 dimensions, and as many elements, with no gaps, as its shape "
        "says" HOLDFAST_OR_UNCLEAR_IN_FORTRAN);
  }
  return {type_of(array),
          array.order == HOLDFAST_FORTRAN_ORDER,
          {array.shape, array.shape + array.dimensions}};
}

const char* holdfast::core::elements_of(const holdfast_array* array) {
  const uint64_t bytes = shape_of(required(array, "the array")).bytes();
  return required(static_cast<const char*>(array->data), bytes, "the array's data").data();
}

holdfast_result holdfast::core::read_array(const holdfast_slice* slices, size_t slice_count,
                                           holdfast_array* given,
                                           absl::FunctionRef<Version(const ArrayRead&)> get) {
  holdfast_array& array = required(given, "the array");
  std::vector<AxisSlice> axes;
  for (const holdfast_slice& slice : required(slices, slice_count, "the array of slices")) {
    axes.push_back({static_cast<AxisSlice::Kind>(slice.kind), slice.start, slice.stop, slice.step});
  }
  ArrayShape found;
  std::unique_ptr<char, decltype(&std::free)> made(nullptr, std::free);
  const auto place = [&](const ArrayShape& selected) {
    if ((array.type[0] != '\0' && !is_same_type(type_of(array), selected.type)) ||
        (array.data != nullptr && shape_of(array).extents != selected.extents)) {
      throw std::invalid_argument(
          fmt::format("the array or its slice is {}, and cannot be read as {}", to_text(selected),
                      array.data != nullptr ? to_text(shape_of(array)) : type_of(array)));
    }
    found = selected;
    if (array.data != nullptr) return static_cast<char*>(array.data);
    made.reset();
    made.reset(allocate_elements(selected.bytes()));
    return made.get();
  };
  const auto order = array.order == HOLDFAST_ANY_ORDER
                         ? std::nullopt
                         : std::optional(array.order == HOLDFAST_FORTRAN_ORDER);
  const Version version = get({axes, order, place});
  if (version != 0) describe_array(found, array);
  if (version != 0 && made) array.data = made.release();
  return found_at(version);
}

holdfast_result holdfast_put_array(holdfast_store* store, const char* key, size_t key_size,
                                   const holdfast_array* array) {
  return guarded([&] {
    const char* elements = elements_of(array);
    holdfast_result result = result_of(HOLDFAST_OK);
    result.version =
        put_array(client_of(store), array_key(store, key, key_size), shape_of(*array), elements);
    return result;
  });
}

holdfast_result holdfast_put_in_chunks(holdfast_store* store, const char* key, size_t key_size,
                                       const void* bytes, size_t size, const uint64_t* version) {
  return guarded([&] {
    if (size <= ArrayHead::kMostInlineBytes) {
      throw std::invalid_argument("only a value of over 8 MiB is stored in chunks; use a put");
    }
    const char* elements = required(static_cast<const char*>(bytes), size, "the value").data();
    try {
      return found_at(put_in_chunks(client_of(store), array_key(store, key, key_size),
                                    {"u1", false, {size}}, {elements, size},
                                    version != nullptr ? std::optional(*version) : std::nullopt));
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      return translate(Shape(holdfast_call{.op = HOLDFAST_PUT_IF}), Outcome(failed.outcome));
    }
  });
}

int holdfast_names_chunks(const void* value, size_t size) {
  return ArrayHead::names_chunks({static_cast<const char*>(value), size}) ? 1 : 0;
}

holdfast_result holdfast_get_array(holdfast_store* store, const char* key, size_t key_size,
                                   const holdfast_slice* slices, size_t slice_count,
                                   holdfast_array* array) {
  return guarded([&] {
    return read_array(slices, slice_count, array, [&](const ArrayRead& read) {
      return get_array(client_of(store), array_key(store, key, key_size), read);
    });
  });
}

holdfast_result holdfast_describe_array(holdfast_store* store, const char* key, size_t key_size,
                                        holdfast_array* array) {
  return guarded([&] {
    required(array, "the array") = {};
    const std::string name = array_key(store, key, key_size);
    const KeyStat found = stat_of(client_of(store), name);
    if (found.shape) describe_array(*found.shape, *array);
    if (found.version != 0 && !found.shape) throw_no_array(name);
    return found_at(found.version);
  });
}

holdfast_result holdfast_stat(holdfast_store* store, const char* key, size_t key_size,
                              holdfast_array* array) {
  return guarded([&] {
    if (array != nullptr) *array = {};
    if (const char* fault = fault_in({HOLDFAST_GET, key, key_size}, scope_of(store))) {
      throw std::invalid_argument(fault);
    }
    const KeyStat found = stat_of(client_of(store), name_in(store, key, key_size));
    if (found.shape && array != nullptr) describe_array(*found.shape, *array);
    holdfast_result result = found_at(found.version);
    result.size = found.bytes;
    return result;
  });
}

void holdfast_free_array(holdfast_array* array) {
  if (array != nullptr) std::free(std::exchange(array->data, nullptr));
}

holdfast_result holdfast_erase_array(holdfast_store* store, const char* key, size_t key_size) {
  if (store == nullptr || key == nullptr || key_size == 0 ||
      key_size > kMaxNameBytes - store->scope.prefix().size() || is_hidden({key, key_size})) {
    return holdfast_erase(store, key, key_size);
  }
  return guarded(
      [&] { return found_at(erase_array(client_of(store), name_in(store, key, key_size))); });
}

holdfast_result holdfast_get_as_one_value(holdfast_store* store, const char* key, size_t key_size) {
  holdfast_result got = holdfast_get(store, key, key_size);
  if (got.status != HOLDFAST_OK ||
      !ArrayHead::names_chunks({static_cast<const char*>(got.value), got.size})) {
    return got;
  }
  holdfast_release(&got);
  return guarded([&] {
    return translate(Shape(holdfast_call{.op = HOLDFAST_GET}),
                     get_as_one_value(client_of(store), name_in(store, key, key_size)));
  });
}
