#pragma once

#include <memory>
#include <string_view>

#include "protocol/flow/base_delays.h"
#include "wire/message.h"

namespace holdfast::core {

// What transfers need of the process that they run in: a rank, a guest or a gateway.
class TransferHost {
 public:
  virtual ~TransferHost() = default;
  [[nodiscard]] virtual Member self() const = 0;
  [[nodiscard]] virtual Time now() const = 0;
  // How long a silence may last before it means a loss.
  [[nodiscard]] virtual Duration backstop() const { return kResendBackstop; }
  // For the window of pulls. By default all senders are taken to be near, and alike.
  [[nodiscard]] virtual std::shared_ptr<BaseDelays> make_bases() const {
    return std::make_shared<BaseDelays>();
  }
  [[nodiscard]] virtual BaseDelays::Path path_to(Member /*sender*/) const { return 0; }
  [[nodiscard]] virtual NodeId node_of(Member /*sender*/) const { return {}; }
  // When a byte from the sender last came. kNever where there is no other way to it in any case.
  [[nodiscard]] virtual Time last_heard(Member /*sender*/) const { return kNever; }
  // Whether urgent copies are under way anywhere in the job.
  [[nodiscard]] virtual bool has_urgent_copies() const { return false; }
  // A block has waited for the sender since then, and no other rank will bring it meanwhile.
  virtual void on_stalled_by(Member /*sender*/, Time /*since*/) {}
  virtual void send(Member to, Message&& message) = 0;
  // Counts a rare path. `name` is a literal.
  virtual void count(std::string_view /*name*/) {}
};

}  // namespace holdfast::core
