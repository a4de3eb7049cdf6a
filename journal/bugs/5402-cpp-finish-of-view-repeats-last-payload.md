# C++: `finish` over a view gave every child the last payload

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_finish_of_view_gives_all_children_one_payload`.

**Found by** a model testing the C++ API.

**How it showed.** A view made "5", "6" and "7" in one string. All three children got "7".

**Cause.** `Claim::finish` kept a pointer to each element, and took a reference for proof that the list held its payloads.

**Fix.** It copies each element as it reads it. So a view of temporaries now compiles too. The only other loop over a list, `batch_over`, already copied.

**Test.** The case fails at f119590d, and passes with the fix. It used to pass if the program did not compile, and no longer does.
