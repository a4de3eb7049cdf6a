#include "node/guest/failed_puts.h"

#include <utility>

namespace holdfast::core {

void FailedPuts::on_begun(CallId id, Call& call) {
  Value& value = call.value;
  if (value.bytes().size() <= kMostLoggedBytes) return;
  constexpr size_t kMostKept = 256;  // The repeat of an older one begins afresh.
  failed_.resize(kMostKept);
  Try own{value.checksum(), value.digest()};
  for (Try& earlier : failed_) {
    if (!earlier.hash || earlier.checksum != own.checksum) continue;
    if (!own.hash) own.hash = secret_hash_of({value.bytes()});
    if (own.hash != earlier.hash) continue;
    own = std::exchange(earlier, {});
    value.set_digest(own.digest);
    break;
  }
  under_way_.try_emplace(id, own, value);
}

void FailedPuts::on_ended(CallId id, Status status) {
  auto ended = under_way_.extract(id);
  if (!ended || (status != Status::kUnavailable && status != Status::kUnknown)) return;
  auto& [own, value] = ended.mapped();
  if (!own.hash && value.was_offered()) own.hash = secret_hash_of({value.bytes()});
  if (own.hash) failed_[failures_++ % failed_.size()] = own;
}

}  // namespace holdfast::core
