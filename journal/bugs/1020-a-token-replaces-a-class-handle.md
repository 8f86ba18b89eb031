# Bug 1020: Dask's token replaced the handles of a script's class by tuples

**How it showed.** A script's class had a handle as an attribute, or a method that used a global one. After `client.submit(Model().deepest)`, the submitter's own `Model.depth` was a tuple, and the value was freed. A method's `SST[0]` gave a text in place of 15.0.

**Found by.** A tester of the clients.

**Cause.** In the pickle that Dask hashes, a handle is a tuple with its id. Dask loads that pickle too, and cloudpickle then finds the very class and sets all its attributes again.

**Fix.** If such a pickle has a handle in it, its load sets nothing on any class. To load the handle itself would not do: a copy of its owner, which Dask throws away, may drop it. A copy of the handle would outlast the user's `drop`.

**Cost.** The name `pickle` in `dask.tokenize` is replaced, once a handle has been hashed. Tokens are as they were.

**Test.** `test_a_token_leaves_the_handles_of_a_scripts_class_as_they_were` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester reran the find's script, which passed, and saw both cases of the token's test fail on the old code and pass on the new. The change itself was not read, and no relative was tried.
