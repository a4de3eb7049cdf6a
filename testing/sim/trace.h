#pragma once

#include <optional>
#include <ostream>
#include <string>

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// Which messages and calls a trace shows. Faults and new views are always shown.
struct TraceFilter {
  std::optional<uint32_t> rank;
  std::optional<uint32_t> range;
  std::string key;  // Shows the key's range.
  double from_seconds = 0;
  double to_seconds = 1e9;
  bool heartbeats = false;
};

// Prints what happens in a cluster, a line for each event.
class Trace final : public Observer {
 public:
  Trace(Cluster& cluster, TraceFilter filter, std::ostream& out);

  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  void on_receive(const Process& at, Member from, const Envelope& envelope) override;
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_views_lost() override { print_changes(cluster_.view()); }
  void on_note(const Process& process, std::string_view text) override;
  void on_fault(std::string_view text) override;

 private:
  void print_message(const Process& at, std::string_view arrow, Member other,
                     const Envelope& envelope);
  void print_changes(const View& view);
  void print(std::string_view who, std::string_view text);
  [[nodiscard]] bool shows(Rank rank) const;
  [[nodiscard]] bool shows_now() const;

  Cluster& cluster_;
  TraceFilter filter_;
  std::ostream& out_;
  std::optional<ViewImage> shown_;
};

}  // namespace holdfast::sim
