#include "tests/models/fill_model.h"

#include <algorithm>
#include <array>

namespace holdfast::core::models::fills {
namespace {

constexpr int kMembers = 4;
constexpr int kFloor = 2;
constexpr uint8_t kMostWrites = 3;
constexpr uint8_t kNone = 9;  // As a place in the log.
// A row is one of these, or else the place of the put that stored it.
constexpr uint8_t kAbsent = 0;
constexpr uint8_t kOldRow = 8;

enum class Health : uint8_t { kUp, kPaused, kGone };
enum class Write : uint8_t { kOtherKey, kPut, kErase };

struct Node {
  Health health = Health::kUp;
  uint8_t committed = 0;
  uint8_t last = 0;
  uint8_t row = kAbsent;
  uint8_t recent = 0;  // The key's place among the recent keys, or 0.
  // The view's part: where its log begins if it is listed, and, by where each begins, the place
  // after each part that it has in reserve.
  uint8_t first = kNone;
  std::array<uint8_t, kMostWrites + 2> reserve_ends{};

  bool operator==(const Node&) const = default;
  [[nodiscard]] bool is_up() const { return health == Health::kUp; }
  [[nodiscard]] bool is_listed() const { return first != kNone; }
  [[nodiscard]] uint8_t reserve_end() const { return std::ranges::max(reserve_ends); }
};

struct World {
  std::array<Node, kMembers> nodes;
  std::array<Write, kMostWrites> log{};
  uint8_t writes = 0;
  uint8_t faults = 0;
  // What a client knows: the key's value and its place, and the crashes since it was written.
  uint8_t truth = kOldRow;
  uint8_t written_at = 0;
  uint8_t crashes = 0;
};

class FillModel : public Model<World> {
 public:
  FillModel(Bounds bounds, std::optional<Rule> without) : bounds_(bounds), without_(without) {}

  [[nodiscard]] World start() const override {
    World world;
    for (int index = 0; index < kFloor; ++index) world.nodes[index] = {.row = kOldRow, .first = 0};
    return world;
  }
  [[nodiscard]] const char* fault_of(const World& world) const override { return flaw_of(world); }
  void expand(const World& world, Reach reach) const override {
    expand_members(world, [&](const char* name, int member, Change change) {
      World next = world;
      change(next, next.nodes[member]);
      reach({name, only(member)}, next);
    });
  }

 private:
  using Change = absl::FunctionRef<void(World&, Node&)>;
  using Take = absl::FunctionRef<void(const char*, int, Change)>;

  [[nodiscard]] bool obeys(Rule rule) const { return without_ != rule; }

  static int listed_and_up(const World& world) {
    return static_cast<int>(std::ranges::count_if(
        world.nodes, [](const Node& node) { return node.is_listed() && node.is_up(); }));
  }

  static bool serves(const World& world) {
    return listed_and_up(world) == std::ranges::count_if(world.nodes, &Node::is_listed);
  }

  Node* primary_of(World& world) const {
    Node* best = nullptr;
    for (Node& node : world.nodes) {
      if (!node.is_listed() || !node.is_up()) continue;
      if (best == nullptr || (obeys(Rule::kLongestLogLeads) && node.first < best->first))
        best = &node;
    }
    return best;
  }

  void commit(const World& world, Node& node, int through) const {
    while (node.committed < std::min<int>(through, node.last)) {
      const Write write = world.log[node.committed++];
      if (write == Write::kOtherKey) continue;
      node.row = write == Write::kPut ? node.committed : kAbsent;
      if (write == Write::kPut || obeys(Rule::kErasedKeysAreRecent)) {
        node.recent = std::max(node.recent, node.committed);
      }
    }
  }

  [[nodiscard]] bool extends(const Node& node, uint8_t from, uint8_t first) const {
    return node.reserve_ends[from] >= (obeys(Rule::kReservesLeaveNoGap) ? first : 1);
  }

  [[nodiscard]] uint8_t lost_before(const World& world) const {
    const auto counts = [&](const Node& node) {
      return obeys(Rule::kLostNeedsProof) ? node.health != Health::kGone : node.is_up();
    };
    uint8_t first = kNone;
    for (const Node& node : world.nodes) {
      if (counts(node)) first = std::min(first, node.first);
    }
    for (uint8_t from = first == kNone ? 0 : first; from-- > 0;) {
      for (const Node& node : world.nodes) {
        if (counts(node) && extends(node, from, first)) first = from;
      }
    }
    return first;
  }

  // The council lists `joiner` from `first` on, and drops those that are not up.
  void promote(World& world, Node& joiner, uint8_t first, uint8_t committed) const {
    joiner.first = first;
    uint8_t latest = 0;
    for (Node& node : world.nodes) {
      if (!node.is_listed()) continue;
      if (!node.is_up()) {
        if (obeys(Rule::kUnlistedBecomeReserves)) node.reserve_ends[node.first] = committed + 1;
        node.first = kNone;
        continue;
      }
      for (uint8_t from = node.first; from-- > 0;) {
        if (extends(node, from, node.first)) node.first = from;
      }
      latest = std::max(latest, node.first);
    }
    for (Node& node : world.nodes) {
      std::fill(node.reserve_ends.begin() + latest, node.reserve_ends.end(), 0);
      if (obeys(Rule::kReservesApplyTheirTail)) commit(world, node, node.reserve_end() - 1);
      if (node.is_listed() && obeys(Rule::kListAppliesUpToItsFillers))
        commit(world, node, latest - 1);
      if (node.first == 0) node.recent = 0;
      if (node.health == Health::kGone) node = {Health::kGone};
    }
  }

