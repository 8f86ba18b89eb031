# Bug 62: `moorings check` ran another user's code

**How it showed.** After `pip install /tmp/x.whl`, another user made a folder of that name, and `moorings check` imported its package from there.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The commands looked for their packages under the path that pip had installed from. They also looked two folders above the package, which after `pip install --target /tmp/x` is `/tmp`.

**Fix.** They look only on Python's own path.

**Cost.** After `pip install .`, the two tools must be installed too. The error says how.

**Test.** `test_the_checker_is_not_taken_from_a_place_that_may_be_another_users` in `tests/watching/test_commands.py`.

**Checks replaced.** That test replaces `test_the_checker_is_found_in_the_checkout_that_pip_installed_from`, which demanded the hole.

**Attacked.** A second reader checked that the command starts Python with `-P`, so the current folder is not searched either, and ran the test and the first script. The replaced test demanded
the hole, and the new one plants a package in both places.
