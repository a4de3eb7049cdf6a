# An array inside a wrapper escapes the checks for masks, hidden fields and pointers

Rank: 1. Status: fixed. Tests: `cases.languages.wrapped_buffer_escapes_field_and_mask_checks`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** - a put of a view of some fields stores the other fields too, not zeros; - `get_into` such a view overwrites the other fields of the caller's array; - `put` and `put_array` store a masked array's masked elements as data, also through a memoryview; - a put of a ctypes union stores its pointer, also through a memoryview.
Promise: __init__.py ("refuses pointers and masked elements, and zeroes fields outside a view"). Refusing the wrapper would be right too.
With --control the arrays are passed as they are.

**Cause** (read, and borne out by the control): omits_fields in bindings/python/strided.cpp looks only behind a memoryview. hides_elements and holds_pointers in arguments.cpp, and _unmasked in holdfast/arrays.py, look behind nothing.

**Fix.** Every check looks at the object that owns the memory, behind any number of wrappers, and the calls on arrays use the same `check_elements`. A ctypes object is judged by its type and that type's bases, which also finds a pointer in a union inside a structure.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
