# Bug 3547: a Fortran run in place on a component can't be repeated

**Found by.** A model that tested the clients and connectors.

**How it showed.** A Fortran run in place on a component, `moorings_run(plan, cells%t, cells%t)`, times out. The tile has been partly overwritten, so every repeat is refused as unfinished, and the plan is stuck. It passes if the array is a plain one.

**Promise.** A run whose `out` overlaps its tile can be repeated with the arrays as it left them.

**Cause.** gfortran passes each component section as a temporary of its own, and copies `out` back. `share_memory` in `plan.rs` sees no overlap, so the run writes early and keeps the old tile's digest.

**Fix.** If the tile and `out` are both packed and apart, as such copies are, the Fortran module puts `out` back after a try that fails. To write later would not do: a fetch can time out with half of `out` filled. To accept any tile in a repeat would give an old step in silence.

**Cost.** Such a run keeps a copy of `out` while it lasts, if it is given `stat`. Without that it can't be repeated.

**Test.** `test_a_run_in_place_on_a_component_can_be_repeated` in `tests/languages/test_fortran_arrays.py`.
