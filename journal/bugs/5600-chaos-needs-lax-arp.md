# `holdfast chaos` never started on a host with `arp_ignore=1`

Rank: 2. Status: fixed. Tests: `chaos.DroppedPackets.NodesReachEachOtherThoughTheRouterAnswersArpOnlyForAPortsOwnAddress`.

**Found by** a model running the tests on a cluster's machine.

**How it showed.** No rank reached another.

**Cause.** A new network namespace inherits that setting. The router had its address only on `lo`, so it answered no request that came in by a port.

**Fix.** Each port has the address. The host's settings are left alone.
