#include "protocol/peer/block_uploads.h"

namespace holdfast::core {
namespace {

bool have_same_bytes(const Value& one, const Value& other) {
  return one.size() == other.size() && one.checksum() == other.checksum() &&
         (one.bytes().data() == other.bytes().data() || one.bytes() == other.bytes());
}

// How long a transfer goes on after its call. Most callers that repeat do so at once. The bytes of
// the others only delay calls, and the links must have drained 2 s after an overload.
Duration idle_time_of(bool is_promising, bool is_in_vain) {
  if (is_promising) return kResumeWithin;
  return is_in_vain ? kHoldUp : kCallDeadline;
}

}  // namespace

Value BlockUploads::value_of_failed_put(std::string_view key) const {
  if (idle_.empty()) return {};
  const auto next = idle_.upper_bound({std::string(key), UINT64_MAX});
  if (next == idle_.begin() || std::prev(next)->first != key) return {};
  return uploads_.at(std::prev(next)->second).call.value;
}

std::optional<BlockUploads::Id> BlockUploads::find_earlier_try(const Call& call) const {
  if (idle_.empty()) return std::nullopt;
  for (auto each = idle_.lower_bound({call.key, 0}); each != idle_.end() && each->first == call.key;
       ++each) {
    const Call& earlier = uploads_.at(each->second).call;
    if (earlier.op == call.op && earlier.argument == call.argument &&
        have_same_bytes(earlier.value, call.value)) {
      return each->second;
    }
  }
  return std::nullopt;
}

// A caller that puts something else will not repeat its failed put. If that never had a turn, the
// new one takes its place in the line, whose age this returns.
Time BlockUploads::replace_earlier_puts(const Call& call, Caller caller, Time since) {
  if (idle_.empty()) return since;
  std::vector<Id> replaced;
  for (auto each = idle_.lower_bound({call.key, 0}); each != idle_.end() && each->first == call.key;
       ++each) {
    if (uploads_.at(each->second).caller == caller) replaced.push_back(each->second);
  }
  const auto last = call.is_alone ? idle_of_caller_.find(caller) : idle_of_caller_.end();
  if (last != idle_of_caller_.end()) replaced.push_back(last->second);
  for (const Id id : replaced) {
    Upload& upload = uploads_.at(id);
    if (!upload.has_begun) since = std::min(since, upload.put.since);
    upload.is_replaced = true;
    stop_idling(id, upload);
    changed_.insert(id);
  }
  return since;
}

void BlockUploads::stop_idling(Id id, const Upload& upload) {
  idle_.erase({upload.call.key, id});
  const auto last = idle_of_caller_.find(upload.caller);
  if (last != idle_of_caller_.end() && last->second == id) idle_of_caller_.erase(last);
}

BlockUploads::Id BlockUploads::add(Call& call, const Put& put) {
  const Caller caller(call.author ? call.author->id.origin : context_.self, call.thread);
  const std::optional<Id> earlier = find_earlier_try(call);
  const Id id = earlier ? *earlier : line_.draw_id();
  Upload& upload = uploads_[id];
  Time since = put.since;
  if (earlier) {
    context_.count("upload_resumed");
    if (context_.now < upload.put.deadline + kResumeWithin)
      since = std::min(since, upload.put.since);
    call.value = upload.call.value;
    stop_idling(id, upload);
    charge(id, upload, Memory::kOfCall);
    upload.is_repeated = upload.must_renew = do_callers_repeat_ = true;
  } else {
    since = replace_earlier_puts(call, caller, since);
  }
  upload.call = call;
  upload.caller = caller;
  upload.put = put;
  upload.put.since = since;
  changed_.insert(id);
  return id;
}

// A commit that has failed may have used the upload up, so the primary is asked again.
void BlockUploads::on_call_ended(Id id, bool was_committed) {
  Upload& upload = uploads_.at(id);
  if (std::exchange(upload.is_committing, false)) upload.is_uploaded = false;
  if (line_.is_waiting(id)) line_.leave(id);
  upload.put.number = 0;
  upload.put.deadline = context_.now;
  upload.was_committed = was_committed;
  changed_.insert(id);
  if (was_committed) return;
  if (upload.transfer != 0 && uploads_.size() > 1) line_.on_late();
  idle_.emplace(upload.call.key, id);
  if (upload.call.is_alone) idle_of_caller_[upload.caller] = id;
}

void BlockUploads::on_commit_cancelled(Id id, uint64_t number) {
  Upload& upload = uploads_.at(id);
  upload.put.number = number;
  upload.is_committing = upload.is_uploaded = false;
  upload.must_renew = true;
  changed_.insert(id);
}

void BlockUploads::on_uploaded(Id id) {
  uploads_.at(id).is_uploaded = true;
  line_.finish(id);
  changed_.insert(id);
}

void BlockUploads::on_primary_changed(Id id) {
  Upload& upload = uploads_.at(id);
  upload.is_uploaded = false;
  upload.must_renew = true;
  changed_.insert(id);
}

void BlockUploads::on_transfer_ended(Id id) {
  Upload& upload = uploads_.at(id);
  upload.transfer = 0;
  upload.is_uploaded = false;
  line_.leave(id);
  changed_.insert(id);
}

void BlockUploads::on_view() {
  for (const auto& [id, upload] : uploads_) changed_.insert(id);
}

Time BlockUploads::end_of(const Upload& upload) const {
  return upload.put.deadline - (is_patient(upload.call.retry_for) ? Duration{} : margin_);
}

Precedence::Traffic BlockUploads::traffic_of(const Upload& upload) {
  return {upload.put.range, /*is_write=*/true, upload.call.value.size()};
}

void BlockUploads::set_due(Id id, Upload& upload, Time due) {
  due_.erase({std::exchange(upload.due, due), id});
  if (due != kNever) due_.emplace(due, id);
}

// While a call waits, its own account has the bytes.
void BlockUploads::charge(Id id, Upload& upload, Memory memory) {
  const Memory before = std::exchange(upload.memory, memory);
  const auto move = [&, bytes = upload.call.value.size()](MemoryAccount::Charge& charge,
                                                          Memory of) {
    charge.set(charge.bytes() + (memory == of ? bytes : 0) - (before == of ? bytes : 0));
  };
  move(under_way_bytes_, Memory::kUnderWay);
  move(cached_bytes_, Memory::kCached);
  if (before == Memory::kCached) cached_.erase({upload.has_begun, id});
  if (memory == Memory::kCached) cached_.emplace(upload.has_begun, id);
}

// Returns when to look again, if before the call's deadline.
Time BlockUploads::advance_wanted(Id id, Upload& upload) {
  const Put& put = upload.put;
  if (context_.closed() || context_.now >= end_of(upload)) {
    owner_.on_waited_out(put.number);
  } else if (upload.is_uploaded) {
    upload.is_committing = true;
    if (owner_.commit(put.number, upload.transfer)) return kNever;
    upload.is_committing = false;
    if (!is_patient(upload.call.retry_for)) owner_.on_too_late(put.number);
  } else if (upload.transfer != 0) {
    if (std::exchange(upload.must_renew, false)) {
      owner_.renew_transfer(upload.transfer, put.deadline + kResumeWithin);
    }
  } else {
    // A block that waits for its own range leaves the line to the others, and keeps its age.
    const Time ready_at = context_.view->serves(put.range)
                              ? context_.precedence.ready_at(traffic_of(upload), context_.now)
                              : kNever;
    if (ready_at > context_.now) {
      line_.leave(id);
      return ready_at;
    }
    if (!line_.is_waiting(id)) {
      const bool may_be_late =
          do_callers_repeat_ || upload.is_repeated || is_patient(upload.call.retry_for);
      line_.join(
          id, *this,
          {put.since, upload.call.value.size(), line_.destination_of(put.range), may_be_late});
    }
  }
  return kNever;
}

// Holders and keepers keep what a transfer has brought them for a while after its end. They find
// it by the value's digest, so a late repeat still goes on from there if the value is here.
void BlockUploads::advance_idle(Id id, Upload& upload) {
  const bool is_over = upload.was_committed || upload.is_replaced || context_.closed();
  const bool is_in_vain = line_.is_overloaded() || (upload.transfer != 0 && share_moved(id) == 0);
  const Time transfer_ends =
      upload.put.deadline + idle_time_of(upload.is_repeated || upload.is_uploaded, is_in_vain);
  if (upload.transfer != 0 && (is_over || context_.now >= transfer_ends)) {
    owner_.end_transfer(upload.transfer, upload.was_committed);
  }
  if (!upload.was_committed && (is_over || context_.now >= transfer_ends))
    do_callers_repeat_ = false;
  const bool is_cached = upload.transfer == 0;
  const Time due = is_cached
                       ? upload.put.deadline + (upload.has_begun ? kExpectedBack : kResumeWithin)
                       : transfer_ends;
  if (!is_over && context_.now < due) {
    charge(id, upload, is_cached ? Memory::kCached : Memory::kUnderWay);
    return set_due(id, upload, due);
  }
  charge(id, upload, Memory::kOfCall);
  set_due(id, upload, kNever);
  stop_idling(id, upload);
  changed_.erase(id);
  uploads_.erase(id);
}

void BlockUploads::advance(Id id) {
  Upload& upload = uploads_.at(id);
  if (!upload.is_wanted()) return advance_idle(id, upload);
  const Time ready_at = upload.is_committing ? kNever : advance_wanted(id, upload);
  set_due(id, upload, upload.is_committing ? kNever : std::min(ready_at, upload.put.deadline));
}

void BlockUploads::take_turn(Id id) {
  Upload& upload = uploads_.at(id);
  const Put& put = upload.put;
  if (context_.precedence.ready_at(traffic_of(upload), context_.now) > context_.now) {
    line_.leave(id);
    changed_.insert(id);
    return;
  }
  // Most callers that repeat do so at once, and are then the oldest.
  const bool is_first_try = !upload.is_repeated && !is_patient(upload.call.retry_for);
  if (is_first_try && line_.is_too_late(id, end_of(upload))) return owner_.on_too_late(put.number);
  line_.begin(id);
  context_.precedence.on_call(traffic_of(upload), context_.now);
  upload.has_begun = true;
  upload.must_renew = false;
  upload.transfer =
      owner_.begin_transfer(id, upload.call, put.range, put.since, put.deadline + kResumeWithin);
}

double BlockUploads::share_moved(Id id) const {
  return blocks_.share_moved(uploads_.at(id).call.value);
}

// A block that has never begun is kept only to save its repeat a copy, so those go first. One may
// stay however full the store is.
void BlockUploads::trim() {
  if (cached_.size() <= 1) return;
  const uint64_t limit = cached_bytes_.limit();
  while (cached_.size() > 1 && cached_bytes_.bytes() > limit) {
    const Id id = cached_.begin()->second;
    Upload& upload = uploads_.at(id);
    charge(id, upload, Memory::kOfCall);
    stop_idling(id, upload);
    upload.is_replaced = true;
    changed_.insert(id);
  }
}

// The margin changes, so calls are listed by their deadlines. Returns when the next is due.
Time BlockUploads::look_at_due() {
  Time next = kNever;
  for (const auto& [listed, id] : due_) {
    if (listed - margin_ > context_.now) return std::min(next, listed - margin_);
    const Upload& upload = uploads_.at(id);
    const Time due = upload.is_wanted() ? std::min(listed, end_of(upload)) : listed;
    if (due <= context_.now) changed_.insert(id);
    next = std::min(next, due);
  }
  return next;
}

Time BlockUploads::tick(Duration margin) {
  if (uploads_.empty()) return kNever;
  margin_ = margin;
  if (context_.closed()) on_view();
  line_.measure();
  look_at_due();
  while (true) {
    if (!changed_.empty()) {
      advance(changed_.extract(changed_.begin()).value());
      if (changed_.empty()) trim();
    } else if (!line_.give_turn()) {
      return std::min(look_at_due(), line_.tick());
    }
  }
}

}  // namespace holdfast::core
