#include "membership/view.h"

#include <algorithm>
#include <stdexcept>

#include "kademlia/odds.h"
#include "kademlia/placement.h"
#include "membership/restoring.h"
#include "membership/seating.h"

namespace holdfast::core {
namespace {

void require(bool condition, const char* problem) {
  if (!condition) throw std::invalid_argument(std::string("bad view: ") + problem);
}

}  // namespace

ViewPtr View::launch(std::shared_ptr<const Layout> layout, std::span<const Address> addresses,
                     Generation first_generation, bool restoring) {
  require(addresses.size() == layout->size(), "each rank needs one address");
  const auto everyone = [](Rank) { return true; };
  auto view = std::make_shared<View>();
  view->ranks_.reserve(addresses.size());
  view->ranges_.reserve(addresses.size());
  for (uint32_t index = 0; index < addresses.size(); ++index) {
    view->ranks_.push_back({.address = addresses[index]});
    RangeState range{first_generation, first_generation};
    for (const Rank rank : place(*layout, {index}, everyone)) range.holders.push_back({rank});
    view->ranges_.push_back(std::move(range));
  }
  for (const Rank rank : seat_council(*layout, {}, everyone)) view->council_.push_back({rank});
  view->floor_ = full_floor(*layout);
  if (restoring) view->restore_ = restore_of(*layout);
  view->ring_ = std::make_shared<Ring>(*layout);
  view->layout_ = std::move(layout);
  return view;
}

ViewPtr View::from_image(ViewImage image, std::shared_ptr<const Layout> layout) {
  if (!layout) layout = std::make_shared<Layout>(std::move(image.sites), image.copies);
  const size_t size = layout->size();
  require(image.ranks.size() == size && image.ranges.size() == size, "its sizes disagree");
  const auto known = [&](std::span<const Member> members) {
    return !members.empty() && std::ranges::all_of(members, [&](Member who) {
      return who.rank.value < size && who.incarnation <= image.ranks[who.rank.value].incarnation;
    });
  };
  require(known(image.council), "its council is empty or names an unknown rank");
  for (const RangeState& range : image.ranges) {
    require(known(range.holders), "a range has no holder or an unknown one");
  }
  require(std::ranges::all_of(image.restore.shares, [&](Rank share) { return share.value < size; }),
          "its restore names an unknown rank");
  auto view = std::make_shared<View>();
  view->ring_ = std::make_shared<Ring>(*layout);
  view->layout_ = std::move(layout);
  view->epoch_ = image.epoch;
  view->ranks_ = std::move(image.ranks);
  view->ranges_ = std::move(image.ranges);
  view->council_ = std::move(image.council);
  view->floor_ = image.floor;
  view->closing_ = image.closing;
  view->restore_ = std::move(image.restore);
  view->index_suspended();
  return view;
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): its count of owners is what matters.
ViewPtr View::advance(ViewPtr view, const Change& change) {
  if (view->successor_ && *view->successor_->history_.back() == change) return view->successor_;
  const bool shared = view.use_count() > 1;
  // Every view is made by make_shared<View>, so the object itself is not const.
  auto next = shared ? std::make_shared<View>(*view) : std::const_pointer_cast<View>(view);
  next->successor_ = nullptr;
  next->apply(change);
  if (shared) view->successor_ = next;
  return next;
}

ViewImage View::image() const {
  return {layout_->sites(), layout_->copies(), epoch_,  ranks_, ranges_, council_,
          floor_,           closing_,          restore_};
}

std::optional<std::vector<Change>> View::changes_since(Epoch since) const {
  if (since > epoch_ || epoch_.value - since.value > history_.size()) return std::nullopt;
  std::vector<Change> changes;
  for (const auto& change : std::span(history_).last(epoch_.value - since.value)) {
    changes.push_back(*change);
  }
  return changes;
}

std::optional<Member> View::primary(RangeId id) const {
  for (const Member holder : range(id).holders) {
    if (is_up(holder)) return holder;
  }
  return std::nullopt;
}

bool View::serves(RangeId id) const {
  return std::ranges::all_of(range(id).holders, [&](Member who) { return is_up(who); });
}

bool View::is_lost(RangeId id) const {
  return std::ranges::all_of(range(id).holders, [&](Member who) { return is_dead(who); });
}

bool View::meets_floor(std::span<const Member> holders) const {
  const Floor span = span_of(holders);
  return !holders.empty() && span.nodes >= floor_.nodes && span.domains >= floor_.domains;
}

std::vector<RangeId> View::ranges_of(Member who) const {
  std::vector<RangeId> found;
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    const Members& holders = ranges_[index].holders;
    if (std::ranges::find(holders, who) != holders.end()) found.push_back({index});
  }
  return found;
}

Members View::those_up(std::span<const Member> members) const {
  Members up;
  for (const Member who : members) {
    if (is_up(who)) up.push_back(who);
  }
  return up;
}

Floor View::span_of(std::span<const Member> members) const {
  Floor span;
  for (size_t index = 0; index < members.size(); ++index) {
    const Rank rank = members[index].rank;
    bool new_node = true;
    bool new_domain = true;
    for (const Member earlier : members.first(index)) {
      new_node = new_node && layout_->node_of(earlier.rank) != layout_->node_of(rank);
      new_domain = new_domain && layout_->domain_of(earlier.rank) != layout_->domain_of(rank);
    }
    span.nodes += new_node ? 1 : 0;
    span.domains += new_domain ? 1 : 0;
  }
  return span;
}

Floor full_floor(const Layout& layout) {
  return {std::min(kHoldersToServe, layout.node_count()), std::min(2U, layout.domain_count())};
}

}  // namespace holdfast::core
