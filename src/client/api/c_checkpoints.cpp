// The C API: opening and resuming checkpoints.
#include <absl/strings/numbers.h>

#include <cstdlib>

#include "client/api/boundary.h"
#include "client/api/checkpoint_handle.h"
#include "client/api/translate.h"
#include "holdfast/binding.h"
#include "holdfast/ensemble.h"

using namespace holdfast::core;

namespace {

holdfast_result found_step(std::optional<int64_t> step) {
  return step ? numbered(*step) : result_of(HOLDFAST_NOT_FOUND, "no step has all its parts");
}

holdfast_result resumed_from(holdfast_checkpoints* checkpoints, StepId base) {
  const std::optional<int64_t> step = base.save != 0 ? std::optional(base.number) : std::nullopt;
  checkpoints->session->note_checkpoint(checkpoints->checkpoints.series().name(), step);
  checkpoints->session->client().note_progress(step);
  return found_step(step);
}

// What each process of a group tells the others as they resume.
struct ResumeNote {
  int64_t status = HOLDFAST_OK;
  uint64_t id = 0;  // First a hash of the name and the number of parts, and then the life.
  StepId base;
  int64_t at_most = kHighestStep;
};

class ResumingGroup {
 public:
  explicit ResumingGroup(const holdfast_group& group) : group_(group) {
    if (group.all_gather == nullptr || group.rank < 0 || group.rank >= group.size) {
      throw std::invalid_argument("a group needs an all_gather, and a rank from 0 below its size");
    }
  }

  // Runs `work` in every process, and returns the first one's note with the lowest `at_most` of
  // all. If any fails, all throw.
  ResumeNote share(absl::FunctionRef<ResumeNote()> work, bool must_agree) const {
    std::vector<ResumeNote> all(group_.size);
    ResumeNote own;
    std::string message;
    try {
      own = work();
    } catch (const std::exception&) {
      const holdfast_result failed = result_of_exception();
      own.status = failed.status;
      message = failed.message;
    }
    if (group_.all_gather(group_.context, &own, all.data(), sizeof own) != 0) {
      throw Failure(HOLDFAST_FAILED, "the all-gather of the processes that resume has failed");
    }
    if (own.status != HOLDFAST_OK) throw Failure(static_cast<holdfast_status>(own.status), message);
    for (size_t rank = 0; rank < all.size(); ++rank) {
      const auto status = static_cast<holdfast_status>(all[rank].status);
      if (status != HOLDFAST_OK) {
        // Only the process that was interrupted has a signal to report.
        throw Failure(status == HOLDFAST_INTERRUPTED ? HOLDFAST_UNAVAILABLE : status,
                      fmt::format("process {} of the group could not resume, and has the cause: {}",
                                  rank, name_of(status)));
      }
      if (must_agree && all[rank].id != all[0].id) {
        throw std::invalid_argument(fmt::format(
            "processes 0 and {} of the group resume checkpoints of different names or parts",
            rank));
      }
      all[0].at_most = std::min(all[0].at_most, all[rank].at_most);
    }
    return all[0];
  }

 private:
  const holdfast_group& group_;
};

}  // namespace

holdfast_result holdfast_checkpoints_open(holdfast_store* store, const char* name, size_t name_size,
                                          int64_t parts, int64_t keep,
                                          holdfast_checkpoints** checkpoints) {
  return create(checkpoints, [&] {
    return new holdfast_checkpoints{
        session_of(store),
        std::make_shared<OpenCheckpoints>(*session_of(store), client_of(store),
                                          name_in(store, name, name_size), parts, keep)};
  });
}

holdfast_result holdfast_checkpoints_resume(holdfast_checkpoints* checkpoints, int64_t life) {
  return holdfast_checkpoints_resume_at_most(checkpoints, life, kHighestStep);
}

holdfast_result holdfast_checkpoints_resume_at_most(holdfast_checkpoints* checkpoints, int64_t life,
                                                    int64_t at_most) {
  return guarded([&] {
    return resumed_from(checkpoints, usable(checkpoints).checkpoints.resume(life, at_most).base);
  });
}

holdfast_result holdfast_checkpoints_resume_alone(holdfast_checkpoints* checkpoints) {
  return holdfast_checkpoints_resume_alone_at_most(checkpoints, kHighestStep);
}

holdfast_result holdfast_checkpoints_resume_alone_at_most(holdfast_checkpoints* checkpoints,
                                                          int64_t at_most) {
  return guarded([&] {
    return resumed_from(checkpoints, usable(checkpoints).checkpoints.resume_alone(at_most).base);
  });
}

