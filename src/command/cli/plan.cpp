// `holdfast plan`: copies, memory, hops and odds of loss for a job that is yet to be submitted.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/plural.h"
#include "client/config/setting.h"
#include "client/config/topology/host_lists.h"
#include "client/config/topology/topology.h"
#include "command/cli/command.h"
#include "protocol/kademlia/budget.h"
#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/copies.h"
#include "protocol/kademlia/digits.h"
#include "protocol/kademlia/odds.h"
#include "protocol/membership/context.h"

namespace holdfast::cli::plan_command {
namespace {

using core::Layout;
using core::Odds;

constexpr double kNotablyFull = 1.5;
constexpr double kUsualSmallShare = 0.02;
// At 50 small calls a second each; see journal/spare-cores.md.
constexpr size_t kRanksPerSpareCore = 32;
constexpr double kMebibyte = 1 << 20;

struct Question {
  uint32_t nodes = 0;
  std::string ranks_per_node = "1";
  uint32_t storers = core::kMaxRanks;
  uint32_t nodes_per_domain = 0;
  std::string topology;
  std::string hosts;
  uint32_t copies = 0;
  std::string data = "0";
  std::string small_data;
  std::string largest_value = "64MiB";
  uint32_t links = core::Settings{}.link_budget;
  bool json = false;
};

// Each node's ranks, from one number for all, or from a list such as Slurm's "24,4(x5)".
std::vector<uint32_t> ranks_by_node(const std::string& list, size_t nodes) {
  if (nodes == 0) throw std::invalid_argument("give the job's size with --nodes or --topology");
  std::vector<uint32_t> counts;
  for (const std::string& item : std::vector<std::string>(absl::StrSplit(list, ','))) {
    const auto number = [](const std::string& text) -> uint32_t {
      return core::Setting{"--ranks-per-node", text}.as_number(1, core::kMaxRanks);
    };
    const size_t mark = item.ends_with(')') ? item.find("(x") : item.npos;
    const size_t times =
        mark == item.npos ? 1 : number(item.substr(mark + 2, item.size() - mark - 3));
    if (counts.size() <= nodes) counts.insert(counts.end(), times, number(item.substr(0, mark)));
  }
  if (counts.size() == 1) counts = std::vector(nodes, counts[0]);
  if (counts.size() != nodes) {
    throw std::invalid_argument(
        fmt::format("--ranks-per-node needs one number, or one for each of the {} nodes", nodes));
  }
  if (const auto ranks = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
      ranks > core::kMaxRanks) {
    throw std::invalid_argument(
        fmt::format("{} ranks are past the limit of {} ranks", ranks, core::kMaxRanks));
  }
  return counts;
}

std::vector<core::Site> sites_of(const Question& question) {
  std::vector<core::Site> sites;
  if (question.topology.empty()) {
    const std::vector<uint32_t> ranks = ranks_by_node(question.ranks_per_node, question.nodes);
    const auto nodes = core::uniform_sites(question.nodes, 1, question.nodes_per_domain);
    for (size_t node = 0; node < nodes.size(); ++node) {
      sites.insert(sites.end(), ranks[node], nodes[node]);
    }
    return sites;
  }
  const core::Topology topology(question.topology);
  std::vector<std::string> hosts =
      question.hosts.empty() ? topology.hosts() : core::expand_hosts(question.hosts);
  if (question.nodes > hosts.size()) {
    throw std::invalid_argument(fmt::format("--nodes is {}, but {:?} lists only {} hosts",
                                            question.nodes, question.topology, hosts.size()));
  }
  if (question.nodes > 0) hosts.resize(question.nodes);
  const std::vector<uint32_t> ranks = ranks_by_node(question.ranks_per_node, hosts.size());
  std::map<std::string, uint32_t> by_host;
  for (size_t node = 0; node < hosts.size(); ++node) by_host[hosts[node]] = ranks[node];
  for (const auto& [host, count] : by_host) {
    sites.insert(sites.end(), count, {host, topology.domain_of(host)});
  }
  return sites;
}

void advise_on_domains(const Layout& layout, const Odds& odds, std::vector<std::string>& advice) {
  if (layout.domain_count() == layout.node_count()) {
    if (layout.sites().front().domain.empty()) {
      advice.emplace_back(
          "No failure domains are known, so a lost chassis could take every copy of a key. Plan "
          "with --nodes-per-domain or --topology, and give the job HOLDFAST_TOPOLOGY.");
    }
  } else if (layout.domain_count() == 1) {
    advice.emplace_back("Losing the one domain loses everything. Spread the job over 3 or more.");
  } else if (layout.domain_count() == 2) {
    advice.emplace_back(
        "With 2 domains, one cannot tell a dead half from a cut cable, and waits for `holdfast "
        "recover`. Spread the job over 3 or more.");
  } else if (!odds.outvotes_domain) {
    advice.emplace_back(
        "Too few nodes outlive the largest domain, so its loss waits for `holdfast recover`. Put 3 "
        "or more outside it.");
  } else if (odds.copies_after_domain_loss < core::kHoldersToServe && layout.node_count() > 3) {
    uint32_t enough = layout.copies();
    const uint32_t most = std::min<uint32_t>(core::kMaxCopies, layout.node_count());
    while (enough <= most &&
           enough - core::domain_share_for(layout, enough) < core::kHoldersToServe) {
      ++enough;
    }
    advice.push_back(fmt::format(
        "A lost domain leaves some keys on only {} until they have been copied again. Use "
        "{}more domains.",
        core::counted(odds.copies_after_domain_loss, "node"),
        enough <= most ? fmt::format("--copies {}, which keeps large values whole too, or ", enough)
                       : ""));
  }
}

// By default the ranks of a node share its memory.
void advise_on_wide_nodes(const Layout& layout, std::vector<std::string>& advice) {
  std::vector<uint64_t> budgets;
  for (core::Rank rank; rank.value < layout.size(); rank = rank.next()) {
    budgets.push_back((uint64_t{1} << 40) / layout.ranks_of(layout.node_of(rank)).size());
  }
  if (std::ranges::count(budgets, budgets[0]) == std::ssize(budgets)) return;
  const core::Fill fill = core::fill_of(layout, budgets);
  if (!fill.is_uneven) return;
  advice.push_back(fmt::format(
      "If the nodes have equal memory, the store holds {:.0f}% of what that allows, as node {:?} "
      "fills first. Run equal numbers of ranks on each node.",
      100 * fill.bytes / fill.even_bytes, layout.name_of(layout.node_of(fill.first))));
}

std::vector<std::string> advise(const Layout& layout, const Odds& odds, uint32_t link_budget) {
  std::vector<std::string> advice;
  if (layout.on_one_host()) {
    advice.emplace_back("Losing the one host loses everything. Use 5 or more nodes.");
  } else {
    if (!odds.outvotes_two_nodes) {
      advice.emplace_back(
          "Use 5 or more nodes, with 3 outside the largest domain, for the job to carry on by "
          "itself after two die.");
    }
    advise_on_domains(layout, odds, advice);
  }
  const uint32_t usual = core::Layout(layout.sites(), 0).copies();
  if (layout.copies() < usual) {
    advice.push_back(fmt::format(
        "{} copies are too few for this job's size or shape. Leave --copies unset for {}.",
        layout.copies(), usual));
  }
  if (odds.fullest_node >= kNotablyFull) {
    advice.push_back(fmt::format(
        "Node {:?} holds {:.1f} times its share, because the domains are uneven, and fills first. "
        "Ask for equal numbers of nodes in each domain.",
        layout.name_of(odds.fullest), odds.fullest_node));
  }
  advise_on_wide_nodes(layout, advice);
  const uint32_t usual_budget = core::Settings{}.link_budget;
  const uint32_t usual_hops = core::Digits::choose(layout, usual_budget).hops();
  const core::Digits digits = core::Digits::choose(layout, link_budget);
  if (digits.links > link_budget) {
    advice.push_back(
        fmt::format("A budget of {} links cannot be kept: routing alone takes about {}, and a rank "
                    "closes only idle links.",
                    link_budget, digits.links));
  }
  if (digits.hops() > usual_hops) {
    advice.push_back(fmt::format("With the default of {} links, routes take at most {} hop{}.",
                                 usual_budget, usual_hops, usual_hops == 1 ? "" : "s"));
  }
  return advice;
}

core::Contents contents_of(const Question& question, bool is_coded) {
  const std::optional<double> data_bytes = core::bytes_in(question.data);
  if (!data_bytes || *data_bytes > 1e18) {
    throw std::invalid_argument("--data must be a size from 0 to 1000PB, such as 4TB or 512GiB");
  }
  const std::optional<double> largest_value = core::bytes_in(question.largest_value);
  if (!largest_value || *largest_value > core::kMaxValueBytes) {
    throw std::invalid_argument("--largest-value must be a size from 0 to 64MiB, such as 8MB");
  }
  const std::optional<double> small = question.small_data.empty()
                                          ? kUsualSmallShare * *data_bytes
                                          : core::bytes_in(question.small_data);
  if (!small || *small > *data_bytes) {
    throw std::invalid_argument("--small-data must be a size from 0 to that of --data");
  }
  const bool has_coded_blocks = is_coded && *largest_value > core::kMostLoggedBytes;
  return {*data_bytes, has_coded_blocks ? *data_bytes - *small : 0, *largest_value};
}

void add_codes(const core::CodedOdds& odds, const core::Contents& contents,
               nlohmann::ordered_json& plan) {
  if (odds.codes.empty()) return;
  plan["codes"] = core::describe_codes(odds.codes);
  plan["small_bytes"] = std::llround(contents.bytes - contents.coded_bytes);
  plan["chance_of_loss"] = odds.loss;
  plan["chance_of_loss_one_keeper_short"] = odds.loss_one_short;
}

size_t spare_cores_for(const std::vector<core::Site>& all_ranks) {
  size_t widest = 0;
  std::map<std::string_view, size_t> widths;
  for (const core::Site& site : all_ranks) widest = std::max(widest, ++widths[site.node]);
  return (widest + kRanksPerSpareCore - 1) / kRanksPerSpareCore;
}

std::vector<core::Site> first_of_each_node(const std::vector<core::Site>& ranks, uint32_t count) {
  std::vector<core::Site> first;
  std::map<std::string_view, uint32_t> seen;
  for (const core::Site& site : ranks) {
    if (++seen[site.node] <= count) first.push_back(site);
  }
  return first;
}

nlohmann::ordered_json answer(const Question& question) {
  const std::vector<core::Site> all_ranks = sites_of(question);
  const Layout layout(first_of_each_node(all_ranks, question.storers), question.copies);
  const bool is_coded = core::codes_blocks(layout, question.copies);
  const core::Contents contents = contents_of(question, is_coded);
  const core::MemoryNeeds memory = core::memory_needs(layout, contents);
  const Odds odds = core::odds_of(layout);
  const auto digits = core::Digits::choose(layout, question.links);
  std::map<std::string, uint32_t> domains;
  for (core::DomainId domain; domain.value < layout.domain_count(); domain = domain.next()) {
    if (!question.topology.empty()) domains[layout.name_of(domain)] = layout.nodes_in(domain);
  }
  nlohmann::ordered_json plan{
      {"ranks", layout.size()},
      {"nodes", layout.on_one_host() ? 1 : layout.node_count()},
      {"domains", layout.on_one_host() ? 1 : layout.domain_count()},
      {"nodes_by_domain", domains},
      {"copies", layout.copies()},
      {"copies_after_domain_loss", layout.on_one_host() ? 0 : odds.copies_after_domain_loss},
      {"replica_sets", odds.replica_sets},
      {"bytes_per_rank", std::llround(memory.mean)},
      {"bytes_on_fullest_rank", std::llround(memory.fullest)},
      {"bytes_on_fullest_rank_after_a_loss", std::llround(memory.after_a_loss)},
      {"memory_setting_mib", std::llround(std::ceil(memory.budget / kMebibyte))},
      {"fullest_node_over_mean", odds.fullest_node},
      {"spare_cores", spare_cores_for(all_ranks)},
      {"hops", digits.hops()},
      {"routing_links", digits.links},
      {"five_percent_of_nodes", odds.dead_nodes},
      {"chance_of_loss", odds.loss},
      {"chance_of_too_few", odds.too_few},
      {"survives", core::describe_survival(layout, is_coded)},
      {"advice", advise(layout, odds, question.links)}};
  if (all_ranks.size() > layout.size()) plan["thin_ranks"] = all_ranks.size() - layout.size();
  if (is_coded) add_codes(core::coded_odds_of(layout, odds), contents, plan);
  return plan;
}

void print_table(const nlohmann::ordered_json& plan) {
  const auto number = [&](const char* name) { return plan.at(name).get<double>(); };
  const auto row = [](std::string_view name, const std::string& value) {
    fmt::print("{:<18}{}\n", name, value);
  };
  row("Job", fmt::format("ranks {:.0f}, nodes {:.0f}, domains {:.0f}", number("ranks"),
                         number("nodes"), number("domains")));
  if (plan.contains("thin_ranks")) {
    row("Thin ranks", fmt::format("{:.0f} more, which store nothing", number("thin_ranks")));
  }
  row("Copies",
      fmt::format("{}, in {:.0f} replica sets; {} left after losing a domain", number("copies"),
                  number("replica_sets"), number("copies_after_domain_loss")));
  const bool is_coded = plan.contains("codes");
  if (is_coded) {
    row("Blocks", plan.at("codes").get<std::string>() + " fragments for each value over 128 KiB");
  }
  if (number("bytes_per_rank") > 0) {
    if (is_coded) {
      row("Smaller values", fmt::format("{:.0f} MiB in all; give --small-data if there are more",
                                        std::ceil(number("small_bytes") / kMebibyte)));
    }
    row("Memory a rank", fmt::format("{:.0f} MiB, {:.0f} MiB on the fullest",
                                     std::ceil(number("bytes_per_rank") / kMebibyte),
                                     std::ceil(number("bytes_on_fullest_rank") / kMebibyte)));
    row("Setting", fmt::format("HOLDFAST_MEMORY={:.0f}MiB", number("memory_setting_mib")));
  }
  row("Spare cores", fmt::format("HOLDFAST_CORES=last:{:.0f}, if ranks compute in lockstep",
                                 number("spare_cores")));
  row("Hops", fmt::format("at most {}, over about {} links a rank", number("hops"),
                          number("routing_links")));
  row("A random 5% die", fmt::format("{} at one instant", number("five_percent_of_nodes")));
  row("  data lost", core::describe_chance(number("chance_of_loss")));
  if (is_coded) {
    row("  a keeper short", core::describe_chance(number("chance_of_loss_one_keeper_short")));
  }
  row("  under 3 copies", core::describe_chance(number("chance_of_too_few")));
  fmt::print("\n{}\n", plan.at("survives").get<std::string>());
  for (const auto& line : plan.at("advice")) fmt::print("Advice: {}\n", line.get<std::string>());
}

int print_plan(const Question& question) {
  const auto plan = answer(question);
  if (question.json) {
    fmt::print("{}\n", plan.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    print_table(plan);
  }
  return 0;
}

void declare(CLI::App& app, Question& question) {
  const auto count = CLI::Range(1U, core::kMaxRanks);
  auto* nodes = app.add_option("--nodes", question.nodes, "Nodes; with --topology, its first N")
                    ->check(count);
  app.add_option("--ranks-per-node", question.ranks_per_node,
                 "Ranks on each node, or a list such as 24,4(x5)")
      ->capture_default_str();
  app.add_option("--storers", question.storers, "Ranks of a node that store, as HOLDFAST_STORERS")
      ->check(CLI::Range(2U, core::kMaxRanks));
  auto* topology = app.add_option("--topology", question.topology, "File of hosts and domains");
  app.add_option("--nodes-per-domain", question.nodes_per_domain, "Nodes in each chassis")
      ->check(count)
      ->excludes(topology);
  app.add_option("--hosts", question.hosts, "The job's hosts in the file, such as nid[001-128]")
      ->needs(topology)
      ->excludes(nodes);
  app.add_option("--copies", question.copies, "Whole copies of every value, as HOLDFAST_COPIES")
      ->check(CLI::Range(core::kMinCopies, uint32_t{core::kMaxCopies}));
  app.add_option("--data", question.data, "One copy of all keys and values, such as 4TB")
      ->type_name("SIZE");
  app.add_option("--largest-value", question.largest_value, "Large values spread less evenly")
      ->type_name("SIZE")
      ->capture_default_str();
  app.add_option("--links", question.links, "Link budget of a rank")
      ->check(count)
      ->capture_default_str();
  app.add_option("--small-data", question.small_data,
                 "The part of --data in values of up to 128 KiB; by default 2%")
      ->type_name("SIZE");
  app.add_flag("--json", question.json, "Print JSON");
}

const Command kPlan("plan", "Copies, memory and odds of loss for a job, before it is submitted",
                    declare, print_plan);

}  // namespace
}  // namespace holdfast::cli::plan_command
