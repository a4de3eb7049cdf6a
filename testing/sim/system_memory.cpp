#include "testing/sim/system_memory.h"

#include "protocol/coding/keeper.h"
#include "protocol/replication/replica.h"

namespace holdfast::sim {

void SystemMemory::review(const Peer& peer) {
  spare_ = limit_.value_or(SpareMemory{});
  if (!limit_) return;
  spare_.bytes -= std::min(spare_.bytes, peer.keeper().memory_bytes());
  for (RangeId id; id.value < peer.view().layout().size(); id = id.next()) {
    const Replica* replica = peer.replica(id);
    if (replica != nullptr) spare_.bytes -= std::min(spare_.bytes, replica->memory_bytes());
  }
}

void SystemMemory::admit(Value& value) const {
  if (value.large() && value.size() > spare_.bytes) value = Value::refused(value.size());
}

void SystemMemory::admit(Envelope& envelope) const {
  if (!limit_) return;
  Message& message = envelope.message;
  if (auto* request = std::get_if<Request>(&message)) admit(request->value);
  if (auto* reply = std::get_if<Reply>(&message)) admit(reply->outcome.value);
  if (auto* stage = std::get_if<Stage>(&message)) admit(stage->value);
  if (auto* piece = std::get_if<Piece>(std::get_if<TransferMessage>(&message))) admit(piece->bytes);
  if (auto* keep = std::get_if<Keep>(std::get_if<CodingMessage>(&message))) admit(keep->bytes);
  if (auto* forwarded = std::get_if<Forwarded>(&message)) {
    auto* piece = std::get_if<Piece>(std::get_if<TransferMessage>(&forwarded->message));
    if (piece != nullptr) admit(piece->bytes);
  }
  if (auto* page = std::get_if<CopyPage>(&message)) {
    for (Item& item : page->items) admit(item.value);
  }
}

}  // namespace holdfast::sim
