# How Fortran takes an array

The module took all arrays as `type(*)`, and read gfortran's descriptor to refuse those whose elements were in doubt. That left a wrong answer
([bug 232](bugs/232-fortran-transposed-component.md)) and two needless refusals ([22](bugs/022-fortran-empty-array.md), [230](bugs/230-fortran-refuses-array-from-intrinsic.md)).
Two searches found no declaration that needs no such reading. [Typed procedures](#typed-procedures) then ended the wrong answer. The refusals remain.
Two more wrong answers ended when it stopped taking [bare arrays of strings, and derived types](#strings-and-derived-types).

## What each declaration is given

A model passed about 20 expressions to 12 declarations with gfortran 12.2 and 16.2, and printed the descriptors and elements that arrived. `pd` is a pointer argument that points to `cells%depth`.

| Argument | `cells%depth` | `transpose(cells%depth)`, once or twice | `pd` |
|---|---|---|---|
| `type(*)`, as now | Right | Whole cells. Told from `cells` only by transposed strides | Wrong, but can be told |
| `real(8) :: v(:, :)` | Right | **Other components, and cannot be told** | **Wrong, and cannot be told** |
| `real(8) :: v(..)` | Right, but 12 cannot compile `z%im` | Whole cells, and can always be told | Wrong, but can be told |
| `class(*)` | 16: right. **12: whole cells** | Whole cells, and can always be told | Wrong, but can be told |
| `contiguous` | Right | Right | Right |

So gfortran passes the wrong elements to a program's own `real(8) :: v(:, :)` too. We had believed otherwise, probably from a contained procedure, for which it may make a copy.

## Options

The first two were built into `put`, for matrices, and called from a program under `-Ofast`.

| Option | Result |
|---|---|
| A procedure for each intrinsic type and rank | Worse. It stored wrong numbers for every transposed component, also those that are refused today |
| `contiguous` | Right, though with 16.2 only without `target`. But the caller then packs sections on its stack: the interior of a matrix of 1,500 by 1,500 crashed it, as it would every rank |
| `class(*)` | It would have to refuse `cells%depth` with 12.2, at run time. The offset of the component does not arrive |
| A procedure for each intrinsic type, of assumed rank | No generic name can hold both these and one for derived types. Every put of a derived type, scalars too, would stop compiling, as would `put(key, z%im)` with 12.2 |
| Refusing matrices that might be a transposed part | That is every matrix of a complex or derived type |

The last three would end the wrong answer, each by breaking programs that are ordinary and right. What they would catch is a component that is transposed twice,
or whose matrix is one cell, or one row with a stride past its end. Among 70 more expressions in `put` and `put_array`, both compilers stored no other wrongly. The stored value is then longer than the caller's, so `get_into` or `get_array` of the same shape fails.
We kept the interface.

## A second look

A model printed every field of the descriptors, with both compilers, for the ways that were left.

| Try | Result |
|---|---|
| The offset, version and attribute, which the binding does not read | Equal for `cell` and `transpose(cell%b)` of 1 by 1, and for an empty `pack(...)` and `y(0:*)` |
| No `intent`, and `target` on the store too, so that the caller might fear aliasing and copy a transposition | It does not copy |
| `bind(c)`, so that the caller makes the descriptor | For a transposed component it gives the right type, but the first component's address, and looks like `cells%depth`. That is worse |
| `bind(c)` for empty arrays | It tells an empty expression from `y(0:*)`, though not `z(1:-1)` from `y(*)`. But such a procedure can have no `class` argument, so `store%put_array` cannot be one |

## Typed procedures

A procedure for each kind knows how large an element should be, and can tell `real(10)` from `real(16)` ([bug 931](bugs/931-fortran-extended-real-passes-for-quad.md)).
Arrays and checkpoints take no derived type, so they became `real(k) :: v(..)` at no cost. `get_into` and `get_many` cannot be given a transpose, and are as they were. The question was `put`.

| Option for `put` | What it breaks |
|---|---|
| Typed, of assumed rank; derived types move to a new call | Every put of a derived type, scalars too. `put(key, z%im)` crashes gfortran 12. An empty `pack(...)` is refused at run time (bug 22) |
| `class(*) :: v(..)` | With 12, `cells%depth` of any rank must be refused at run time |
| `class(*) :: v(:, :)` for matrices | The same for a matrix of components, which is an ordinary thing to put |
| **Typed for matrices only**, as only a matrix can be a transpose | A matrix of a derived type no longer compiles |

We had found that `real(8) :: v(:, :)` "cannot be told". That was wrong. The caller's descriptor does give the size of a whole cell, with 12.2 and 16.2, but the procedure
builds a new one before it passes `v` on. One that declares `v(..)` passes on the caller's. So the interface says `(:, :)` and the definition `(..)`. That is outside the standard, and
relies on both taking the same descriptor. It was tried with gfortran 12.2, 15.3 and 16.2, and with no other compiler.

`put_many` is typed and of assumed rank. A procedure for each rank would have kept its derived types, but exposed it to bug 230 with gfortran 12. An error while compiling is better than one at random.

| Cost | |
|---|---|
| Source | Eight short procedures, included once for each of 19 kinds |
| A matrix of a derived type | `put(key, reshape(cells, [size(cells)]))` stores the same bytes |
| A batch of a derived type | `put_many(keys, transfer(cells, [0_int8]))` does |

## Strings and derived types

For `names(2:3)` of a `character(:)` array the binding took `names(1:2)` ([bug 935](bugs/935-fortran-deferred-length-section.md)), and for an allocatable component it stored an address
([bug 3721](bugs/3721-fortran-stores-addresses-of-components.md)). Both said OK, and only a comment warned of them. Now the binding takes only what the compiler describes rightly.
We looked for ways to keep the sound cases compiling as they were.

| For strings | Result, with gfortran 16.2 unless it says otherwise |
|---|---|
| `contiguous`, `keys(*)`, `bind(c)` or `class(*)` | Each gets `names(1)`. With 12.2, the first two crashed |
| `character(*), pointer, intent(in)` | The compiler refuses a `character(:)` array, which is just what is wanted. But the language then also rules out constructors, and every array that is not a `target` |
| `character(:), allocatable` beside the function | Not built. It would take only whole arrays of deferred length, and double the procedures for batches |
| **An elemental function, `holdfast_strings`** | Right for 15 kinds of array and section, with 12.2 too. The exception was a pointer component, whose length 12.2 already gets wrong in the program's own `len` |

A single string, also `names(2)`, arrives rightly and needs no change.

| For derived types | Result |
|---|---|
| Ask gfortran's table of the type whether it has allocatable components | Not built. It says nothing of pointers, and an array of `type(*)` has no table |
| Refuse a value in which some word is an address of this process | Not built. An integer or padding may look like one, so sound programs would fail at random |
| **Refuse them all** | The caller vouches for a type by passing its bytes |

A generic name cannot hold a procedure for `type(*)` and one for `holdfast_string` of the same rank. So the puts of one dimension became typed, as those of two were. `get_many` did too, which ended
[bug 937](bugs/937-fortran-batch-of-strings-crashes-compiler.md). Those calls refuse a derived type while compiling, and the others when they run. Bare strings as values still compile, so that the error can name the function.

To see what else this breaks, 78 pairs of a call and an argument of numbers were run before and after, with both compilers: components, parts of complex numbers, pointers, associate names and results of functions.
One changed. A vector of `class(*)` with elements of 8 bytes, which had passed by luck, no longer compiles in a put.

| Cost | Measured |
|---|---|
| 100 `get_many` of 10,000 keys, in one rank on busy cores | 1.15, 1.36 and 1.16 s of processor time before; 1.19, 1.19 and 1.57 s after |
| Under `-Ofast`, the function's result is on the stack | 24 bytes a string. A million overflowed 8 MiB, but not when they were assigned to an allocatable array first |
| So is that of `transfer` | 32 MB overflowed it. A pointer from `c_f_pointer` copies nothing |
| `[holdfast_strings(table)]` | gfortran 12.2 leaks each string, 43 MB in 5,000 calls of 100. We had meant to offer one dimension only, and added the second for this reason. The plain call leaks nothing |

### Second reading

A model looked for refused forms that could be kept safely, and found none.

| Form that worked at 3d83c52e | Why it stays refused |
|---|---|
| Arrays of strings of a fixed length, `character(1)` too | By the table above, a section of a `character(:)` array has the same descriptor |
| `bind(c)` and `sequence` types | No procedure can take just those, and a descriptor says only that the type is derived |
| An absent optional argument as the `into` of `get_many` | Procedures of one generic name cannot differ only in an optional argument, and one for `type(*)` brings back bug 937 |

The compiler does not object to the last. With 12.2, an absent or unallocated array of a given rank gives an error, and an absent one of assumed rank crashes.

Checkpoints, their fields and `put_array` refuse `names(2:3)` too. `at_most` was right as an absent optional argument, a component and a positional one, under `-O0` and `-Ofast`.
