#include "client/config/launcher.h"

#include <algorithm>
#include <array>
#include <cstdlib>

namespace holdfast::core {
namespace {

// Innermost first. Under mpirun or Flux in a Slurm allocation, Slurm's variables are set too, but
// describe the batch script or the launcher's daemon. Within Slurm, a step may have fewer tasks
// than its job.
constexpr std::array<Launcher, 8> kLaunchers{{
    {"RANK", "WORLD_SIZE", "TORCHELASTIC_RUN_ID"},
    {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
    {"PMI_RANK", "PMI_SIZE"},
    {"PALS_RANKID", "PMI_SIZE"},
    {"PALS_RANKID", "HOLDFAST_SIZE"},  // PALS has no variable for the size.
    {"FLUX_TASK_RANK", "FLUX_JOB_SIZE"},
    {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"},
    {"SLURM_PROCID", "SLURM_NTASKS"},
}};

}  // namespace

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): we never set one.
  return value != nullptr ? value : "";
}

const Launcher* find_launcher(const Environment& environment) {
  const auto* found = std::ranges::find_if(kLaunchers, [&](const Launcher& launcher) {
    return !environment(launcher.rank).empty() && !environment(launcher.size).empty() &&
           (launcher.mark == nullptr || !environment(launcher.mark).empty());
  });
  return found != kLaunchers.end() ? found : nullptr;
}

}  // namespace holdfast::core
