#include "protocol/replication/ready_uploads.h"

namespace holdfast::core {

void ReadyUploads::add(Request&& upload, bool is_unsent) {
  if (renew(upload)) return;
  services_.context.count("upload_ready");
  services_.replier.pass_back({upload.path, Verdict::kUploaded});
  due_ = std::min(due_, idle_from(upload));
  const WriteId id = upload.write_id();
  ready_[id] = {std::move(upload), is_unsent};
}

bool ReadyUploads::renew(const Request& upload) {
  if (taken_.contains(upload.write_id())) {
    cancel(upload);
    return true;
  }
  const auto found = ready_.find(upload.write_id());
  if (found == ready_.end()) return false;
  core::renew(found->second.upload, upload);
  services_.replier.pass_back({upload.path, Verdict::kUploaded});
  return true;
}

ReadyUploads::Claim ReadyUploads::claim(Request& commit) {
  const WriteId id = commit.upload_id();
  if (const auto taken = taken_.find(id); taken != taken_.end()) {
    const bool waits = taken->second.commit == commit.write_id() && !taken->second.room.expired();
    return waits ? Claim::kRepeat : Claim::kMissing;
  }
  const auto found = ready_.find(id);
  if (found == ready_.end() || found->second.upload.key != commit.key) return Claim::kMissing;
  set_aside(found->second, false);
  auto [upload, is_unsent, is_set_aside] = std::move(ready_.extract(found).mapped());
  taken_[id] = {commit.write_id(), upload.room};
  forget_taken_at_.emplace_back(services_.context.now + kResumeWithin, id);
  commit.is_staged = !upload.value.is_head();
  commit.value = std::move(upload.value);
  commit.room = std::move(upload.room);
  commit.path.rest_ms = std::max(commit.path.rest_ms, upload.path.rest_ms);
  return is_unsent ? Claim::kUnsent : Claim::kTaken;
}

void ReadyUploads::set_aside(Ready& ready, bool is_aside) {
  if (std::exchange(ready.is_set_aside, is_aside) == is_aside) return;
  if (const std::optional<Head> head = head_in(ready.upload.value))
    stripes_.set_aside(*head, is_aside);
}

void ReadyUploads::cancel(Request upload) {
  upload.cancel();
  cancelled_.push_back(std::move(upload));
}

void ReadyUploads::cancel_idle() {
  for (auto each = ready_.begin(); each != ready_.end();) {
    const Request& upload = each->second.upload;
    const bool ends = upload.value.is_head() && services_.context.now >= idle_from(upload);
    if (ends) cancel(upload);
    each = ends ? ready_.erase(each) : std::next(each);
  }
}

std::vector<Request> ReadyUploads::take_cancelled() {
  const Context& context = services_.context;
  for (; !forget_taken_at_.empty() && context.now >= forget_taken_at_.front().first;
       forget_taken_at_.pop_front()) {
    taken_.erase(forget_taken_at_.front().second);
  }
  due_ = kNever;
  for (auto each = ready_.begin(); each != ready_.end();) {
    auto& [id, ready] = *each;
    const Request& upload = ready.upload;
    if (context.now >= upload.expires || context.view->is_gone(upload.path.origin) ||
        replica_.records.find(id) != nullptr || replica_.records.is_stale(id)) {
      cancel(upload);
      each = ready_.erase(each);
      continue;
    }
    set_aside(ready, context.now >= idle_from(upload));
    due_ = std::min(due_, ready.is_set_aside ? upload.expires : idle_from(upload));
    ++each;
  }
  return std::exchange(cancelled_, {});
}

}  // namespace holdfast::core
