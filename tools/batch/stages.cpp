#include "tools/batch/stages.h"

namespace holdfast::tools {

std::optional<size_t> find_stage(std::span<const Stage> stages, const Invocation& invocation,
                                 uint32_t run) {
  std::vector<size_t> same;
  for (size_t index = 0; index < stages.size(); ++index) {
    if (stages[index].invocation == invocation) same.push_back(index);
  }
  // One call may do other work each time that a run makes it, as with another input file.
  if (same.size() != 1 || (invocation.name.empty() && stages[same[0]].last_run >= run)) return {};
  return same[0];
}

std::vector<size_t> doubtful_stages(std::span<const Stage> stages, const Invocation& invocation,
                                    uint32_t run) {
  std::vector<size_t> doubtful;
  if (!invocation.name.empty()) return doubtful;
  bool is_passed = false;  // This run has reached this stage, or a later one.
  for (size_t index = stages.size(); index-- > 0;) {
    const Stage& stage = stages[index];
    const bool is_of_this_run = stage.last_run >= run;
    is_passed |= is_of_this_run;
    if (!stage.invocation.name.empty()) continue;
    // The script may be trying again, or going on with its work under another call.
    const bool is_unfinished =
        !stage.has_ended && (!is_of_this_run || stage.invocation == invocation);
    const bool shares_series = !is_passed && stage.invocation.series == invocation.series;
    if (is_unfinished || shares_series) doubtful.push_back(index);
  }
  return doubtful;
}

}  // namespace holdfast::tools