  void write(World& world, Write kind) const {
    Node& primary = *primary_of(world);
    world.log[world.writes++] = kind;
    for (Node& node : world.nodes) {
      const bool takes =
          node.first == 0 || &node == &primary || obeys(Rule::kFillersTakeEveryWrite);
      if (node.is_listed() && node.is_up() && takes) node.last = world.writes;
    }
    commit(world, primary, world.writes);
    if (kind == Write::kOtherKey) return;
    world.truth = kind == Write::kPut ? world.writes : kAbsent;
    world.written_at = world.writes;
    world.crashes = 0;
  }

  static void follow(const Node& primary, Node& learner) {
    if (learner.reserve_end() == 0) learner.recent = 0;
    learner.committed = learner.last = primary.committed;
  }

  // In a range that does not serve. The primary takes all to have the log from its own tail on.
  void join(World& world, Node& learner, bool is_promoted) const {
    const Node primary = *primary_of(world);
    follow(primary, learner);
    if (!is_promoted) return;
    if (obeys(Rule::kFillersGetTheTail)) learner.last = primary.last;
    const uint8_t first = primary.committed + 1;
    for (Node& node : world.nodes) {
      if (node.is_listed() && node.is_up()) node.first = std::min(node.first, first);
    }
    promote(world, learner, first, primary.committed);
  }

  // In a range that serves.
  void copy(World& world, Node& learner, bool is_promoted) const {
    Node& primary = *primary_of(world);
    commit(world, primary, primary.last);
    if (!learner.is_listed()) follow(primary, learner);
    if (primary.recent >= primary.first && learner.recent < learner.first) {
      learner.row = primary.row;
      learner.recent = std::max(learner.recent, primary.first);
    }
    if (!is_promoted) return;
    const uint8_t first = obeys(Rule::kCopyIsNoLongerThanItsSource) ? primary.first : 0;
    promote(world, learner, first, primary.committed);
  }

  void reset(World& world) const {
    const uint8_t kept_from = lost_before(world);
    if (world.written_at < kept_from) world.truth = kAbsent;
    for (Node& node : world.nodes) {
      node.reserve_ends = {};
      if (node.recent < kept_from && obeys(Rule::kResetDropsOtherRows)) node.row = kAbsent;
      if (node.first == kept_from) node.first = node.recent = 0;
    }
  }

  // What is wrong with the answer that a get would be given now, if anything.
  [[nodiscard]] const char* flaw_of(World world) const {
    if (lost_before(world) > world.written_at && world.crashes < kFloor) {
      return "the key is lost after fewer crashes than the floor";
    }
    if (!serves(world)) return nullptr;
    Node& primary = *primary_of(world);
    commit(world, primary, primary.last);
    if (primary.recent >= primary.first || !obeys(Rule::kFillersAnswerOnlyRecentKeys)) {
      return primary.row == world.truth ? nullptr : "a get gives the wrong answer";
    }
    const auto has_it = [&](const Node& node) { return node.first <= world.written_at; };
    return std::ranges::any_of(world.nodes, has_it) ? "a key that the list has cannot be read"
                                                    : nullptr;
  }

  void expand_members(World world, Take step) const {
    const Node* primary = primary_of(world);
    for (int index = 0; index < kMembers; ++index) {
      const Node& node = world.nodes[index];
      expand_faults(world, index, step);
      if (&node == primary) expand_calls(world, index, step);
      if (primary != nullptr && node.is_up() && node.first > primary->first)
        expand_copies(world, index, step);
    }
  }

  // A member that is paused may wake or crash without counting as another fault.
  void expand_faults(const World& world, int index, Take step) const {
    const Node& node = world.nodes[index];
    const bool may_fail =
        (node.is_listed() || node.reserve_end() > 0) && world.faults < bounds_.faults;
    if (node.health == Health::kGone || (node.is_up() && !may_fail)) return;
    const auto become = [&](const char* name, Health health) {
      step(name, index, [&](World& next, Node& victim) {
        next.faults += victim.is_up() ? 1 : 0;
        next.crashes += health == Health::kGone ? 1 : 0;
        victim.health = health;
      });
    };
    node.is_up() ? become("pause", Health::kPaused) : become("wake", Health::kUp);
    become("crash", Health::kGone);
  }

  void expand_copies(const World& world, int index, Take step) const {
    const Node& node = world.nodes[index];
    if (index > kFloor && node == world.nodes[index - 1]) return;  // One spare stands for both.
    for (const bool ends : {false, true}) {
      if (serves(world)) {
        step(ends ? "copy to" : "unfinished copy to", index,
             [&](World& next, Node& learner) { copy(next, learner, ends); });
      } else if (!node.is_listed()) {
        step(ends ? "join" : "unfinished join of", index,
             [&](World& next, Node& learner) { join(next, learner, ends); });
      }
    }
  }

  void expand_calls(const World& world, int primary, Take step) const {
    if (world.writes < bounds_.writes && (serves(world) || !obeys(Rule::kWritesNeedTheFloor))) {
      step("put at", primary, [&](World& next, Node&) { write(next, Write::kPut); });
      step("erase at", primary, [&](World& next, Node&) { write(next, Write::kErase); });
      step("other write at", primary, [&](World& next, Node&) { write(next, Write::kOtherKey); });
    }
    const uint8_t first = world.nodes[primary].first;
    if (serves(world) && first > 0 && first == lost_before(world)) {
      step("reset at", primary, [&](World& next, Node&) { reset(next); });
    }
  }

  Bounds bounds_;
  std::optional<Rule> without_;
};

}  // namespace

Finding explore(Bounds bounds, std::optional<Rule> without) {
  return visit_all(FillModel(bounds, without));
}

}  // namespace holdfast::core::models::fills
