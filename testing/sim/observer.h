#pragma once

#include <string_view>

#include "testing/sim/network/model.h"
#include "wire/message.h"

namespace holdfast::sim {

class Process;

// Watches a cluster from outside: a checker, a trace, or a fault that waits for its moment.
// No method may call into a process; use the agenda for that.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_send(const Process& /*from*/, Member /*to*/, const Envelope& /*envelope*/) {}
  virtual void on_receive(const Process& /*at*/, Member /*from*/, const Envelope& /*envelope*/) {}
  // A client begins a call, or with `outcome` hears its answer.
  virtual void on_call(const Process& /*at*/, const Call& /*call*/, const Outcome* /*outcome*/) {}
  // The process holds a later view than when it last ran.
  virtual void on_view(const Process& /*process*/) {}
  // The process is the first to take the job for ended.
  virtual void on_end(const Process& /*process*/) {}
  // Its close or leave has returned, so it is free to drop its copies.
  virtual void on_way_out(const Process& /*process*/) {}
  // All who held the latest views have died, and the cluster has gone back to the survivors'.
  virtual void on_views_lost() {}
  // The user accepts that the range may go back to old values.
  virtual void on_old_values(RangeId /*range*/) {}
  // Something happened to the process, or it logged a line.
  virtual void on_note(const Process& /*process*/, std::string_view /*text*/) {}
  virtual void on_fault(std::string_view /*text*/) {}  // Or its end.
};

}  // namespace holdfast::sim
