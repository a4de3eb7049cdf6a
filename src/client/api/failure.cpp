#include "client/api/failure.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <new>

#include "base/errors.h"
#include "base/thread_slot.h"
#include "client/api/translate.h"
#include "client/recipes/client.h"
#include "client/recipes/ledger_errors.h"
#include "client/recipes/log.h"

namespace holdfast::core {
namespace {

struct Words {
  const char* name;
  const char* message;
};

constexpr std::array<Words, HOLDFAST_TRIMMED + 1> kWords{{
    {"ok", ""},
    {"not found", "there is no such key"},
    {"timeout", "the timeout passed first; wait again if there is time"},
    {"conflict", "the key is at another version, and nothing changed; get it and decide again"},
    {"unavailable",
     "the key's holders gave no safe answer in time, and nothing was written; try again or set "
     "retry_for, and if it lasts see `holdfast status`"},
    {"unknown", "the write may or may not have happened; pass its ticket to settle to find out"},
    {"cancelled", "the write did not happen and never will; it is safe to repeat"},
    {"full",
     "a holder of the key has used up its memory budget, and nothing changed; erase keys, or start "
     "the job with a larger HOLDFAST_MEMORY"},
    {"invalid argument", "an argument is invalid"},
    {"closed",
     "the store is closed: this process closed or left it, the job ended, or a restart replaced "
     "this rank; make calls between open and close"},
    {"failed", "the system refused memory; free some, or lower HOLDFAST_MEMORY"},
    {"interrupted", "the call was interrupted"},
    {"lost",
     "every copy of the key is gone, so repeating will not help: restart the job from a snapshot, "
     "or run `holdfast recover --reset-lost` to carry on without the lost keys"},
    {"task failed", "a task of the ledger has failed"},
    {"retired", "the ledger is retired"},
    {"trimmed", "the record has been trimmed from its log"},
}};

holdfast_result remembered(holdfast_status status, const std::exception& error) {
  constexpr size_t kMessageBytes = 2048;
  static ThreadSlot<char> messages(std::free);
  if (messages.get() == nullptr) {
    auto* room = static_cast<char*>(std::malloc(kMessageBytes));
    if (room == nullptr || !messages.set(room)) {
      std::free(room);
      return result_of(status);
    }
  }
  std::snprintf(messages.get(), kMessageBytes, "%s", error.what());
  return result_of(status, messages.get());
}

}  // namespace

Failure::Failure(holdfast_status status) : Failure(status, kWords[status].message) {}

holdfast_result result_of(holdfast_status status) {
  return result_of(status, kWords[status].message);
}

holdfast_result result_of(holdfast_status status, const char* message) {
  return {.status = status, .message = message};
}

const char* message_of_limit(std::string_view reached) noexcept {
  constexpr const char* kUnnamed =
      "the key's prefix has reached its limit in HOLDFAST_LIMITS, and nothing changed";
  static std::array<std::atomic<const std::string*>, 256> messages;
  if (reached.empty()) return kUnnamed;
  try {
    auto text = std::make_unique<const std::string>(fmt::format(
        "the prefix {} in this key's range, and nothing changed; erase keys under it, or raise it "
        "in HOLDFAST_LIMITS",
        reached));
    for (std::atomic<const std::string*>& place : messages) {
      const std::string* kept = nullptr;
      if (place.compare_exchange_strong(kept, text.get())) return text.release()->c_str();
      if (*kept == *text) return kept->c_str();
    }
  } catch (const std::exception&) {
    return kUnnamed;
  }
  return kUnnamed;
}

const char* name_of(holdfast_status status) {
  return static_cast<size_t>(status) < kWords.size() ? kWords[status].name : "no such status";
}

holdfast_result result_of_exception() noexcept {
  try {
    throw;
  } catch (const Failure& failure) {
    return remembered(failure.status, failure);
  } catch (const CallFailed& failed) {
    if (failed.is_interruption && failed.outcome.status != Status::kUnknown) {
      return result_of(HOLDFAST_INTERRUPTED);
    }
    if (*failed.what() != '\0') {
      const Outcome& outcome = failed.outcome;
      return remembered(outcome.is_lost ? HOLDFAST_LOST : translate(outcome.status), failed);
    }
    holdfast_result result =
        translate(Shape(holdfast_call{.op = HOLDFAST_PUT}), Outcome(failed.outcome));
    if (result.status == HOLDFAST_UNKNOWN) {
      // The ticket would settle one write of a series, and pass for the outcome of all.
      result.ticket = 0;
      result.message =
          "a write of this call may or may not have happened; repeat the call, as it has no ticket";
    }
    return result;
  } catch (const TaskFailed& error) {
    return remembered(HOLDFAST_TASK_FAILED, error);
  } catch (const LedgerRetired& error) {
    return remembered(HOLDFAST_RETIRED, error);
  } catch (const LogTrimmed& error) {
    return remembered(HOLDFAST_TRIMMED, error);
  } catch (const ForkedError& error) {
    return remembered(HOLDFAST_CLOSED, error);
  } catch (const std::invalid_argument& error) {
    return remembered(HOLDFAST_INVALID_ARGUMENT, error);
  } catch (const std::bad_alloc&) {
    return result_of(HOLDFAST_FAILED);
  } catch (const std::exception& error) {
    return remembered(HOLDFAST_FAILED, error);
  }
}

}  // namespace holdfast::core
