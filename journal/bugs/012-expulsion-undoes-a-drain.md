# Bug 12: an expulsion undid a drain

**How it showed.** Two drained hosts were paused for longer than `--expel-after`, and joined again. They took copies from two more that were drained, and stopping all four lost values.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Draining was a mark on the member, and a host that returns is a new member.

**Fix.** The process remembers that it was draining, and the view that lets it back in marks it again, before any group is opened with it.

**Cost.** None.

**Test.** `a_drained_host_is_still_drained_when_it_returns_from_an_expulsion`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix.

**Attacked.** A second reader only read it, with an expulsion before, during and after the drain in mind, and found nothing.
