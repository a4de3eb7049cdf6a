#include "command/batch/hosts/presets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <ctime>

#include "client/config/launcher.h"
#include "client/config/topology/host_lists.h"
#include "command/batch/dispatch.h"
#include "command/batch/hosts/commands.h"
#include "command/batch/hosts/inheritance.h"
#include "command/system/say.h"
#include "command/system/shell_words.h"

namespace holdfast::tools {
namespace {

struct Preset {
  const char* remote = "";
  const char* mpi = "mpiexec --hosts {hosts} --ppn {tasks_per_node} -n {tasks}";
  const char* probe = "";  // If it is not `true` by way of `remote`.
  // PBS ends a job over a minute after it has lost its first host, and Flux after 22 s.
  core::Duration seals_without_first_host{};
};

Preset preset_of(const std::string& via) {
  if (via == "pbs")
    return {.remote = "pbs_tmrsh {host}", .seals_without_first_host = std::chrono::seconds(30)};
  if (via == "ssh") return {.remote = "ssh -o BatchMode=yes -o ConnectTimeout=20 {host} {command}"};
  if (via != "flux") return {};
  // Flux kills a job that loses a node, so each agent is a job. A probe must not wait for a core.
  // By default it hides all GPUs from a job that asks for none, and ends a job 30 s after its first
  // task.
  return {.remote =
              "flux run --nodes=1 --ntasks=1 --requires=host:{host} -o cpu-affinity=off "
              "-o gpu-affinity=off -o pmi=off",
          .mpi =
              "flux run --nodes={nodes} --ntasks={tasks} --requires=host:{hosts} "
              "-o gpu-affinity=off -o exit-timeout=none -o exit-on-error",
          .probe = "flux ping --count=1 {host}",
          .seals_without_first_host = std::chrono::seconds(12)};
}

std::string ask_batch_system(const std::vector<std::string>& command, std::string_view instead) {
  std::string problem;
  try {
    Errand errand(Launch{command});
    if (const std::optional<std::string> output = errand.await()) {
      return std::string(absl::StripAsciiWhitespace(*output));
    }
    problem = errand.exit_code() ? errand.output() : "it does not answer";
  } catch (const std::system_error& error) {
    problem = error.what();
  }
  throw std::invalid_argument(
      fmt::format("`{} {}` has failed: {}; run this in a batch job, or give {}", command[0],
                  command[1], std::string(absl::StripAsciiWhitespace(problem)), instead));
}

std::vector<std::string> names_in_file(const std::string& file) {
  std::vector<std::string> names;
  const std::string text = read_file(file);
  // Editors on Windows begin a file with a byte order mark.
  for (const auto line : absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
    const auto name = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    if (!name.empty()) names.emplace_back(name);
  }
  return names;
}

std::vector<std::string> host_names(const HostOptions& options) {
  if (!options.hosts.empty()) return core::expand_hosts(options.hosts);
  if (!options.host_file.empty()) return names_in_file(options.host_file);
  if (options.via == "flux") {
    return core::expand_hosts(ask_batch_system({"flux", "getattr", "hostlist"}, "--hosts"));
  }
  if (options.via != "pbs") throw std::invalid_argument("name the hosts, by --hosts or --hostfile");
  const std::string file = core::process_environment("PBS_NODEFILE");
  if (!file.empty()) return names_in_file(file);
  throw std::invalid_argument("--via pbs runs inside a PBS job, and PBS_NODEFILE is not set");
}

decltype(HostOrders::hosts) hosts_with_tasks(const HostOptions& options) {
  decltype(HostOrders::hosts) hosts;
  std::map<std::string, size_t> places;
  for (const std::string& name : host_names(options)) {
    if (!is_plain_name(name)) {
      throw std::invalid_argument(fmt::format(
          "{:?} is no host's name; give one to a line, of letters, digits, dots, dashes and "
          "underscores, with a letter or a digit first",
          name));
    }
    const auto [place, is_new] = places.try_emplace(name, hosts.size());
    if (is_new) hosts.emplace_back(name, 0);
    uint32_t& tasks = hosts[place->second].second;
    tasks = options.per_host > 0 ? options.per_host : tasks + 1;
  }
  if (hosts.empty()) throw std::invalid_argument("the list of hosts is empty");
  return hosts;
}

// By the hosts that each member has in the list, so it has as many processes wherever it runs.
std::vector<uint32_t> tasks_of_members(const decltype(HostOrders::hosts)& hosts,
                                       const Orders& orders) {
  std::vector<uint32_t> tasks;
  auto first = hosts.begin();
  for (const uint32_t width : share_nodes(hosts.size(), orders.spares, orders.nodes_by_member())) {
    const uint32_t member = tasks.size();
    const uint32_t given = orders.programs.at(orders.place_of(member).program).tasks_per_node;
    const auto other = std::find_if(first, first + width,
                                    [&](const auto& host) { return host.second != first->second; });
    if (given == 0 && other != first + width) {
      throw std::invalid_argument(fmt::format(
          "member {} would have {} processes on {} and {} on {}; list its hosts equally often, or "
          "give --tasks-per-node or --per-host",
          member, first->second, first->first, other->second, other->first));
    }
    tasks.push_back(given > 0 ? given : first->second);
    first += width;
  }
  return tasks;
}

std::vector<std::string> pattern_of(const char* option, const std::string& line,
                                    const char* placeholder) {
  if (absl::StrContains(line, placeholder)) return split_words(line);
  throw std::invalid_argument(fmt::format(
      "{} is {:?}, which lacks {}; see `holdfast launch --help`", option, line, placeholder));
}

void note_frailty(const Orders& orders, std::string_view lack) {
  if (orders.spares > 0)
    throw std::invalid_argument(fmt::format("--spares is given, but {}", lack));
  say("holdfast: {}\n", lack);
}

// A suspension stops the walltime's clock. PBS counts the time used only every two minutes.
void take_limit_of_pbs(const PbsJob& job, HostOrders& made) {
  constexpr std::chrono::minutes kLongestPoll{2};
  if (!job.time_limit) return;
  if (!job.began)
    throw std::invalid_argument("qstat does not say when the job began; give --time-limit");
  made.time_limit = *job.time_limit;
  made.ends_at = *job.began + *job.time_limit;
  if (job.time_used) {
    made.ends_at = std::max<core::Duration>(
        made.ends_at, time_since_1970() + *job.time_limit - *job.time_used - kLongestPoll);
  }
}

void take_limit_of_flux(const std::string& text, HostOrders& made) {
  // It gives the largest number that it has if there is no limit.
  constexpr double kNoLimit = 1e9;
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds >= 0)) {
    throw std::invalid_argument(
        fmt::format("`flux job timeleft` says {:?}; give --time-limit", text));
  }
  const bool is_first = made.time_limit == core::Duration{};
  if (is_first && seconds >= kNoLimit) return;
  const core::Duration began = is_first ? time_since_1970() : made.ends_at - made.time_limit;
  made.ends_at = time_since_1970() +
                 std::chrono::seconds(static_cast<int64_t>(std::clamp(seconds, 1.0, kNoLimit)));
  made.time_limit = made.ends_at - began;
}

