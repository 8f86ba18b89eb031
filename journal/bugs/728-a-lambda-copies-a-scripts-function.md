# Bug 728: a lambda in a message made a script's function use the sender's globals

**How it showed.** Rank 0 sent one of the script's functions beside a lambda. On rank 3 it computed with rank 0's globals. Sent from an exit hook or a late thread, it did so with no lambda.

**Found by.** A tester of the clients.

**Cause.** Once anything in a body needed its definition, every function of the main module was copied. And Python removes `__main__.__file__` after a script's last line, so the script was then taken for a notebook.

**Fix.** A script's own function goes with its name and a digest of its code, and the receiver uses its own if they match. The copy goes too, for a receiver that has no such function. A method is the receiver's only if its class is. This missed class methods, which were still copied ([bug 893](893-a-lambda-copies-a-class-method.md)).
Where a copied function has it as a global, it is copied as before, like the other globals. So neither depends on what else is in the body. A script is also known by its loader, which stays.

**Cost.** Such a body is a little longer, and takes longer to pickle.

**Test.** `test_a_scripts_function_goes_by_name_whatever_goes_with_it` and `test_and_so_does_that_of_a_spawned_child` in `tests/notebooks/test_functions.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the three new test cases fail on the code before the fix. Fifteen kinds of callable went beside a lambda, by `send` and `put`, under three start methods. Fourteen were the receiver's own, but a class method still used the sender's globals (bug 893). That a lambda's copy of its globals includes a script's function is what the guide promises, and plain pickle gives no other answer, since it refuses a lambda.
