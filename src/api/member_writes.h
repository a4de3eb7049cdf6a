#pragma once

#include "api/session.h"
#include "wire/call.h"

namespace holdfast::core {

// Tells a member's pulse of a call that may leave a value for others to wait for.
inline void note_if_write(const Session& session, const Call& call) {
  MemberPulse* pulse = session.pulse();
  if (pulse == nullptr || !is_write(call.op)) return;
  if (call.op != Op::kErase && call.op != Op::kEraseIf && call.op != Op::kSettle)
    pulse->note_write(call.key);
}

}  // namespace holdfast::core
