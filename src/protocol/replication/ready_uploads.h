#pragma once

#include <deque>
#include <map>

#include "protocol/replication/stripes.h"

namespace holdfast::core {

// An upload expires kResumeWithin after the deadline of the last call that has asked for it. From
// this time on no call waits for it, and it is kept only in case one is repeated.
inline Time idle_from(const Request& upload) {
  return upload.is_upload() ? upload.expires - kResumeWithin + kWriteGrace : kNever;
}

// Takes over what a later attempt at the same upload says.
inline void renew(Request& upload, const Request& later) {
  upload.expires = std::max(upload.expires, later.expires);
  upload.path.hops = later.path.hops;
}

// A primary's uploads that are complete, and wait for their commits. Each gives its value to one
// commit at most, so a stripe's head is never ordered twice.
class ReadyUploads {
 public:
  enum class Claim : uint8_t {
    kTaken,    // The commit now has the value, and can be ordered.
    kUnsent,   // The same, but the value has reached no other rank, as the write was to conflict.
    kRepeat,   // An earlier attempt at this commit has it, and waits for room.
    kMissing,  // The commit must be cancelled.
  };

  ReadyUploads(const Services& services, const Replica& replica, Stripes& stripes)
      : services_(services), replica_(replica), stripes_(stripes) {}

  // Its value is a head, a staged block or refused, unless it `is_unsent`. Tells the origin.
  void add(Request&& upload, bool is_unsent);
  [[nodiscard]] bool has(WriteId id) const { return ready_.contains(id) || taken_.contains(id); }
  bool renew(const Request& upload);  // False if it is not here.
  Claim claim(Request& commit);
  void cancel_idle();  // A keeper needs their room.
  // The cancellations of those that are over. Only their entries make followers drop the values.
  std::vector<Request> take_cancelled();
  [[nodiscard]] Time due() const { return due_; }

 private:
  struct Ready {
    Request upload;
    bool is_unsent = false;
    bool is_set_aside = false;  // As in Stripes.
  };
  struct Taken {
    WriteId commit;
    std::weak_ptr<const void> room;  // Lasts while any copy of the commit does.
  };

  void set_aside(Ready& ready, bool is_aside);
  void cancel(Request upload);

  const Services& services_;
  const Replica& replica_;
  Stripes& stripes_;
  std::map<WriteId, Ready> ready_;
  // A late renewal must not begin such an upload again.
  std::map<WriteId, Taken> taken_;
  std::deque<std::pair<Time, WriteId>> forget_taken_at_;
  std::vector<Request> cancelled_;
  Time due_ = kNever;
};

}  // namespace holdfast::core
