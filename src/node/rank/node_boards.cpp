#include "node/rank/node_boards.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "node/runtime/local_socket.h"
#include "protocol/kademlia/walk_routes.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Every rank maps all the boards of its node, and tools that add up resident sizes count them anew.
constexpr uint64_t kMostBoardBytesOnNode = uint64_t{16} << 20;
constexpr uint64_t kBudgetPerBoardByte = 256;
// Linux limits the descriptors that all of a user's processes have in transit to `ulimit -n`.
constexpr size_t kFetchesAtOnce = 2;
// Any user can connect, so connections get a fixed share of the rank's time and descriptors.
constexpr size_t kAskersAtOnce = 8;
constexpr Duration kRestAfterAskers = 10ms;

}  // namespace

NodeBoards::NodeBoards(Reactor& reactor, const Identity& identity, const View& view,
                       uint64_t memory_budget)
    : reactor_(reactor), identity_(identity) {
  const size_t ranks = view.layout().ranks_of(view.layout().node_of(identity.self.rank)).size();
  if (!has_walks(view.layout())) return;
  const uint64_t bytes = std::min(memory_budget / kBudgetPerBoardByte,
                                  kMostBoardBytesOnNode / std::max<size_t>(ranks, 4));
  auto memory = SharedMemory::create(std::max<uint64_t>(bytes, Board::kLeastBytes));
  if (!memory) return;
  listener_ = listen_locally(name_of(identity.self));
  if (listener_ && reactor_.watch(listener_, *this)) own_.emplace(Mapped{std::move(memory)});
}

NodeBoards::~NodeBoards() { close(); }

void NodeBoards::open() {
  if (own_) life_.emplace(own_->board.life());
}

void NodeBoards::close() {
  life_.reset();
  if (listener_) reactor_.forget(std::exchange(listener_, {}));
  for (const Fetch& fetch : std::exchange(fetches_, {})) reactor_.forget(fetch.socket);
  for (const Descriptor& asker : std::exchange(askers_, {})) reactor_.forget(asker);
  rest_.cancel();
}

// Only those who know the job's secret can tell a board's name before it is taken. So a stranger
// can be sent the token that asks for a board only once that is gone, and never the one that gives
// it.
Signature NodeBoards::token(std::string_view purpose, Member owner) const {
  return secret_from(std::string(purpose) + encode(std::pair(identity_.secret, owner)));
}

std::string NodeBoards::name_of(Member member) const {
  const Signature digest = token("board", member);
  return fmt::format("holdfast-board-{:02x}", fmt::join(std::span(digest).first(16), ""));
}

const Board* NodeBoards::of(Member mate) const {
  const auto found = boards_.find(mate);
  return found != boards_.end() ? &found->second.board : nullptr;
}

pid_t NodeBoards::process_of(Member mate) const {
  const auto found = boards_.find(mate);
  return found != boards_.end() && found->second.board.is_alive() ? found->second.process : 0;
}

std::vector<pid_t> NodeBoards::processes_on_machine(const View& view) {
  const Layout& layout = view.layout();
  const Rank self = identity_.self.rank;
  auto known = std::exchange(on_machine_, {});
  known[identity_.self] = getpid();
  std::vector<pid_t> processes;
  bool is_whole = true;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const bool is_here = layout.node_of(rank) == layout.node_of(self) ||
                         view.state(rank).address.ip == view.state(self).address.ip;
    if (!is_here) continue;
    const Member member = view.member(rank);
    pid_t process = std::max(known[member], process_of(member));
    if (process == 0) process = process_at(connect_locally(name_of(member)));
    on_machine_[member] = process;
    if (process != 0) processes.push_back(process);
    is_whole = is_whole && (process != 0 || !view.is_up(rank));
  }
  return is_whole ? processes : std::vector<pid_t>{};
}

void NodeBoards::review(const View& view) {
  if (!own_) return;
  absl::erase_if(boards_, [&](const auto& each) { return !view.is_current(each.first); });
  // A mate that is paused must not hold up the fetches from the others.
  std::erase_if(fetches_, [&](const Fetch& fetch) {
    if (!view.is_up(fetch.mate)) reactor_.forget(fetch.socket);
    return !view.is_up(fetch.mate);
  });
  const Rank self = identity_.self.rank;
  mates_.clear();
  for (const Rank rank : view.layout().ranks_of(view.layout().node_of(self))) {
    if (rank != self && view.is_up(rank)) mates_.push_back(view.member(rank));
  }
  next_mate_ = 0;
  begin_fetches();
}

void NodeBoards::begin_fetches() {
  while (next_mate_ < mates_.size() && fetches_.size() < kFetchesAtOnce) {
    const Member mate = mates_[next_mate_++];
    if (boards_.contains(mate) || std::ranges::count(fetches_, mate, &Fetch::mate) > 0) continue;
    ExposedSocket socket = connect_locally(name_of(mate));
    if (!socket || !reactor_.watch(socket, *this)) continue;
    send_locally(socket, token("ask", mate));
    fetches_.push_back({mate, std::move(socket)});
  }
}

void NodeBoards::accept_askers() {
  if (reactor_.now() < accepts_at_) return rest_.set(accepts_at_);
  for (size_t count = 0; count < kAskersAtOnce; ++count) {
    ExposedSocket asker = listener_.accept();
    if (!asker) return;
    accepts_at_ = reactor_.now() + kRestAfterAskers;
    if (!reactor_.watch(asker, *this) || hand_out(asker)) continue;
    if (askers_.size() == kAskersAtOnce) {
      reactor_.forget(askers_.front());
      askers_.erase(askers_.begin());
    }
    askers_.push_back(std::move(asker));
  }
  rest_.set(accepts_at_);
}

// Returns whether the asker is done with.
bool NodeBoards::hand_out(const Descriptor& asker) {
  const std::optional<LocalMessage> request = receive_locally(asker, token("ask", identity_.self));
  if (!request) return false;
  reactor_.forget(asker);
  if (request->has_token) {
    send_locally(asker, token("give", identity_.self), own_->memory->file());
    next_mate_ = 0;  // A mate that asks may have only just started.
  }
  return true;
}

// Returns whether the fetch is over.
bool NodeBoards::finish(const Fetch& fetch) {
  const std::optional<LocalMessage> answer =
      receive_locally(fetch.socket, token("give", fetch.mate));
  if (!answer) return false;
  reactor_.forget(fetch.socket);
  if (!answer->has_token) return true;
  auto memory = SharedMemory::map_to_read(answer->passed);
  if (memory && memory->bytes().size() >= Board::kLeastBytes) {
    boards_.emplace(fetch.mate, Mapped{std::move(memory), process_at(fetch.socket)});
  }
  return true;
}

void NodeBoards::on_events(uint32_t /*events*/) {
  std::erase_if(askers_, [&](const Descriptor& asker) { return hand_out(asker); });
  accept_askers();
  std::erase_if(fetches_, [&](const Fetch& fetch) { return finish(fetch); });
  begin_fetches();
}

}  // namespace holdfast::core
