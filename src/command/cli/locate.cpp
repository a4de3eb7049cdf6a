#include <fmt/format.h>
#include <fmt/ranges.h>

#include "command/cli/attach_command.h"
#include "command/cli/command.h"
#include "command/cli/guest.h"
#include "command/system/shown.h"
#include "node/guest/attach.h"

namespace holdfast::cli::locate_command {
namespace {

using tools::shown;

struct Arguments {
  GuestOptions guest;
  KeyArgument key;
  std::optional<uint32_t> from;
};

std::vector<uint32_t> numbers_of(const core::View& view, const std::vector<core::Rank>& ranks) {
  std::vector<uint32_t> numbers;
  for (const core::Rank rank : ranks) numbers.push_back(view.number_of(rank));
  return numbers;
}

Json describe_fragments(const core::View& view, const core::Head& head) {
  const core::Layout& layout = view.layout();
  Json keepers = Json::array();
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    const core::Member keeper = head.rows[row].keeper;
    keepers.push_back({{"rank", view.number_of(keeper.rank)},
                       {"node", layout.name_of(layout.node_of(keeper.rank))},
                       {"domain", layout.name_of(layout.domain_of(keeper.rank))},
                       {"state", view.is_gone(keeper)  ? "gone"
                                 : !view.is_up(keeper) ? "down"
                                 : head.sure.has(row)  ? "up"
                                                       : "unconfirmed"}});
  }
  const auto is_up = [](const Json& keeper) { return keeper["state"] == "up"; };
  return {{"needed", head.data_rows},
          {"up", std::count_if(keepers.begin(), keepers.end(), is_up)},
          {"keepers", keepers}};
}

// The view names the holders even if none of them answers, which is when an operator needs them.
Json describe(core::Endpoint& job, const std::string& key) {
  const core::ViewPtr view = fetch_view(job);
  const core::Layout& layout = view->layout();
  const core::RangeId range = layout.range_of(key);
  const core::RangeState& state = view->range(range);
  std::vector<core::Call> calls{{.op = core::Op::kLocate, .key = key}};
  for (const core::Member holder : state.list()) {
    if (view->is_up(holder)) calls.push_back({.op = core::Op::kStats, .target = holder.rank.value});
  }
  std::vector<core::Outcome> outcomes(calls.size());
  job.run(calls, outcomes);

  const auto id_of = [&](auto what) { return fmt::format("{:016x}", layout.id_of(what).value); };
  Json holders = Json::array();
  bool available = !state.holders.empty();
  auto answer = outcomes.begin() + 1;
  for (const core::Member holder : state.list()) {
    const bool answers = view->is_up(holder) && answer++->status == core::Status::kOk;
    available = available && answers;
    holders.push_back({{"rank", view->number_of(holder.rank)},
                       {"id", id_of(holder.rank)},
                       {"node", layout.name_of(layout.node_of(holder.rank))},
                       {"domain", layout.name_of(layout.domain_of(holder.rank))},
                       {"state", !view->is_up(holder)                     ? "down"
                                 : !answers                               ? "silent"
                                 : !core::contains(state.holders, holder) ? "filling"
                                 : view->primary(range) == holder         ? "primary"
                                                                          : "up"}});
  }
  const auto found =
      core::decode_value<core::Location>(outcomes[0].value).value_or(core::Location{});
  std::vector<uint32_t> notaries;
  for (const core::Member notary : state.roster.notaries) {
    notaries.push_back(view->number_of(notary.rank));
  }
  Json place{{"range", range.value},
             {"id", id_of(range)},
             {"generation", state.generation.value},
             {"available", available},
             {"holders", holders},
             {"notaries", notaries},
             {"route", numbers_of(*view, found.route)},
             {"closest", numbers_of(*view, found.closest)}};
  if (found.head) place["fragments"] = describe_fragments(*view, *found.head);
  return place;
}

void print_text(std::string_view key, const Json& place) {
  const auto text = [](const Json& field) { return shown(field.get<std::string>()); };
  fmt::print("{} belongs to range {} (ID {}), generation {}\n\n", shown(key), place["range"].dump(),
             text(place["id"]), place["generation"].dump());
  constexpr std::string_view kRow = "{:>6}  {:<16}  {:<16}  {:<16}  {}\n";
  fmt::print(kRow, "holder", "ID", "node", "domain", "state");
  for (const Json& holder : place["holders"]) {
    fmt::print(kRow, holder["rank"].dump(), text(holder["id"]), text(holder["node"]),
               text(holder["domain"]), text(holder["state"]));
  }
  if (!place["notaries"].empty()) {
    fmt::print("\nRanks {} record which holders are benched.\n",
               fmt::join(place["notaries"].get<std::vector<uint32_t>>(), ", "));
  }
  if (place["available"] == false) {
    fmt::print("\nThe key is unavailable until these holders return or are replaced.\n");
  }
  if (place.contains("fragments")) {
    const Json& fragments = place["fragments"];
    fmt::print("\nIts value needs any {} of {} fragments, and {} are up.\n\n",
               fragments["needed"].dump(), fragments["keepers"].size(), fragments["up"].dump());
    fmt::print(kRow, "keeper", "fragment", "node", "domain", "state");
    for (size_t row = 0; const Json& keeper : fragments["keepers"]) {
      fmt::print(kRow, keeper["rank"].dump(), row++, text(keeper["node"]), text(keeper["domain"]),
                 text(keeper["state"]));
    }
  }
  if (place["route"].empty()) return;
  fmt::print("\nroute    {}\nclosest  {}\n",
             fmt::join(place["route"].get<std::vector<uint32_t>>(), " -> "),
             fmt::join(place["closest"].get<std::vector<uint32_t>>(), ", "));
}

int locate(const Arguments& arguments) {
  const std::string key = arguments.key.bytes();
  if (key.empty() || key.size() > core::kMaxKeyBytes) {
    throw std::invalid_argument(fmt::format("a key has 1 to {} bytes", core::kMaxKeyBytes));
  }
  std::optional<core::Rank> through;
  if (arguments.from) through = core::Rank{*arguments.from};
  const auto job = attach_command(arguments.guest.dir, through);
  Json place = describe(*job, key);
  set_bytes(place, "key", key);
  arguments.guest.json ? print_json(place) : print_text(key, place);
  return 0;
}

void declare(CLI::App& app, Arguments& arguments) {
  arguments.key.declare(app, "key", "The key, which need not exist");
  app.add_option("--from", arguments.from, "The rank that the route starts at");
  arguments.guest.declare(app);
}

const Command kLocate("locate", "Show a key's holders and its route", declare, locate);

}  // namespace
}  // namespace holdfast::cli::locate_command
