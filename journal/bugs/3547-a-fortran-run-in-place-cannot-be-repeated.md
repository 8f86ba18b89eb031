# Bug 3547: a Fortran run in place on a component can't be repeated

**Found by.** A model that tested the clients and connectors.

**How it showed.** A Fortran run in place on a component, `moorings_run(plan, cells%t, cells%t)`, times out. The tile has been partly overwritten, so every repeat is refused as unfinished, and the plan is stuck. It passes if the array is a plain one.

**Promise.** A run whose `out` overlaps its tile can be repeated with the arrays as it left them.

**Cause.** gfortran passes each component section as a temporary of its own, and copies `out` back. `share_memory` in `plan.rs` sees no overlap, so the run writes early and keeps the old tile's digest.

**Fix.** Open.

**Test.** `test_a_run_in_place_on_a_component_can_be_repeated` in `tests/integrations/test_fortran_components_in_place.py`, which is expected to fail.
