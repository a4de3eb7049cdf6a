#pragma once

#include <fmt/format.h>

#include <map>

#include "tests/sim/script.h"

namespace holdfast::sim {

// All ranks of a job put blocks at once, or get those that another has put, and repeat each call
// that fails.
class BlockBurst : Observer {
 public:
  struct Plan {
    uint32_t blocks = 1;  // Of each rank.
    uint32_t block_bytes = 8 << 20;
    uint32_t batch = 1;  // So many calls start together, and are repeated once all have ended.
    Duration retry_for{};
  };
  struct Figures {
    size_t left = 0;
    size_t failed_calls = 0;
    double seconds = 0;
    double busiest_link_bytes = 0;  // If each block crosses each link of its way once.
    double bytes_ratio = 0;         // The pieces that were sent, over those that were needed.
  };

  BlockBurst(Script& job, Plan plan) : job_(job), plan_(plan) { job.cluster.watch(*this); }

  Figures run(Op op, Span limit) {
    op_ = op;
    figures_ = {.left = size_t{ranks()} * plan_.blocks};
    sent_bytes_ = needed_bytes_ = 0;
    link_bytes_.clear();
    const Instant began = job_.cluster.now();
    for (Rank rank; rank.value < ranks(); rank = rank.next()) start_batch(rank, 0);
    while (figures_.left > 0 && job_.cluster.now() < began + limit) job_.pass(10ms);
    figures_.seconds = std::chrono::duration<double>(job_.cluster.now() - began).count();
    figures_.bytes_ratio = sent_bytes_ / needed_bytes_;
    for (const auto& [link, bytes] : link_bytes_) {
      figures_.busiest_link_bytes = std::max(figures_.busiest_link_bytes, bytes);
    }
    return figures_;
  }

 private:
  struct Batch {
    Rank rank;
    uint32_t next_block = 0;
    size_t open_calls = 0;
    std::vector<std::string> keys;  // For the next try.
  };

  [[nodiscard]] uint32_t ranks() const { return job_.cluster.layout().size(); }

  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    const auto* piece = std::get_if<Piece>(std::get_if<TransferMessage>(&envelope.message));
    if (piece != nullptr) sent_bytes_ += static_cast<double>(piece->bytes.size());
  }

  void start_batch(Rank rank, uint32_t first) {
    const auto batch = std::make_shared<Batch>(Batch{rank, first + plan_.batch});
    const uint32_t owner = (rank.value + (op_ == Op::kGet ? ranks() / 2 : 0)) % ranks();
    for (uint32_t block = first; block < std::min(batch->next_block, plan_.blocks); ++block) {
      note_way(rank, batch->keys.emplace_back(fmt::format("burst/{}/{}", owner, block)));
    }
    try_once(batch);
  }

  void note_way(Rank origin, const std::string& key) {
    const Layout& layout = job_.cluster.layout();
    Ranks way{origin};
    for (const Member holder : job_.view().range(layout.range_of(key)).holders) {
      if (holder.rank != origin || way.size() == 1) way.push_back(holder.rank);
    }
    if (op_ == Op::kGet) way = {way[1], origin};
    for (size_t step = 1; step < way.size(); ++step) {
      if (way[step - 1] != way[step]) needed_bytes_ += plan_.block_bytes;
      const NodeId from = layout.node_of(way[step - 1]);
      const NodeId to = layout.node_of(way[step]);
      if (from == to) continue;
      link_bytes_[{from, false}] += plan_.block_bytes;
      link_bytes_[{to, true}] += plan_.block_bytes;
    }
  }

  void try_once(const std::shared_ptr<Batch>& batch) {
    batch->open_calls = batch->keys.size();
    for (const std::string& key : std::exchange(batch->keys, {})) {
      Call call{.op = op_, .key = key, .retry_for = plan_.retry_for};
      if (op_ == Op::kPut) {
        call.value = Value::hollow(key, plan_.block_bytes);
        call.value.set_digest(call.value.checksum());
      }
      job_.cluster.process(batch->rank).call(std::move(call), [=, this](const auto& outcome) {
        on_outcome(batch, key, outcome.value_or(Outcome{Status::kUnknown}));
      });
    }
  }

  void on_outcome(const std::shared_ptr<Batch>& batch, const std::string& key,
                  const Outcome& outcome) {
    if (outcome.status == Status::kOk && (op_ == Op::kPut || outcome.value.bytes() == key)) {
      --figures_.left;
    } else {
      ++figures_.failed_calls;
      batch->keys.push_back(key);
    }
    if (--batch->open_calls > 0) return;
    job_.cluster.agenda().after(batch->keys.empty() ? 1ms : 10ms, [=, this] {
      batch->keys.empty() ? start_batch(batch->rank, batch->next_block) : try_once(batch);
    });
  }

  Script& job_;
  Plan plan_;
  Op op_ = Op::kPut;
  Figures figures_;
  double sent_bytes_ = 0;
  double needed_bytes_ = 0;
  std::map<std::pair<NodeId, bool>, double> link_bytes_;  // Out of a node, and into it.
};

}  // namespace holdfast::sim
