---
topic: Languages and tools
summary: "Arrays that are contiguous both ways, and the views that no rule can tell apart."
---

# The order of a row

## The problem

Fortran sees the shape of an array in C order reversed. One row, one column or an empty array is contiguous both ways, and NumPy does not record which order it "has". The guide promises that a part is put in its array's order. The fix of bug 3219 caused part of 3371, whose fix caused 3730 and 3901, and left 3729.

## What no rule can do

Let `col` be (50, 1) in C order, and `row` (1, 50) in Fortran's. The two views on each line have the same base, address, shape, strides and flags.

| must be in C order | must be in Fortran order | chosen |
| --- | --- | --- |
| `col[:2, ::2]` | `col.reshape(2, 25, order="F")[:, :1]` | Fortran's, as in cf8c3f30 ([3729](../bugs/3729-a-part-of-a-reshaped-column-changes-its-order.md)) |
| `row.T[:0]` | `row[:0, :1]` | C's, as in cf8c3f30 ([3902](../bugs/3902-an-empty-part-of-a-row-is-in-c-order.md)) |
| `col[:1, :0]` | `col.T[:, :0]` | the same |
| `row.T[:1, :0]` | `row[:, :0]` | Fortran's, since `row[:, :count]` is plain use |

To refuse both of a pair would break the one that works in cf8c3f30.

## The rule

**An array that has elements goes by its own shape and strides, exactly as in cf8c3f30.** So a part has its array's order, however that array was made, unless a step is longer than its axis.

An empty array was always in C order in cf8c3f30. So it is in Fortran's only if its strides allow that, and no base in C order could have given it.

## Options

We cut 113,620 parts from arrays of nine shapes in both orders: made so, transposed, or reshaped in three ways. The table counts wrong orders, and in brackets those that cf8c3f30 has right.

| rule | with elements, of 9,510 | with a step too long, of 18,450 | empty, of 24,330 | empty with such a step, of 61,330 |
| --- | --- | --- | --- | --- |
| cf8c3f30 | 0 | 6,510 | 12,165 | 30,665 |
| The base decides (3371's fix) | 582 (582) | 6,624 (1,416) | 3,230 (1,597) | 21,425 (6,913) |
| Chosen | 0 | 6,510 (0) | 797 (40) | 18,816 (2,894) |

The wrong guess was that `base` is the array that was sliced. It is the one that owns the memory, before any transposing or reshaping.
