# C++'s `get_many` over a view of a cursor read freed keys

Rank: 1. Status: fixed. Tests: `cases.clients.cpp_get_many_of_cursor_reads_freed_keys`, `cases.clients.cpp_put_many_of_view_stores_reused_buffer`.

**Found** by a model testing the clients. `get_many(cursor | std::views::take(1000))` found none of 300 keys.

**Cause.** The fix of [bug 407](407-stream-of-keys.md) kept a copy of each element. A cursor's are `string_view`s into a page that the next page frees.
`put_many` did the same with a view whose pairs point into a reused buffer.

**Fix.** Unless a forward iterator gives references, the bytes of each key and value are copied before the iterator moves on.

**Test.** Both cases fail before the fix.

**Cost.** `put_many` over a view that makes its pairs on the fly holds a copy of all values during the call, also where the pairs only point at memory that lasts. Containers are not copied.
