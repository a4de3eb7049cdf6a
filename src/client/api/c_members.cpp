// The C API: the members of an ensemble.
#include "client/api/boundary.h"
#include "client/policy/ensemble_report.h"

using namespace holdfast::core;

namespace {

static_assert(HOLDFAST_MEMBER_GIVEN_UP + 1 == kMemberStateNames.size());

holdfast_member member_in(const HealthReport& row) {
  const HealthReport& step = row.at("step");
  return {.state = static_cast<holdfast_member_state>(state_of_member(row)),
          .program = row.at("program"),
          .number = row.at("number"),
          .restarts = row.at("restarts"),
          .failures = row.at("failures"),
          .has_step = step.is_null() ? 0 : 1,
          .step = step.is_null() ? 0 : step.get<int64_t>(),
          .age = row.at("age_seconds")};
}

}  // namespace

holdfast_result holdfast_alive(holdfast_store* store) {
  return guarded([&] {
    session_of(store)->check_not_forked();
    store->session->note_progress();
  });
}

holdfast_result holdfast_members(holdfast_store* store, holdfast_member* members, size_t capacity) {
  return guarded([&] {
    const std::span room = required(members, capacity, "the array of members");
    const Session& session = *session_of(store);
    if (session.closing()) throw Failure(HOLDFAST_CLOSED);
    const HealthReport report = ensemble_of_job(session.place().dir);
    if (report.is_null() && session.pulse() != nullptr) {
      throw Failure(HOLDFAST_UNAVAILABLE,
                    "the job's directory has no report on this member's ensemble; try again");
    }
    if (report.is_null()) return result_with_size(0);
    const HealthReport& rows = report["members"];
    for (size_t index = 0; index < std::min(room.size(), rows.size()); ++index) {
      room[index] = member_in(rows[index]);
    }
    return result_with_size(rows.size());
  });
}

const char* holdfast_member_state_name(holdfast_member_state state) {
  const auto index = static_cast<size_t>(state);
  return index < kMemberStateNames.size() ? kMemberStateNames[index] : "unknown";
}
