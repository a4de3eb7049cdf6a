#include "protocol/membership/detector/co_watcher.h"

#include <algorithm>

#include "protocol/membership/detector/node_check.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxAsks = 128;

}  // namespace

Members co_watchers_of(const View& view, Rank asker, Rank suspect) {
  Members senders = siblings_of(view, suspect, asker);
  senders.push_back(view.member(suspect));
  Members others;
  for (const Member sender : senders) {
    const Members watchers = watchers_of(view, sender.rank);
    if (watchers.empty()) continue;
    const Member watcher = watchers.back();
    if (watcher.rank != asker && std::ranges::count(others, watcher) == 0 &&
        view.layout().node_of(watcher.rank) != view.layout().node_of(suspect)) {
      others.push_back(watcher);
    }
  }
  return others;
}

void CoWatcher::on_ask(Member asker, const AskCoWatcher& ask) {
  if (asks_.size() == kMaxAsks || !context_.view->is_current(ask.suspect)) return;
  if (heartbeats_.awaits_stretched_beat(context_.layout().node_of(ask.suspect.rank))) {
    return context_.send(asker, NodeHeard{ask.suspect, ask.stamp});
  }
  // What a slow rank reads next may have been sent before the node failed.
  asks_.push_back({asker, ask.suspect, ask.stamp, context_.now + timeouts_.own_slack(),
                   context_.now + milliseconds(ask.for_ms)});
}

void CoWatcher::on_heard(Member from) {
  if (asks_.empty() || !context_.view->is_current(from)) return;
  const Layout& layout = context_.layout();
  std::erase_if(asks_, [&](const Ask& ask) {
    if (context_.now > ask.until) return true;
    if (context_.now <= ask.from || layout.node_of(from.rank) != layout.node_of(ask.suspect.rank)) {
      return false;
    }
    context_.send(ask.asker, NodeHeard{ask.suspect, ask.stamp});
    return true;
  });
}

}  // namespace holdfast::core