void ask_pbs(const Orders& orders, HostOrders& made) {
  const std::string id = core::process_environment("PBS_JOBID");
  made.limit_query = {"qstat", "-f", id};
  const PbsJob job = parse_pbs_job(ask_batch_system(made.limit_query, "--time-limit"));
  if (!job.outlives_nodes) {
    note_frailty(
        orders,
        "PBS will end this job if it loses a node; submit it with -W tolerate_node_failures=all");
  }
  take_limit_of_pbs(job, made);
}

void ask_flux(const Orders& orders, HostOrders& made) {
  // By default, a job of over 33 hosts has some that pass on the others' messages.
  const std::string depth = ask_batch_system({"flux", "getattr", "tbon.maxlevel"}, "--time-limit");
  if (depth != "0" && depth != "1") {
    note_frailty(orders,
                 "Flux will end this job if it loses one of its routers; submit it with "
                 "--broker-opts=-Stbon.topo=kary:0");
  }
  made.limit_query = {"flux", "job", "timeleft"};
  take_limit_of_flux(ask_batch_system(made.limit_query, "--time-limit"), made);
}

// Its job would be one of this job's own instance, and end with that.
void refuse_nested_resubmission(const std::vector<std::string>& words) {
  if (words.size() < 2 || std::filesystem::path(words[0]).filename() != "flux" ||
      (words[1] != "batch" && words[1] != "submit")) {
    return;
  }
  throw std::invalid_argument(fmt::format(
      "--resubmit would submit to this job's own Flux instance, which ends with it; use `flux "
      "--parent {}`",
      words[1]));
}

}  // namespace

