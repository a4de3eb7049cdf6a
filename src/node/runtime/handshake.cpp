#include "node/runtime/handshake.h"

#include <sodium.h>

#include <cstring>

#include "base/errors.h"

namespace holdfast::core {
namespace {

template <class T>
T random_bytes() {
  static const bool ready = sodium_init() >= 0;
  if (!ready) throw StartError("libsodium cannot start; check that /dev/urandom is readable");
  T bytes;
  randombytes_buf(&bytes, sizeof bytes);
  return bytes;
}

}  // namespace

bool same_signature(const Signature& a, const Signature& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

Secret random_secret() { return random_bytes<Secret>(); }
uint64_t random_number() { return random_bytes<uint64_t>(); }

Secret secret_from(std::string_view text) {
  Secret secret = random_secret();  // This also starts libsodium.
  crypto_generichash(secret.data(), secret.size(), reinterpret_cast<const uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return secret;
}

// Covers the step and all that was said so far, so that no signature serves in another place.
Signature Handshake::sign(Step step) const {
  constexpr size_t kSigned = offsetof(Greeting, signature);
  std::array<uint8_t, 1 + 2 * kSigned> text{static_cast<uint8_t>(step)};
  std::memcpy(&text[1], &hello_, kSigned);
  if (step != Step::kHello) std::memcpy(&text[1 + kSigned], &answer_, kSigned);
  Signature signature;
  crypto_generichash(signature.data(), signature.size(), text.data(), text.size(), secret_.data(),
                     secret_.size());
  return signature;
}

void Handshake::make_hello(Purpose purpose, Member from, Member to, const Ends& ends) {
  hello_ = {.purpose = purpose,
            .from = from,
            .to = to,
            .dialer = ends.dialer,
            .listener = ends.listener,
            .stack = ends.stack};
  hello_.nonce = random_bytes<decltype(hello_.nonce)>();
  hello_.signature = sign(Step::kHello);
}

bool Handshake::take_answer(const Greeting& answer) {
  answer_ = answer;
  return same_signature(answer.signature, sign(Step::kAnswer)) && hello_.is_for(answer.from);
}

Signature Handshake::proof() const { return sign(Step::kProof); }

bool Handshake::take_hello(const Greeting& hello) {
  hello_ = hello;
  return same_signature(hello.signature, sign(Step::kHello)) && hello.purpose <= Purpose::kLast;
}

bool Handshake::was_dialed(const Ends& ends) const {
  const bool left_its_stack = hello_.stack != 0 && ends.stack != 0 && hello_.stack != ends.stack;
  return hello_.listener == ends.listener && !left_its_stack;
}

// A source may have been translated, or a stranger who had the port earlier may pass the hello on.
// Only the first can be if the hello names this member, as it had the port before it was known.
void Handshake::make_answer(Member self, const Address& source) {
  answer_ = {.purpose = hello_.purpose, .from = self, .to = hello_.from};
  if (hello_.dialer != source && (hello_.to != self || self == kAnyone)) answer_.dialer = source;
  answer_.nonce = random_bytes<decltype(answer_.nonce)>();
  answer_.signature = sign(Step::kAnswer);
}

bool Handshake::take_proof(const Signature& proof) const {
  return !asks_for_name() && same_signature(proof, sign(Step::kProof));
}

}  // namespace holdfast::core
