// events and du.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/user_name.h"
#include "command/cli/attach_command.h"
#include "command/cli/guest.h"
#include "command/system/shown.h"
#include "node/directory/event_log.h"
#include "node/guest/attach.h"
#include "protocol/membership/view/crew_image.h"
#include "snapshot/retrier.h"
#include "snapshot/saved_store.h"
#include "wire/usage.h"

namespace holdfast::cli::report_commands {
namespace {

struct Arguments {
  GuestOptions guest;
  KeyArgument prefix;
  uint32_t rows = 50;
};

int events(const Arguments& arguments) {
  if (!std::filesystem::is_directory(arguments.guest.dir)) {
    throw std::invalid_argument(fmt::format("{:?} is not a directory", arguments.guest.dir));
  }
  const std::vector<core::Event> all = core::events_in(arguments.guest.dir);
  for (const core::Event& event :
       std::span(all).last(std::min<size_t>(all.size(), arguments.rows))) {
    if (!arguments.guest.json) {
      fmt::print("{}\n", event.line());
      continue;
    }
    constexpr std::string_view kRank = "rank ";
    const Json rank = event.writer.starts_with(kRank)
                          ? Json::parse(event.writer.substr(kRank.size()), nullptr, false)
                          : Json();
    print_json({{"time", event.time},
                {"rank", rank.is_number() ? rank : Json()},
                {"node", event.node},
                {"text", event.text}});
  }
  return 0;
}

// The library's own keys count under the name of their array, checkpoints, ledger or log.
void add_by_user_name(const core::UsagePage& page, std::map<std::string, core::Usage>& groups) {
  for (const core::Usage& part : page.groups) {
    groups[std::string(core::user_name_of(part.prefix))].add(part);
  }
}

// Asks all ranges for their next page, until each has given its last.
std::vector<core::Usage> measure(core::Endpoint& job, const std::string& prefix) {
  constexpr size_t kRangesAtOnce = 256;
  std::vector<core::Call> open;
  const size_t ranges = ask_for<core::CrewNews>(job, {.op = core::Op::kCrew}).crew.size;
  for (uint32_t range = 0; range < ranges; ++range) {
    open.push_back({.op = core::Op::kUsage, .key = prefix, .target = range});
  }
  std::map<std::string, core::Usage> groups;
  for (core::Retrier retrier(std::chrono::seconds(30)); !open.empty();) {
    const auto first = open.end() - static_cast<ptrdiff_t>(std::min(open.size(), kRangesAtOnce));
    std::vector<core::Call> asked(first, open.end());
    open.erase(first, open.end());
    std::vector<core::Call> calls = asked;
    std::vector<core::Outcome> outcomes(calls.size());
    job.run(calls, outcomes);
    for (size_t index = 0; index < asked.size(); ++index) {
      core::Call& call = asked[index];
      const auto page = core::decode_value<core::UsagePage>(outcomes[index].value);
      if (page) {
        retrier.renew();
        add_by_user_name(*page, groups);
        if (page->last) continue;
        call.argument = page->next;
        call.value = core::Value::copy_of(page->next_key);
      } else if (outcomes[index].status == core::Status::kClosed || retrier.exhausted()) {
        throw std::runtime_error(
            fmt::format("range {} does not answer; `holdfast status` says why", call.target));
      }
      open.push_back(std::move(call));
    }
  }
  std::vector<core::Usage> sorted;
  sorted.reserve(groups.size());
  for (auto& [name, usage] : groups) sorted.push_back({name, usage.keys, usage.bytes});
  std::ranges::stable_sort(sorted, std::greater{}, &core::Usage::bytes);
  return sorted;
}

int du(const Arguments& arguments) {
  const std::string prefix = arguments.prefix.bytes();
  if (prefix.size() > core::kMaxKeyBytes) {
    throw std::invalid_argument(fmt::format("a prefix has at most {} bytes", core::kMaxKeyBytes));
  }
  const GuestOptions& source = arguments.guest;
  const auto job = source.snapshot.empty() ? attach_command(source.dir)
                                           : core::open_saved_store(source.snapshot);
  const std::vector<core::Usage> groups = measure(*job, prefix);
  core::Usage total;
  for (const core::Usage& group : groups) total.add(group);
  if (arguments.guest.json) {
    Json rows = Json::array();
    for (const core::Usage& group : groups) {
      Json& row = rows.emplace_back(Json{{"keys", group.keys}, {"bytes", group.bytes}});
      set_bytes(row, "prefix", group.prefix);
    }
    print_json({{"keys", total.keys}, {"bytes", total.bytes}, {"prefixes", rows}});
    return 0;
  }
  const auto row = [](const auto& keys, const auto& bytes, std::string_view name) {
    fmt::print("{:>12} {:>16}  {}\n", keys, bytes, name);
  };
  row("keys", "bytes", "prefix");
  core::Usage rest;
  for (size_t index = 0; index < groups.size(); ++index) {
    const core::Usage& group = groups[index];
    if (index >= arguments.rows) {
      rest.add(group);
    } else {
      row(group.keys, group.bytes,
          group.prefix == prefix ? "(keys with no further /)" : tools::shown(group.prefix));
    }
  }
  if (rest.keys > 0) {
    row(rest.keys, rest.bytes, fmt::format("({} more prefixes)", groups.size() - arguments.rows));
  }
  row(total.keys, total.bytes, "(total)");
  return 0;
}

void declare_events(CLI::App& app, Arguments& given) {
  app.add_option("--last", given.rows, "How many to show")->capture_default_str();
  given.guest.declare(app);
}

void declare_du(CLI::App& app, Arguments& given) {
  given.prefix.declare(app, "prefix", "By default, all keys");
  app.add_option("--top", given.rows, "How many prefixes the table shows")->capture_default_str();
  given.guest.declare_with_snapshot(app);
}

const Command kEvents("events", "List a job's recent events", declare_events, events);
const Command kDu("du", "Count keys and bytes by prefix", declare_du, du);

}  // namespace
}  // namespace holdfast::cli::report_commands