core::Duration time_since_1970() {
  return std::chrono::duration_cast<core::Duration>(
      std::chrono::system_clock::now().time_since_epoch());
}

void renew_time_limit(const std::string& answer, HostOrders& orders) {
  orders.limit_query.front() == "qstat" ? take_limit_of_pbs(parse_pbs_job(answer), orders)
                                        : take_limit_of_flux(answer, orders);
}

PbsJob parse_pbs_job(const std::string& output) {
  PbsJob job;
  for (const auto line : absl::StrSplit(output, '\n')) {
    // A tab begins the rest of a long value, which may be any text of the user's.
    if (!absl::StartsWith(line, "    ")) continue;
    const std::pair<std::string, std::string> field =
        absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits(" = ", 1));
    const auto& [name, value] = field;
    if (name == "tolerate_node_failures") job.outlives_nodes = value == "all";
    if (std::tm time{};
        name == "stime" && strptime(value.c_str(), "%a %b %d %T %Y", &time) != nullptr) {
      time.tm_isdst = -1;
      job.began = std::chrono::seconds(std::mktime(&time));
    }
    if (name != "Resource_List.walltime" && name != "resources_used.walltime") continue;
    int64_t seconds = 0;
    for (const auto part : absl::StrSplit(value, ':')) {
      uint32_t count = 0;
      if (!absl::SimpleAtoi(part, &count)) {
        throw std::invalid_argument(
            fmt::format("qstat gives the walltime {:?}; give --time-limit", value));
      }
      seconds = 60 * seconds + count;
    }
    (name == "Resource_List.walltime" ? job.time_limit : job.time_used) =
        std::chrono::seconds(seconds);
  }
  return job;
}

HostOrders read_host_options(const HostOptions& options, const Orders& orders) {
  const Preset preset = preset_of(options.via);
  HostOrders made{
      .hosts = hosts_with_tasks(options),
      .remote =
          pattern_of("--remote", options.remote.empty() ? preset.remote : options.remote, "{host}"),
      .mpi = pattern_of("--mpi", options.mpi.empty() ? preset.mpi : options.mpi, "{hosts}"),
      .probe = split_words(preset.probe),
      .resubmit = split_words(options.resubmit),
      .routes_mpi = options.mpi.empty() && options.via != "flux",
      .ends_with_first_host = preset.seals_without_first_host > core::Duration{},
      .seals_without_first_host = preset.seals_without_first_host};
  if (options.via == "flux") refuse_nested_resubmission(made.resubmit);
  if (made.probe.empty()) made.probe = fill_in(made.remote, {}, {"true"});
  made.member_tasks = tasks_of_members(made.hosts, orders);
  note_umask_and_limits(made);
  if (options.time_limit > core::Duration{}) {
    made.time_limit = options.time_limit;
    made.ends_at = time_since_1970() + options.time_limit;
  } else if (options.via == "pbs") {
    ask_pbs(orders, made);
  } else if (options.via == "flux") {
    ask_flux(orders, made);
  }
  return made;
}

}  // namespace holdfast::tools
