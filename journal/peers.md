# Other systems, as seen at release 0.4.0

These three were run on one 32-core virtual machine, over loopback, with values of 128 bytes. Only Valkey has been run
[beside Holdfast](performance-0.4.0.md#against-valkey-cluster); [faults.md](faults-0.4.0.md) has Holdfast's own stalls.

| System | What was seen |
|---|---|
| Valkey Cluster 9.1, with 8 shards and 3 copies | A kill stalled keys for 23 s by default, and about 1 s with a timeout of 500 ms. A primary that woke after its failover answered queued gets with old values, and lost queued writes that did not use `WAIT` |
| etcd 3.4, with 3 members | About a tenth of Valkey's rate with one call at a time, and a stall of 1.0 to 1.4 s after a kill |
| OpenDHT 2.4 | About 3% of that rate of Valkey's. It refused a value of 64 KiB |

These were only read about, and may have changed since.

| System | Offers | When a node is lost |
|---|---|---|
| C-MPI | Put and get, by Kademlia over MPI | It has three copies, but no versions or repair, and a get asks one copy |
| SmartSim | Arrays in Redis, for Fortran, C and Python | Its cluster keeps no replicas |
| Dragon's DDict | Batches, waits, counters and checkpoints | It restarts and restores |
| Mochi's Yokan | Batches, waits, listing and snapshots | No replication was found |
| ZHT | Compare-and-swap and waits, shown on 32,000 cores | Its paper describes replication |
| DAOS | A storage tier with fault domains, paced rebuilds and erasure coding | It carries on. By default, excluding the node takes about 32 s |
