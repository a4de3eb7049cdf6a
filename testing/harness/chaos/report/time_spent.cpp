#include "testing/harness/chaos/report/time_spent.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace holdfast::harness {
namespace {

struct Finisher {
  const MachineNote* machine = nullptr;
  uint32_t node = 0;
  Duration begin = Duration::max();
  Duration end{};
  Work work{.machines = 1};
  std::vector<core::Rank> ranks;
};

// A reading counts if the middle of its interval is within the times.
void add_readings(const MachineNote& machine, Duration begin, Duration end, Work& work) {
  const auto middle = [](const MachineReading& reading) {
    return reading.at - MachineGauge::kInterval / 2;
  };
  for (auto reading = std::ranges::lower_bound(machine.readings, begin, {}, middle);
       reading != machine.readings.end() && middle(*reading) <= end; ++reading) {
    work.cores.add(*reading);
    ++work.readings;
  }
}

bool was_struck(const Finisher& finisher, const Script& script, Time start) {
  return std::ranges::any_of(script.faults, [&](const PlannedFault& planned) {
    const Incident incident = planned.incident(start);
    return incident.begin < Time(finisher.end) && incident.end > Time(finisher.begin) &&
           std::ranges::find_first_of(planned.ranks, finisher.ranks) != planned.ranks.end();
  });
}

StageTime time_stage(std::string stage, std::vector<Finisher> finishers, const Script& script,
                     Duration start) {
  std::ranges::sort(finishers, {}, &Finisher::end);
  const Duration begin = std::ranges::min_element(finishers, {}, &Finisher::begin)->begin;
  const size_t in_time = std::max<size_t>(finishers.size() * 9 / 10, 1);
  StageTime time{.stage = std::move(stage),
                 .begin = begin - start,
                 .half = finishers[(finishers.size() - 1) / 2].end - begin,
                 .nine_tenths = finishers[in_time - 1].end - begin,
                 .last = finishers.back().end - begin,
                 .last_node = finishers.back().node};
  for (size_t place = 0; Finisher & finisher : finishers) {
    add_readings(*finisher.machine, begin, begin + time.nine_tenths, finisher.work);
    finisher.work.struck = was_struck(finisher, script, Time(start)) ? 1 : 0;
    time.all.add(finisher.work);
    if (place++ >= in_time) time.tail.add(finisher.work);
  }
  return time;
}

double share_of(Duration part, Duration whole) {
  return whole > Duration{} ? milliseconds(part) / milliseconds(whole) : 0;
}

std::string percent_of(Duration part, Duration whole) {
  return whole > Duration{} ? fmt::format("{:.0f}%", 100 * share_of(part, whole)) : "-";
}

double ratio_of_means(double sum, uint32_t count, double other_sum, uint32_t other_count) {
  return count > 0 && other_sum > 0 ? sum / count * other_count / other_sum : 0;
}

double tails_work(const StageTime& time) {
  return ratio_of_means(static_cast<double>(time.tail.effort.bytes), time.tail.machines,
                        static_cast<double>(time.all.effort.bytes), time.all.machines);
}

double speed_of(const Work& some, const Work& all) {
  return ratio_of_means(milliseconds(all.cores.fixed_work), all.readings,
                        milliseconds(some.cores.fixed_work), some.readings);
}

double tails_speed(const StageTime& time) { return speed_of(time.tail, time.all); }

Work work_between(std::span<const MachineNote> machines, Duration begin, Duration end) {
  Work work;
  for (const MachineNote& machine : machines) add_readings(machine, begin, end, work);
  return work;
}

std::string factor_text(double factor) { return factor > 0 ? fmt::format("{:.2f}", factor) : "-"; }

nlohmann::ordered_json work_json(const Work& work) {
  return {{"machines", work.machines},
          {"bytes", work.effort.bytes},
          {"cores", work.cores},
          {"answered_share", share_of(work.effort.answered, work.rank_time)},
          {"failed_share", share_of(work.effort.failed, work.rank_time)},
          {"paced_share", share_of(work.effort.paced, work.rank_time)},
          {"struck", work.struck}};
}

}  // namespace

void Work::add(const Work& other) {
  machines += other.machines;
  effort.add(other.effort);
  rank_time += other.rank_time;
  cores.add(other.cores);
  readings += other.readings;
  struck += other.struck;
}

