// Only the libraries for users have this file. The linker sends the library's calls of operator new
// here
// (--wrap), so they draw on the reserve whatever `new` handler the program has set, and never run
// that handler. The program's own allocations are untouched.
#include <dlfcn.h>
#ifdef FMT_SHARED
// This defines fmt's functions within the library, so that their allocations come here too.
#include <fmt/format-inl.h>
#endif

#include <algorithm>
#include <cstdlib>
#include <new>

#include "base/memory_reserve.h"

#ifdef FMT_SHARED
// With these, nothing is left that needs fmt's own library, of which there may be no archive.
FMT_BEGIN_NAMESPACE
namespace detail {
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);
#if FMT_VERSION < 120000
template std::locale locale_ref::get<std::locale>() const;
#endif
}  // namespace detail
FMT_END_NAMESPACE
#endif

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {
void* __real__Znwm(size_t bytes);
void* __real__Znam(size_t bytes);
void* __real__ZnwmSt11align_val_t(size_t bytes, std::align_val_t alignment);
}

namespace {

// Whether operator new is the C++ runtime's, which is malloc and a loop around the handler. That
// cannot be told if the runtime is linked into the same file as this library.
bool new_is_malloc() {
  static const bool answer = [] {
    Dl_info allocator{};
    Dl_info runtime{};
    Dl_info own{};
    return dladdr(reinterpret_cast<void*>(__real__Znwm), &allocator) != 0 &&
           dladdr(reinterpret_cast<void*>(std::get_new_handler), &runtime) != 0 &&
           dladdr(reinterpret_cast<void*>(new_is_malloc), &own) != 0 &&
           allocator.dli_fbase == runtime.dli_fbase && runtime.dli_fbase != own.dli_fbase;
  }();
  return answer;
}

// Where the program has replaced operator new, memory must come from that, as it also deletes it.
template <class Plain, class Replaced>
void* allocate(Plain plain, Replaced replaced) {
  do {
    if (new_is_malloc()) {
      if (void* memory = plain()) return memory;
    } else {
      try {
        return replaced();
      } catch (const std::bad_alloc&) {
        // Tried again below, if there is room to be made.
      }
    }
  } while (holdfast::core::ReserveAccess::make_room());
  throw std::bad_alloc();
}

void* plain_bytes(size_t bytes) { return std::malloc(std::max<size_t>(bytes, 1)); }

}  // namespace

extern "C" {

void* __wrap__Znwm(size_t bytes) {
  return allocate([=] { return plain_bytes(bytes); }, [=] { return __real__Znwm(bytes); });
}

void* __wrap__Znam(size_t bytes) {
  return allocate([=] { return plain_bytes(bytes); }, [=] { return __real__Znam(bytes); });
}

void* __wrap__ZnwmSt11align_val_t(size_t bytes, std::align_val_t alignment) {
  const auto aligned = [=] {
    void* memory = nullptr;
    const size_t boundary = std::max(static_cast<size_t>(alignment), sizeof(void*));
    return posix_memalign(&memory, boundary, std::max<size_t>(bytes, 1)) == 0 ? memory : nullptr;
  };
  return allocate(aligned, [=] { return __real__ZnwmSt11align_val_t(bytes, alignment); });
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
