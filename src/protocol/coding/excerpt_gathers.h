#pragma once

#include <deque>
#include <map>
#include <memory>

#include "protocol/coding/keeper.h"
#include "wire/excerpt.h"

namespace holdfast::core {

// Puts an excerpt of a coded block together at its primary. The data rows are contiguous slices of
// the block, so each keeper cuts its own, and no other bytes move. It repeats and decodes nothing:
// after a setback the keeper is passed over for a while, and reads gather the whole block.
class ExcerptGathers {
 public:
  using Done = std::function<void(std::optional<Value> excerpt)>;
  struct Wanted {
    Excerpt excerpt;
    Value room;  // Uninitialized, and of the excerpt's size, which is not 0.
    Time expires = kNever;
    Done done;
  };

  ExcerptGathers(CodingParts& parts, const Keeper& keeper) : parts_(parts), keeper_(keeper) {}

  // Whether each row that the excerpt needs is among `confirmed`, with a keeper worth asking.
  [[nodiscard]] bool can_gather(const Head& head, RowSet confirmed, const Excerpt& excerpt) const;
  void begin(const Head& head, Wanted&& wanted);

  void on(Member from, const CutFragment& ask);
  void on(Member from, const FragmentExcerpt& answer);
  void on_link_lost(Member peer);
  Time tick();

 private:
  struct Joining : Wanted {
    size_t missing_bytes = 0;
    Time half_time;

    void end(bool is_whole);
  };
  struct Ask {
    std::shared_ptr<Joining> joining;
    CutFragment message;
    size_t place = 0;  // In the excerpt.
    size_t bytes = 0;
  };
  // The asks for one keeper on one lane, which it answers in order.
  struct Line {
    std::deque<Ask> asks;
    size_t sent = 0;  // The first so many.
    Time moved_at;
  };
  using LineId = std::pair<Member, bool>;  // The keeper, and whether the lane is for bulk.

  void add(Member keeper, Ask&& ask);
  void send_next(const LineId& id, Line& line);
  Ask take(Line& line, size_t index);
  void pass_over(Member keeper);
  void give_up(Member keeper, Line& line);

  CodingParts& parts_;
  const Keeper& keeper_;
  std::map<LineId, Line> lines_;
  std::map<Member, Time> passed_over_;  // Until then.
  uint64_t asked_bytes_ = 0;            // Of all lines, with the asks themselves.
  uint64_t last_number_ = 0;
};

}  // namespace holdfast::core
