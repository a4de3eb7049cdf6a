#include "wire/batch_job.h"

#include <fmt/format.h>

namespace holdfast::core {

std::string BatchJob::refusal_of(const BatchJob& other) const {
  if (id == other.id) {
    return fmt::format(
        "the store here belongs to run {0} of batch job {1:?}, and this rank to run {2}; if it "
        "is meant for run {0}, set HOLDFAST_JOB to {1:?}",
        run, id, other.run);
  }
  return fmt::format(
      "the store here belongs to {}, and this rank to batch job {:?}; give each job its own "
      "HOLDFAST_DIR, or to join that store on purpose, set HOLDFAST_JOB to {:?}",
      id.empty() ? "no batch job" : fmt::format("batch job {:?}", id), other.id,
      id.empty() ? kNoBatchJob : id);
}

}  // namespace holdfast::core
