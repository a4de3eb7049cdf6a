# After a rolling drain, a guest stayed with a drained process and got `Unavailable`

Rank: 2. Status: fixed. Tests: `cases.guests.guest_sticks_to_drained_process`.

**Found by** a model that tried to break the fixes of this part.

**How it showed.** Every rank that the guest knew had been drained, and one of those processes ran on. Its calls failed, while a new guest's
worked.

**Cause.** That process completed the guest's handshake and then dropped it. Each time the guest had found a gateway, and so never read the
new record.

**Fix.** A drained process puts guests off in the handshake. The finder saw the case fail, and it passes now.

**What is left.** A process that a restart has replaced still answers, as it may be the only one to know the view that did. It was not tried
whether a guest can stick to that.
