# How Fortran takes an array

The module takes arrays as `type(*)`, and reads gfortran's descriptor to refuse those whose elements are in doubt. That leaves one wrong answer
([bug 232](bugs/232-fortran-transposed-component.md)) and two needless refusals ([22](bugs/022-fortran-empty-array.md), [230](bugs/230-fortran-refuses-array-from-intrinsic.md)).
This looked for a declaration that needs no such reading. There is none.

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
