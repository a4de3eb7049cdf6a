// The tables of `status --nodes` and `top`.
#include "command/status/health_text.h"
#include "command/status/report_words.h"

namespace holdfast::tools {
namespace {

std::string node_condition(const HealthReport& node) {
  std::string text = node["state"];
  if (node["slow"] == true) text += ", SLOW";
  if (node["full"] == true) text += ", FULL";
  return text;
}

}  // namespace

std::string node_table(const HealthReport& nodes, size_t most) {
  const size_t listed = std::min(most, nodes.size());
  size_t width = std::string_view("node").size();
  for (size_t place = 0; place < listed; ++place) {
    width = std::max(width, shown(nodes[place]["node"].get<std::string>()).size());
  }
  std::string text;
  const auto row = [&](std::string_view name, const auto&... cells) {
    text += fmt::format("{:<{}} {:>7} {:>9} {:>9} {:>9} {:>9} {:>8} {:>10} {:>7}  {}\n", name,
                        width, cells...);
  };
  row("node", "ranks", "delay ms", "served/s", "calls/s", "errors/s", "p99 ms", "memory", "fullest",
      "state");
  for (size_t place = 0; place < listed; ++place) {
    const HealthReport& node = nodes[place];
    const auto of = [&](const char* name) { return node[name].get<double>(); };
    const auto whole = [](double figure) { return std::llround(figure); };
    const std::string name = shown(node["node"].get<std::string>());
    const std::string ranks = fmt::format("{}/{}", of("ranks_answering"), of("ranks"));
    if (node["ranks_answering"] == 0) {
      row(name, ranks, "-", "-", "-", "-", "-", "-", "-", node_condition(node));
      continue;
    }
    row(name, ranks,
        node["delay_seconds"].is_null() ? "-" : fmt::format("{:.1f}", 1e3 * of("delay_seconds")),
        whole(of("served_per_second")), whole(of("reads_per_second") + of("writes_per_second")),
        whole(of("errors_per_second")),
        node["p99_microseconds"] == 0 ? "-" : fmt::format("{:.1f}", of("p99_microseconds") / 1e3),
        in_bytes(node["used_bytes"]), fmt::format("{:.0f}%", 100 * of("fullest_rank_ratio")),
        node_condition(node));
  }
  if (listed < nodes.size()) text += fmt::format("and {} more nodes\n", nodes.size() - listed);
  return text;
}

std::string key_table(const HealthReport& keys) {
  if (keys.empty()) return "No key stands out.\n";
  std::string text = "  calls/s share    bytes/s      key\n";
  for (const HealthReport& key : keys) {
    text += fmt::format("{:9.0f} {:4.0f}% {:>10}  {:3} {}\n", key["calls_per_second"].get<double>(),
                        100 * key["share"].get<double>(), in_bytes(key["bytes_per_second"]),
                        key["hot"] == true ? "HOT" : "", shown(key_in(key)));
  }
  return text;
}

}  // namespace holdfast::tools
