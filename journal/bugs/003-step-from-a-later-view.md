# Bug 3: one host's death aborted a second, healthy node

**How it showed.** One of eight hosts was killed while the registry answered the first member 0.2 s late. That member
panicked with "only a newcomer is promoted", and what the two had kept was lost.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The first member gathers the others' steps for aimed groups, and keeps any that come from a later view than its own.
A group's epoch is the number of the view that last changed it. When the member's own proposal changed that group too, the two
epochs matched by chance, and the step was applied to a group that it had never been meant for.

**Fix.** A step counts only if its epoch is that of a view before the one that is being made.

**Cost.** None.

**Test.** `a_step_from_a_later_view_is_void_although_its_epoch_matches`, in `crates/protocol/tests/views.rs`, panics without the fix.
So did 6 of 1,000 seeds of the simulator with its new option `--laggards`, which delays the registry's answers.

**Attacked.** A second reader read the rule, and ran 600 fresh seeds with `--laggards --aimed --ambush`. It held.