holdfast_result holdfast_checkpoints_resume_all(holdfast_checkpoints* checkpoints, double timeout) {
  return holdfast_checkpoints_resume_all_at_most(checkpoints, timeout, kHighestStep);
}

holdfast_result holdfast_checkpoints_resume_all_at_most(holdfast_checkpoints* checkpoints,
                                                        double timeout, int64_t at_most) {
  return guarded([&] {
    const Time deadline = usable(checkpoints).session->client().now() + checked_timeout(timeout);
    const std::optional<ModelLife> life = checkpoints->checkpoints.resume_all(deadline, at_most);
    return life ? resumed_from(checkpoints, life->base) : result_of(HOLDFAST_TIMEOUT);
  });
}

holdfast_result holdfast_checkpoints_ranks(holdfast_checkpoints* checkpoints, int* ranks,
                                           size_t capacity) {
  return guarded([&] {
    const holdfast_checkpoints& own = usable(checkpoints);
    return listed(own.checkpoints.ranks(), own.session->numbering(),
                  required(ranks, capacity, "the array of ranks"));
  });
}

holdfast_result holdfast_checkpoints_resume_member(holdfast_checkpoints* checkpoints) {
  return holdfast_checkpoints_resume_member_at_most(checkpoints, kHighestStep);
}

holdfast_result holdfast_checkpoints_resume_member_at_most(holdfast_checkpoints* checkpoints,
                                                           int64_t at_most) {
  return guarded([&] {
    const char* text = secure_getenv("HOLDFAST_LIFE");
    int64_t life = 0;
    if (text == nullptr || !absl::SimpleAtoi(text, &life)) {
      throw std::invalid_argument(
          "resume_member() needs the number that `holdfast launch --members` puts in "
          "HOLDFAST_LIFE; "
          "elsewhere call resume_mpi(), resume_all() or resume_alone()");
    }
    return resumed_from(checkpoints,
                        usable(checkpoints).checkpoints.resume_once(life, at_most).base);
  });
}

holdfast_result holdfast_checkpoints_resume_group(holdfast_checkpoints* checkpoints,
                                                  const holdfast_group* group) {
  return holdfast_checkpoints_resume_group_at_most(checkpoints, group, kHighestStep);
}

// The first exchange is also a barrier, so the last life goes on saving until this one can run.
holdfast_result holdfast_checkpoints_resume_group_at_most(holdfast_checkpoints* checkpoints,
                                                          const holdfast_group* group,
                                                          int64_t at_most) {
  return guarded([&] {
    const ResumingGroup processes(required(group, "the group"));
    const auto describe = [&] {
      const Checkpoints& saved = usable(checkpoints).checkpoints;
      saved.check_may_write();
      return ResumeNote{.id = hash_of(saved.series().name()) + saved.series().parts(),
                        .at_most = at_most};
    };
    const int64_t lowest = processes.share(describe, /*must_agree=*/true).at_most;
    const auto begin = [&] {
      if (group->rank != 0) return ResumeNote{};
      const ModelLife life = checkpoints->checkpoints.begin_private_life(lowest);
      return ResumeNote{.id = life.id, .base = life.base};
    };
    const ResumeNote life = processes.share(begin, /*must_agree=*/false);
    checkpoints->checkpoints.join(life.id);
    return resumed_from(checkpoints, life.base);
  });
}

holdfast_result holdfast_checkpoints_give_up(holdfast_checkpoints* checkpoints, int64_t step) {
  return guarded([&] {
    usable(checkpoints).checkpoints.give_up(step);
    return result_of(HOLDFAST_OK);
  });
}

holdfast_result holdfast_checkpoints_latest(holdfast_checkpoints* checkpoints) {
  return guarded([&] { return found_step(usable(checkpoints).checkpoints.latest()); });
}

holdfast_result holdfast_checkpoints_steps(holdfast_checkpoints* checkpoints, int64_t* steps,
                                           size_t capacity) {
  return guarded([&] {
    const std::span<int64_t> room = required(steps, capacity, "the array of steps");
    const std::vector<int64_t> whole = usable(checkpoints).checkpoints.steps();
    std::copy_n(whole.begin(), std::min(whole.size(), room.size()), room.begin());
    return result_with_size(whole.size());
  });
}

holdfast_result holdfast_checkpoints_parts_of(holdfast_checkpoints* checkpoints, int64_t step) {
  return guarded([&] {
    const std::optional<uint32_t> parts = usable(checkpoints).checkpoints.parts_of(step);
    return parts ? numbered(*parts) : result_of(HOLDFAST_NOT_FOUND, kNoWholeStep);
  });
}

void holdfast_checkpoints_free(holdfast_checkpoints* checkpoints) { destroy(checkpoints); }
