#include "client/config/spare_cores.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/config/sources.h"

namespace holdfast::core {
namespace {

constexpr std::string_view kLastCores = "last:";

struct CoresWanted {
  Cores listed;
  int last = 0;
};

Setting setting_of_cores(const Environment& environment) {
  const Sources sources(environment);
  return sources.text("cores", nullptr);
}

CoresWanted cores_wanted(const Setting& setting) {
  const auto number = [&](const std::string& digits) {
    int value = 0;
    if (digits.find_first_not_of("0123456789") != std::string::npos ||
        !absl::SimpleAtoi(digits, &value) || value >= Cores::kMost) {
      setting.refuse(fmt::format(
          "list cores from 0 to {}, such as 62-63,126-127, or give last:4 for the highest four",
          Cores::kMost - 1));
    }
    return value;
  };
  CoresWanted wanted;
  if (setting.text.starts_with(kLastCores)) {
    wanted.last = number(setting.text.substr(kLastCores.size()));
    if (wanted.last == 0) setting.refuse("give at least one core, or leave it unset");
    return wanted;
  }
  for (const auto item : absl::StrSplit(setting.text, ',')) {
    const std::vector<std::string> ends = absl::StrSplit(item, absl::MaxSplits('-', 1));
    const int first = number(ends.front());
    const int last = number(ends.back());
    if (last < first) setting.refuse("give the lower end of each range first");
    for (int core = first; core <= last; ++core) wanted.listed.add(core);
  }
  return wanted;
}

}  // namespace

void check_form_of_spare_cores(const Environment& environment) {
  const Setting setting = setting_of_cores(environment);
  if (setting.given()) cores_wanted(setting);
}

Cores spare_cores(const Environment& environment, Cores (*allowed)()) {
  const Setting setting = setting_of_cores(environment);
  if (!setting.given()) return {};
  auto [cores, last] = cores_wanted(setting);
  const Cores usable = allowed();
  if (usable.empty()) setting.refuse("the system does not say which cores may be used; unset it");
  for (int core = Cores::kMost - 1; core >= 0 && cores.count() < last; --core) {
    if (usable.has(core)) cores.add(core);
  }
  if (cores.count() >= last && cores.without(usable).empty()) return cores;
  const bool is_in_slurm = !environment("SLURM_JOB_ID").empty();
  setting.refuse(fmt::format(
      "this process may use only the cores {}; choose among those{}", usable.text(),
      is_in_slurm ? ", or give the job whole nodes (sbatch --exclusive), and give srun neither "
                    "--cpus-per-task nor --exact"
                  : ""));
}

}  // namespace holdfast::core
