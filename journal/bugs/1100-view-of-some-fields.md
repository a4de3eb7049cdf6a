# `get_into` a view of some fields overwrote the others

Rank: 1. Status: fixed. Tests: `users.conversions`.

**Found by** a model reviewing the clients. `put` of `cells[["depth", "speed"]]` also stored the other fields.

**Cause.** NumPy shows them as padding, and padding was copied as data. A gap after the last field does not even show in the buffer's format.

**Fix.** A view whose dtype has gaps is copied field by field. The gaps are stored as zeros, and never written. Refusing it would also have refused slices of aligned structures.
