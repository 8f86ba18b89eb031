# Bug 88: a host behind a detour could not join again after a long pause

**How it showed.** A host that reached most others only through a third worked well until it was expelled once. It then stayed out until it was restarted, which wipes its copies.

**Found by.** One of the reviews of f7ed91f.

**Cause.** An expelled host joins again once it reaches half of the members, and it tried only the direct paths.

**Fix.** It also asks up to three of the members that have answered to probe the one that has not. Nothing is forwarded for it, so a third still forwards only between members.

**Cost.** Up to three more connections for each member that is sought, in each round. What nodes say to each other has changed.

**Test.** `test_an_expelled_host_joins_again_through_a_third`.

**Attacked.** A second reader only reran its script and its test, the test under load.
