#include "exit.h"

#include <Python.h>

#include <cstdlib>
#include <system_error>
#include <thread>

#include "holdfast/binding.h"

namespace holdfast::python {
namespace {

// Never freed, as it outlasts the interpreter and static objects.
struct Ending {
  holdfast_store* store;
  Ending* earlier = nullptr;
  std::thread closer{};
};
Ending* last_early = nullptr;

void begin_closing() {
  for (Ending* ending = last_early; ending != nullptr; ending = ending->earlier) {
    try {
      ending->closer = std::thread(holdfast_close_implicitly, ending->store);
    } catch (const std::system_error&) {
      holdfast_close_implicitly(ending->store);
    }
  }
}

[[maybe_unused]] void finish(int status, void* argument) {
  Ending& ending = *static_cast<Ending*>(argument);
  if (!ending.closer.joinable()) {
    if (status == 0) holdfast_close_implicitly(ending.store);
  } else if (status == 0) {
    ending.closer.join();
  } else {
    holdfast_leave_after_error(ending.store);
  }
}

}  // namespace

bool end_at_exit([[maybe_unused]] holdfast_store* store, [[maybe_unused]] bool begins_early) {
#ifdef __GLIBC__
  // These handlers run latest first, so this one comes before that of any module.
  if (begins_early && last_early == nullptr && Py_AtExit(begin_closing) != 0) return false;
  auto* ending = new Ending{store, last_early};
  if (on_exit(finish, ending) != 0) {
    delete ending;
    return false;
  }
  if (begins_early) last_early = ending;
  return true;
#else
  return false;
#endif
}

}  // namespace holdfast::python
