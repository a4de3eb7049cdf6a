// The last snapshot is part of closing. In a job that saves itself, the council's first decision to
// close only seals the view. Any rank may then save the job and report on it, and the next such
// decision closes. A rank that joins or returns with work to do opens the job again.
//
// A job that is about to be killed is sealed for good instead (Op::kSeal), even if it does not save
// itself. No rank's work delays or lifts that seal, and whoever asked for it saves and reports.
//
// Sealing raises every generation. So a range answers the snapshot only once its primary has the
// sealed view, and from then on no write is taken. So the snapshot needs no floor and no new list:
// any holder has every acknowledged write, in its table or its tail.
//
// But one holder's tail may have more than another's. If the snapshot reads a range that does not
// serve, a holder that returns later may commit writes that the snapshot lacks. Nobody has heard of
// those, and nobody may: from then on, that range answers only snapshots.

#include <algorithm>

#include "protocol/membership/view/thin_ranks.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

bool View::awaits(const SaveReport& report) const {
  return awaits_last_save() && report.sealed_in == last_save_.sealed_in;
}

bool View::is_saved_unserved(RangeId id) const {
  return awaits_last_save() && !serves(id) && !those_up(range(id).holders).empty();
}

bool View::has_working_ranks() const {
  return std::ranges::any_of(ranks_, &RankState::works) || working_thin_ranks(*this) > 0;
}

void View::apply_closing(const Change& change) {
  using Stage = LastSave::Stage;
  servers_stop_ = servers_stop_ || change.servers_stop;
  if (closing_) return;
  seals_for_good_ = seals_for_good_ || change.seals_for_good;
  if (!(plan_->series.saves_itself() || seals_for_good_) || restoring()) {
    closing_ = change.closing && working_thin_ranks(*this) == 0;
    return;
  }
  if (!change.closing && !is_sealed() && !seals_for_good_) return;
  if (!seals_for_good_ && (has_working_ranks() || !change.sighted.empty())) {
    last_save_ = {};
  } else if (last_save_.stage == Stage::kOwed) {
    last_save_ = {Stage::kSealed, epoch_};
    for (RangeState& range : ranges_) range.generation = range.generation.next();
  } else if (last_save_.stage == Stage::kSettled) {
    closing_ = change.closing;
  }
  for (const SaveReport& report : change.saves) {
    if (awaits(report)) last_save_ = {Stage::kSettled, report.sealed_in, report.failure};
  }
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    bool& only_saves = ranges_[id.value].answers_only_saves;
    only_saves = last_save_.stage != Stage::kOwed && (only_saves || !serves(id));
  }
}

}  // namespace holdfast::core