std::vector<StageTime> time_stages(const Timeline& timeline, const Plan& plan,
                                   const Script& script) {
  std::map<std::string, std::map<uint32_t, Finisher>> stages;
  for (const MachineNote& machine : timeline.machines) {
    for (const StageNote& note : machine.stages) {
      const uint32_t node =
          timeline.machines.size() > 1 ? machine.first_node : plan.shape.node_of(note.rank).value;
      Finisher& finisher = stages[note.stage][node];
      finisher.machine = &machine;
      finisher.node = node;
      finisher.begin = std::min(finisher.begin, note.begin);
      finisher.end = std::max(finisher.end, note.end);
      finisher.work.effort.add(note.effort);
      finisher.work.rank_time += note.end - note.begin;
      finisher.ranks.push_back(note.rank);
    }
  }
  std::vector<StageTime> times;
  for (auto& [stage, by_node] : stages) {
    std::vector<Finisher> finishers;
    for (auto& [node, finisher] : by_node) finishers.push_back(std::move(finisher));
    times.push_back(time_stage(stage, std::move(finishers), script, timeline.start));
  }
  std::ranges::sort(times, {}, &StageTime::begin);
  return times;
}

MachineReading cores_between(const Timeline& timeline, Duration begin, Duration end) {
  return work_between(timeline.machines, timeline.start + begin, timeline.start + end).cores;
}

MachineHealth health_between(const Timeline& timeline, core::NodeId node, Duration begin,
                             Duration end) {
  const MachineNote* own = nullptr;
  for (const MachineNote& machine : timeline.machines) {
    if (machine.first_node > node.value) continue;
    if (own == nullptr || machine.first_node > own->first_node) own = &machine;
  }
  // The files of its machine may be missing.
  if (own == nullptr || std::ranges::count(timeline.nodes, node.value) == 0) return {node.value};
  begin += timeline.start;
  end += timeline.start;
  const Work work = work_between({own, 1}, begin, end);
  return {own->first_node, share_of(work.cores.stolen, work.cores.all()),
          speed_of(work, work_between(timeline.machines, begin, end))};
}

std::string to_text(const MachineReading& cores) {
  const auto of_all = [&](Duration part) { return percent_of(part, cores.all()); };
  return fmt::format("{} user, {} kernel, {} disk, {} stolen, {} idle; ranks had {}",
                     of_all(cores.user), of_all(cores.kernel), of_all(cores.disk),
                     of_all(cores.stolen), of_all(cores.idle), of_all(cores.children));
}

std::string to_text(const std::vector<StageTime>& stages) {
  constexpr std::string_view kRow =
      "{:<8} {:>9} {:>8} {:>8} {:>8} | {:>4} {:>6} {:>4} {:>6} {:>4} | {:>8} {:>6} {:>5} | "
      "{:>4} {:>5} {:>6} {:>6}\n";
  std::string text = fmt::format("{:19}{:<27}| {:<29}| {:<22}| The last tenth\n", "",
                                 "Machines had finished", "Cores", "Ranks' waits");
  text += fmt::format(kRow, "Stage", "MB", "Half", "90%", "All", "User", "Kernel", "Disk", "Stolen",
                      "Idle", "Answered", "Failed", "Paced", "Work", "Speed", "Stolen", "Struck");
  for (const StageTime& time : stages) {
    const MachineReading& cores = time.all.cores;
    const Effort& effort = time.all.effort;
    const auto of_cores = [&](Duration part) { return percent_of(part, cores.all()); };
    const auto of_ranks = [&](Duration part) {
      return effort.bytes > 0 ? percent_of(part, time.all.rank_time) : "-";
    };
    text += fmt::format(
        kRow, time.stage, effort.bytes / 1'000'000, to_text(time.half), to_text(time.nine_tenths),
        to_text(time.last), of_cores(cores.user), of_cores(cores.kernel), of_cores(cores.disk),
        of_cores(cores.stolen), of_cores(cores.idle), of_ranks(effort.answered),
        of_ranks(effort.failed), of_ranks(effort.paced), factor_text(tails_work(time)),
        factor_text(tails_speed(time)), percent_of(time.tail.cores.stolen, time.tail.cores.all()),
        time.tail.struck);
  }
  return text;
}

void to_json(nlohmann::ordered_json& json, const MachineReading& cores) {
  const auto of_all = [&](Duration part) { return share_of(part, cores.all()); };
  json = {{"user_share", of_all(cores.user)}, {"kernel_share", of_all(cores.kernel)},
          {"disk_share", of_all(cores.disk)}, {"stolen_share", of_all(cores.stolen)},
          {"idle_share", of_all(cores.idle)}, {"ranks_share", of_all(cores.children)}};
}

void to_json(nlohmann::ordered_json& json, const StageTime& stage) {
  json = {{"stage", stage.stage},
          {"at_ms", milliseconds(stage.begin)},
          {"half_ms", milliseconds(stage.half)},
          {"nine_tenths_ms", milliseconds(stage.nine_tenths)},
          {"last_ms", milliseconds(stage.last)},
          {"last_node", stage.last_node},
          {"all", work_json(stage.all)},
          {"tail", work_json(stage.tail)},
          {"tails_work", tails_work(stage)},
          {"tails_speed", tails_speed(stage)}};
}

}  // namespace holdfast::harness
