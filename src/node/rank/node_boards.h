#pragma once

#include <absl/container/flat_hash_map.h>

#include <sys/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "node/runtime/connection.h"
#include "node/runtime/exposed_socket.h"
#include "node/runtime/shared_memory.h"
#include "protocol/membership/view/view.h"
#include "protocol/storage/board.h"

namespace holdfast::core {

// This rank's Board, and those of the other ranks that the view puts on its node. Each rank hands
// its own out through a local socket, to those that prove the secret. Any step of that may fail, as
// between containers. A board is then missing, and gets go to their primaries.
class NodeBoards : Watcher {
 public:
  NodeBoards(Reactor& reactor, const Identity& identity, const View& view, uint64_t memory_budget);
  NodeBoards(const NodeBoards&) = delete;
  NodeBoards& operator=(const NodeBoards&) = delete;
  ~NodeBoards() override;

  // The own board confirms nothing before the first of these or after the second. One thread calls
  // both, and lives in between.
  void open();
  void close();

  // Fetches the boards that are missing, and drops those of replaced members.
  void review(const View& view);

  [[nodiscard]] Board* own() { return own_ ? &own_->board : nullptr; }
  [[nodiscard]] const Board* of(Member mate) const;
  [[nodiscard]] pid_t process_of(Member mate) const;  // 0 if its board is missing or dead.
  // The processes of the job's ranks on this machine, which may hold several nodes. Empty if that
  // of a rank that is up cannot be told.
  std::vector<pid_t> processes_on_machine(const View& view);

 private:
  struct Mapped {
    std::unique_ptr<SharedMemory> memory;
    pid_t process = 0;
    Board board{memory->bytes()};
  };
  struct Fetch {
    Member mate;
    ExposedSocket socket;
  };

  void on_events(uint32_t events) override;
  size_t on_work() override { return 0; }
  [[nodiscard]] Signature token(std::string_view purpose, Member owner) const;
  [[nodiscard]] std::string name_of(Member member) const;
  void accept_askers();
  bool hand_out(const Descriptor& asker);
  bool finish(const Fetch& fetch);
  void begin_fetches();

  Reactor& reactor_;
  const Identity& identity_;
  std::optional<Mapped> own_;
  std::optional<LifeMark> life_;
  ExposedSocket listener_;
  absl::flat_hash_map<Member, Mapped> boards_;
  absl::flat_hash_map<Member, pid_t> on_machine_;  // As last listed.
  std::vector<Member> mates_;
  size_t next_mate_ = 0;  // The earlier ones have been tried.
  std::vector<Fetch> fetches_;
  std::vector<ExposedSocket> askers_;  // That have yet to send their token. Oldest first.
  Time accepts_at_;
  Timer rest_{reactor_, [this] { on_events(0); }};
};

}  // namespace holdfast::core
