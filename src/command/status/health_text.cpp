#include <fmt/format.h>
#include <fmt/ranges.h>

#include "command/status/health_text.h"
#include "command/status/report_words.h"
#include "command/system/shown.h"
#include "protocol/kademlia/odds.h"

namespace holdfast::tools {
namespace {

// More would push the verdict off the screen.
constexpr size_t kDomainsListed = 12;
constexpr size_t kNodesListed = 4;
constexpr size_t kSilentNodesListed = 16;
constexpr size_t kSilentListed = 128;

uint64_t count(const HealthReport& health, const char* section, const char* name) {
  return static_cast<uint64_t>(std::llround(health[section][name].get<double>()));
}

std::string some_names(const HealthReport& names, size_t most = kNodesListed) {
  std::vector<std::string> words;
  for (size_t place = 0; place < std::min(names.size(), most); ++place) {
    words.push_back(shown(names[place].get<std::string>()));
  }
  if (names.size() > most) words.push_back(fmt::format("and {} more", names.size() - most));
  return fmt::format("{}", fmt::join(words, ", "));
}

// Empty unless the blocks are worse off than the ranges.
std::string headline_of_blocks(const HealthReport& health) {
  if (!health.contains("blocks") || health["ranges"]["lost"] != 0) return "";
  const auto blocks = [&](const char* name) {
    return fmt::format("{} of {} blocks", count(health, "blocks", name),
                       count(health, "blocks", "coded"));
  };
  if (health["blocks"]["lost"] != 0) {
    return fmt::format(
        "LOST: too few fragments of {} are left. Restart from a snapshot, write them again, or "
        "erase them with `holdfast recover --reset-lost`.",
        blocks("lost"));
  }
  if (health["ranges"]["unavailable"] != 0) return "";
  if (health["blocks"]["unavailable"] != 0) {
    return fmt::format(
        "UNAVAILABLE: {} need fragments that are on the silent nodes. If those are gone for good, "
        "say so with `holdfast recover`.",
        blocks("unavailable"));
  }
  if (health["ranges"]["refusing_values"] != 0 || health["ranges"]["refusing_writes"] != 0) {
    return "";
  }
  if (health["blocks"]["unsafe"] != 0) {
    return fmt::format("DEGRADED: every key is usable, but {} are short of fragments.",
                       blocks("unsafe"));
  }
  if (health["blocks"]["thin"] != 0) {
    return fmt::format(
        "DEGRADED: every key is usable, but {} have too few fragments for the odds at 5%.",
        blocks("thin"));
  }
  if (health["blocks"]["uncounted"] == 0) return "";
  return fmt::format("DEGRADED: the fragments of {} have yet to be counted.", blocks("uncounted"));
}

std::string headline(const HealthReport& health) {
  if (std::string text = headline_of_blocks(health); !text.empty()) return text;
  const auto ranges = [&](const char* name) {
    return fmt::format("{} of {} ranges", count(health, "ranges", name),
                       count(health, "job", "ranks"));
  };
  if (health["verdict"] == "lost") {
    return fmt::format(
        "LOST: every copy of {} is gone. Restart from a snapshot, or let them start again empty "
        "with `holdfast recover`.",
        ranges("lost"));
  }
  if (health["ranges"]["in_doubt"] != 0) {
    return fmt::format(
        "UNAVAILABLE: every holder of {} refuses connections. If the silent nodes are dead, and "
        "not behind a firewall, those keys are lost: say so with `holdfast recover`.",
        ranges("in_doubt"));
  }
  if (health["ranges"]["undecidable"] != 0) {
    return fmt::format(
        "UNAVAILABLE: so many ranks are dead that nobody knows whether the remaining copies of {} "
        "have the latest writes. If the silent nodes are gone for good, restart from a snapshot, "
        "or run `holdfast recover --dead NODE... --accept-old-values`.",
        ranges("undecidable"));
  }
  if (health["job"]["restoring"] == true) {
    return "UNAVAILABLE: the job has yet to load all of its snapshot.";
  }
  if (health["ranges"]["refusing_writes"] != 0 && health["ranges"]["unavailable"] == 0) {
    return fmt::format(
        "UNAVAILABLE: {} can be read, but refuse writes, as ranks have gone or moved, and too few "
        "nodes or domains are left. Start them again on others, or accept fewer copies with "
        "`holdfast recover --dead NODE...`.",
        ranges("refusing_writes"));
  }
  if (health["verdict"] == "unavailable") {
    const bool majority = 2 * count(health, "council", "up") > count(health, "council", "seats");
    return fmt::format(
        "UNAVAILABLE: {} cannot answer until their holders return or are replaced.{}",
        ranges("unavailable"),
        majority ? " If no copy is being made and the silent nodes are gone for good, say so "
                   "with `holdfast recover`."
                 : " The council has no majority: if the silent nodes are dead, say so with "
                   "`holdfast recover`.");
  }
  if (health["ranges"]["refusing_values"] != 0) {
    return fmt::format(
        "DEGRADED: {} store no values, as no rank has room for another copy. Erase keys, start the "
        "dead ranks again, or run `holdfast recover --dead NODE...`.",
        ranges("refusing_values"));
  }
  if (health["ranges"]["filling"] != 0) {
    return fmt::format(
        "DEGRADED: every key is usable and new writes are safe, but the older keys of {} are still "
        "being copied to enough nodes.",
        ranges("filling"));
  }
  if (health["ranges"]["in_one_domain"] != 0) {
    return fmt::format("DEGRADED: every key is usable, but {} have all their copies in one domain.",
                       ranges("in_one_domain"));
  }
  if (health["verdict"] == "degraded") {
    if (health["ranges"]["short_of_copies"] == 0) {
      return health["council"]["short_of_seats"] == true
                 ? "DEGRADED: every key is usable, but the council has yet to fill its seats."
                 : "DEGRADED: the blocks of some ranges have yet to be counted.";
    }
    return fmt::format("DEGRADED: every key is usable, but {} are short of copies.",
                       ranges("short_of_copies"));
  }
  return fmt::format("SAFE: every key is usable and has all its {} copies{}.",
                     count(health, "job", "copies"),
                     health.contains("blocks") ? ", or enough fragments" : "");
}

std::string survival(const HealthReport& health) {
  if (count(health, "ranges", "fewest_copies") == 0) return "some ranges have no copy that is up";
  const uint64_t nodes = count(health, "survives", "nodes");
  const bool on_one_host = health["job"]["on_one_host"];
  const char* unit = on_one_host ? "rank" : "node";
  const char* beyond = on_one_host ? ", but not the one host that they share"
                       : health["job"]["domains_known"] == false
                           ? "; its failure domains are not known"
                       : health["survives"]["any_domain"] == true ? ", or any one domain"
                                                                  : ", but not any one domain";
  return nodes == 0 ? fmt::format("no further loss of a {}{}", unit, beyond)
                    : fmt::format("any {} more of its {}s{}", nodes, unit, beyond);
}

std::string odds(const HealthReport& health) {
  const double chance = health["survives"]["five_percent_loss_chance"];
  return fmt::format("if a random 5% of nodes ({}) die at once, {}",
                     count(health, "survives", "five_percent_nodes"),
                     chance == 0
                         ? "nothing is lost"
                         : "the chance of a loss is at most " + core::describe_chance(chance));
}

std::string down_list(const HealthReport& domains) {
  std::string text;
  for (size_t i = 0; i < std::min(domains.size(), kDomainsListed); ++i) {
    text += fmt::format("            {}: {} silent, {} dead, on {}\n",
                        shown(domains[i]["domain"].get<std::string>()), domains[i]["silent"].size(),
                        domains[i]["dead"].size(), some_names(domains[i]["nodes"]));
  }
  if (domains.size() > kDomainsListed) {
    text += fmt::format("            and {} more domains; --json lists them\n",
                        domains.size() - kDomainsListed);
  }
  return text;
}

// As arguments of `holdfast recover`. Domains stand for their nodes once those are too many to
// list.
std::string silent_list(const HealthReport& silent) {
  std::vector<std::string> names;
  const auto add = [&](const char* part) {
    for (const HealthReport& name : silent[part]) names.push_back(shown(name.get<std::string>()));
  };
  if (silent["nodes"].size() <= kSilentNodesListed) {
    add("nodes");
  } else {
    add("whole_domains");
    add("nodes_outside_those");
  }
  auto ranks = silent["ranks_on_other_nodes"].get<std::vector<uint32_t>>();
  const bool cut_short = std::max(names.size(), ranks.size()) > kSilentListed;
  names.resize(std::min(names.size(), kSilentListed));
  ranks.resize(std::min(ranks.size(), kSilentListed));
  std::string text = fmt::format("{}", fmt::join(names, " "));
  if (!ranks.empty()) {
    text += fmt::format("{}ranks {}", text.empty() ? "" : "; ", fmt::join(ranks, ","));
  }
  if (text.empty()) return "none";
  return cut_short ? text + "; --json lists the rest" : text;
}

std::string repair(const HealthReport& health) {
  const uint64_t missing = count(health, "ranges", "missing_copies");
  const uint64_t under_way = count(health, "repair", "copies_under_way");
  if (missing == 0 && under_way == 0) {
    const uint64_t blocks = health.contains("blocks") ? count(health, "blocks", "unsafe") +
                                                            count(health, "blocks", "thin")
                                                      : 0;
    if (blocks > 0) {
      return fmt::format("{} blocks to rewrite, {}/s", blocks,
                         in_bytes(count(health, "repair", "bytes_per_second")));
    }
    return health["ranges"]["in_one_domain"] == 0 ? "nothing to do"
                                                  : "waiting for more ranks in another domain";
  }
  return fmt::format("{} copies missing, {} being made, {}/s{}", missing, under_way,
                     in_bytes(count(health, "repair", "bytes_per_second")),
                     under_way == 0 ? "; waiting for ranks to return, or for room" : "");
}

std::string refusals(const HealthReport& health) {
  const uint64_t ranks = count(health, "memory", "full_ranks");
  const double rate = health["memory"]["full_writes_per_second"];
  if (ranks == 0 && rate == 0) return "";
  if (ranks == 0 && !health["limits"].empty()) {
    return fmt::format(
        "\nFULL: {:.0f} writes/s are refused, though no rank is full. See the limits of prefixes.",
        rate);
  }
  const std::string nodes = some_names(health["trouble"]["full_nodes"]);
  return fmt::format(
      "\nFULL: {} ranks are at their limit, and {:.0f} writes/s are refused{}. See `holdfast du` "
      "and `holdfast erase`.",
      ranks, rate, nodes.empty() ? "" : "; the ranks are on " + nodes);
}

std::string slow_nodes_and_hot_keys(const HealthReport& trouble) {
  std::string text;
  if (!trouble["slow_nodes"].empty()) {
    text = fmt::format("\nSLOW: {}. See `holdfast status --nodes`.",
                       some_names(trouble["slow_nodes"]));
  }
  for (const HealthReport& key : trouble["hot_keys"]) {
    text += fmt::format("\nHOT: {} has about {:.0f}% of all calls.", shown(key_in(key)),
                        100 * key["share"].get<double>());
  }
  return text;
}

std::string trouble_with_saves(const HealthReport& health) {
  const HealthReport& snapshots = health["snapshots"];
  if (snapshots["failing"] == true) {
    return "\nSNAPSHOTS FAILING: " + shown(snapshots["error"].get<std::string>());
  }
  if (snapshots["overdue"] == false) return "";
  return fmt::format("\nSNAPSHOT OVERDUE: none has been saved for {} s. See `holdfast events`.",
                     count(health, "snapshots", "unsaved_seconds"));
}

std::string last_snapshot(const HealthReport& health) {
  const uint64_t seconds = count(health, "snapshots", "unsaved_seconds");
  const double every = health["snapshots"]["every_seconds"];
  return (health["snapshots"]["saved"] == true ? fmt::format("saved {} s ago", seconds)
                                               : fmt::format("none in the job's {} s", seconds)) +
         (every > 0 ? fmt::format("; one is due every {:g} s", every) : "");
}

std::string slow_calls(const HealthReport& slow) {
  const auto names = [](const HealthReport& nodes) { return some_names(nodes, nodes.size()); };
  const HealthReport& oldest = slow["oldest"];
  const std::string silent = names(oldest["nodes_not_answering"]);
  return fmt::format(
      "{} calls await an answer and {} their turn; the oldest, of {:.1f} s, is for range {} on "
      "{}{}",
      slow["awaiting_answer"].get<uint64_t>(), slow["awaiting_turn"].get<uint64_t>(),
      oldest["seconds"].get<double>(), oldest["range"].get<uint32_t>(), names(oldest["nodes"]),
      silent.empty() ? "" : "; no answer from " + silent);
}

std::string findings(const HealthReport& health) {
  return headline(health) + refusals(health) + trouble_with_saves(health) +
         slow_nodes_and_hot_keys(health["trouble"]) + "\n\n";
}

std::string labelled(const char* label, const std::string& figures) {
  return fmt::format("{:<10}{}\n", label, figures);
}

std::string load_lines(const HealthReport& health) {
  const auto of = [&](const char* name) { return count(health, "calls", name); };
  std::string text =
      labelled("calls", fmt::format("{} reads/s, {} writes/s, {} errors/s; {}/s read, {}/s written",
                                    of("reads_per_second"), of("writes_per_second"),
                                    of("errors_per_second"), in_bytes(of("read_bytes_per_second")),
                                    in_bytes(of("written_bytes_per_second"))));
  if (of("p50_microseconds") > 0) {
    text += labelled("latency", fmt::format("half under {} us, 99% under {} us",
                                            of("p50_microseconds"), of("p99_microseconds")));
  }
  if (health["slow_calls"]["oldest"].is_null()) return text;
  return text + labelled("held up", slow_calls(health["slow_calls"]));
}

}  // namespace

std::string health_summary(const HealthReport& health) {
  return findings(health) + load_lines(health);
}

std::string health_text(const HealthReport& health) {
  const auto of = [&](const char* section, const char* name) {
    return count(health, section, name);
  };
  std::string text = findings(health);
  const auto line = [&](const char* label, const std::string& figures) {
    text += labelled(label, figures);
  };
  line("job",
       fmt::format("{} ranks on {} nodes in {} domains, {} copies, view {}{}", of("job", "ranks"),
                   of("job", "nodes"), of("job", "domains"), of("job", "copies"), of("job", "view"),
                   health["job"]["closing"] == true ? ", closing" : ""));
  line("ranks", fmt::format("{} answering, {} not answering, {} down",
                            of("ranks", "up") - of("ranks", "not_answering"),
                            of("ranks", "not_answering"), of("ranks", "down")));
  text += down_list(health["ranks"]["down_by_domain"]);
  if (health.contains("thin_ranks")) {
    line("thin", fmt::format("{} up, {} down; the other lines count only the storers",
                             of("thin_ranks", "up"), health["thin_ranks"]["down"].size()));
  }
  line("silent", silent_list(health["silent"]));
  line("council", fmt::format("{} of {} answering", of("council", "up"), of("council", "seats")));
  line("ranges", fmt::format("{} short of copies, {} unavailable, {} lost; the weakest has {} up",
                             of("ranges", "short_of_copies"), of("ranges", "unavailable"),
                             of("ranges", "lost"), of("ranges", "fewest_copies")));
  if (health.contains("blocks")) {
    line("blocks",
         fmt::format("{} coded, {} in {} of fragments; {} unsafe, {} unavailable, {} lost",
                     of("blocks", "coded"), in_bytes(of("blocks", "coded_bytes")),
                     in_bytes(of("blocks", "fragment_bytes")), of("blocks", "unsafe"),
                     of("blocks", "unavailable"), of("blocks", "lost")));
  }
  if (const uint64_t benched = of("repair", "copies_benched"); benched > 0) {
    line("benched", fmt::format("{} copies lag behind, as their holders are late", benched));
  }
  line("repair", repair(health));
  line("survives", survival(health));
  line("odds", odds(health));
  line("data", fmt::format("{} keys, {}", of("data", "keys"), in_bytes(of("data", "bytes"))));
  line("memory",
       fmt::format("{} of {}; the fullest rank uses {:.0f}% of its budget",
                   in_bytes(of("memory", "used_bytes")), in_bytes(of("memory", "budget_bytes")),
                   100 * health["memory"]["fullest_rank_ratio"].get<double>()));
  for (const HealthReport& limit : health["limits"]) {
    line("limit", fmt::format("{} takes {} of {}; its fullest range uses {:.0f}% of its share",
                              shown(key_in(limit)), in_bytes(limit["used_bytes"].get<uint64_t>()),
                              in_bytes(limit["allowed_bytes"].get<uint64_t>()),
                              100 * limit["fullest_range_ratio"].get<double>()));
  }
  if (!health["snapshots"]["directory"].get<std::string>().empty()) {
    line("snapshot", last_snapshot(health));
  }
  return text + load_lines(health);
}

}  // namespace holdfast::tools
