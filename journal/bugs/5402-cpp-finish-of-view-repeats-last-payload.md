# `finish` over a lazy list gave every child the last payload

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_finish_of_view_gives_all_children_one_payload`, `cases.languages.python_finish_of_lazy_list_gives_one_payload`.

**Found by** a model testing the C++ API.

**How it showed.** A view made "5", "6" and "7" in one string. All three children got "7".

**Cause.** `Claim::finish` kept a pointer to each element, and took a reference for proof that the list held its payloads.

**Fix.** It copies each element as it reads it. So a view of temporaries now compiles too. The only other such loop in C++, `batch_over`, already copied.
A model then found the same fault in Python, which made a list of the buffers before it copied any. It has the same cure.

**Test.** The models that found them saw both cases fail at f119590d, and both pass with the fix. The first used to pass if the program did not compile, and no longer does.
