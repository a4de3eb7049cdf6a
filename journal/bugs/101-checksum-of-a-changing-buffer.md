# A buffer that changed during a put was stored with a wrong checksum

Rank: 1. Status: fixed. Tests: `cases.calls.checksum_of_a_changing_buffer`, `base.Value.HasTheChecksumOfItsCopyEvenIfTheSourceChanges`.

A model testing the core put a NumPy array that another thread was changing. In a job of one rank the put was acknowledged, and every later snapshot failed.

`Value::copy_of` hashed the caller's bytes a second time, instead of its copy, for values over 256 KiB. It now hashes the copy, and its tail too. Other values were hashed in place already. The unit test fails on the old code. There is no cost.
