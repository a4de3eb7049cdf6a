#include <fmt/format.h>

#include <thread>

#include "api/boundary.h"
#include "cli/command.h"
#include "holdfast/store.h"
#include "peer/peer.h"
#include "tools/launcher/job_notes.h"
#include "tools/system/interrupts.h"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// How long a signalled rank waits for the others to be signalled too, before it hands its copies
// over instead of closing.
constexpr auto kTimeToAgree = 3s;
constexpr Seconds kTimeToClose = 600s;  // With the last snapshot.
constexpr auto kPollPerRank = 1ms;      // So all ranks look for the note 1,000 times a second.

struct Arguments {
  std::string dir;
  bool stop = false;
};

int stop_servers(const std::string& dir) {
  if (tools::JobNotes(dir).ask_servers_to_stop()) return 0;
  throw std::invalid_argument(fmt::format("no job has started in {:?}", dir));
}

core::LocalRank& rank_of(Store& store) {
  return dynamic_cast<core::LocalRank&>(store.raw()->session->endpoint());
}

// One may hold its close back, to save the last snapshot.
bool others_are_closing(Store& store) {
  size_t open = 0;
  size_t closing = 0;
  rank_of(store).inspect([&](const core::Peer& peer) {
    for (core::Rank rank; rank.value < peer.view().layout().size(); rank = rank.next()) {
      const core::RankState& state = peer.view().state(rank);
      if (rank != rank_of(store).self().rank && !state.is_down())
        ++(state.finished ? closing : open);
    }
  });
  return open == 0 || (open == 1 && closing > 0);
}

// Nothing while the rank is in the job.
std::optional<int> exit_code_if_out(Store& store) {
  std::optional<int> code;
  core::LocalRank& rank = rank_of(store);
  rank.inspect([&](const core::Peer& peer) {
    const core::View& view = peer.view();
    const core::Member self = rank.self();
    const bool has_left = view.is_current(self) && view.is_leaving(self.rank) && view.is_dead(self);
    if (has_left || view.closing()) {
      code = 0;
    } else if (peer.replaced()) {
      code = 1;
    }
  });
  return code;
}

int serve(const Arguments& arguments) {
  if (arguments.dir.empty()) throw std::invalid_argument("name the job with --dir or HOLDFAST_DIR");
  if (arguments.stop) return stop_servers(arguments.dir);

  tools::Interrupts interrupts;
  const Options options{.dir = arguments.dir};
  holdfast_options raw = options.raw();
  std::function<bool()> gives_up = [&] { return interrupts.take() != 0; };
  raw.context = &gives_up;
  raw.interrupted = [](void* ask) { return (*static_cast<decltype(gives_up)*>(ask))() ? 1 : 0; };
  holdfast_store* opened = nullptr;
  Result(holdfast_open(&raw, &opened)).check();
  Store store(opened);

  const std::filesystem::path note = tools::JobNotes(arguments.dir).stop_note();
  for (Clock::time_point next_look; interrupts.take() == 0; std::this_thread::sleep_for(100ms)) {
    if (const std::optional<int> code = exit_code_if_out(store)) {
      if (code != 0) fmt::print(stderr, "holdfast: the job has replaced rank {}\n", store.rank());
      store.leave();
      return *code;
    }
    if (Clock::now() < next_look) continue;
    next_look = Clock::now() + store.size() * kPollPerRank;
    // Opening the directory gets past an NFS client's memory of a name that was missing.
    std::error_code ignored;
    const std::filesystem::directory_iterator afresh(arguments.dir, ignored);
    if (exists(note, ignored)) {
      store.close().check();
      return 0;
    }
  }
  gives_up = [&, deadline = Clock::now() + kTimeToAgree] {
    return interrupts.take() != 0 || (Clock::now() > deadline && !others_are_closing(store));
  };
  const Result closed = store.close(kTimeToClose);
  if (closed.status() != Status::kInterrupted) closed.check();
  gives_up = [&] { return interrupts.take() != 0; };
  store.leave();
  return 0;
}

void declare(CLI::App& app, Arguments& given) {
  app.add_option("--dir", given.dir, "The job's directory")->envname("HOLDFAST_DIR");
  app.add_flag("--stop", given.stop, "Tell all such ranks of the running job to close, and return");
  app.footer(
      "Rank and size come from the launcher, as for any rank. On SIGTERM or SIGINT it closes if\n"
      "all ranks do, and otherwise hands its copies over and leaves.");
}

const Command kServe("serve", "Be a rank that only stores, for programs that attach", declare,
                     serve);

}  // namespace
}  // namespace holdfast::cli
