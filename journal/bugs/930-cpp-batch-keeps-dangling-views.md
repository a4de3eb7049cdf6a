# C++'s `get_many` over a view of a cursor read freed keys

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_get_many_of_cursor_reads_freed_keys`, `cases.languages.cpp_put_many_of_view_stores_reused_buffer`, `cases.languages.cpp_put_many_of_view_of_references_stores_last`, `cases.languages.cpp_put_many_of_view_of_spans_throws`, `cases.languages.cpp_put_many_of_long_view_stores_only_its_tail`.

**Found** by a model testing the clients. `get_many(cursor | std::views::take(1000))` found none of 300 keys.

**Cause.** The fix of [bug 407](407-stream-of-keys.md) kept a copy of each element. A cursor's are `string_view`s into a page that the next page frees.
`put_many` did the same with a view whose pairs point into a reused buffer.

**Fix.** Only a container's or a contiguous view's elements are used in place. For other ranges the bytes of each key and value are copied before the iterator moves on, and sent whenever they pass 64 MiB.

**Wrong at first.** The first fix copied all before it sent any, and trusted any forward iterator that gives references. A model testing it found that a view of spans into a field of 1 GiB threw `bad_alloc` under a memory limit,
and that a view which returns a reference to a reused buffer still stored only its last pair.
The second split a view by bytes alone, so of 200,000 small pairs it refused the first batch as too long and stored the rest. Another model found that; a full batch is now sent too.

**Test.** The first two cases fail before the fix, the next two with the first fix, and the last with the second.

**Cost.** A copy of a view's keys and values, at most 64 MiB at a time. A larger view is several batches, each with its own time limit, so in an outage the call takes that many times as long.
