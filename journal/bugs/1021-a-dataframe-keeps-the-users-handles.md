# Bug 1021: a Dask DataFrame's tasks had the user's own handles, so `drop` freed their arguments

**How it showed.** The scheduler was in the client's process, as it is by default. The user computed `dd.from_map(read, handles)` and dropped the handles. The queued tasks raised `HandleDropped`. So did a task whose class had a handle as an attribute, and a new table that was made of equal handles.

**Found by.** A tester of the clients.

**Cause.** Dask keeps one expression for each token. The scheduler's load found the client's, and threw its own handles away. With a script's class it is the other way round: cloudpickle fills the user's class in with the scheduler's handles.

**Fix.** An expression is reused only if it has the very handles that the new one would have. And `drop` does nothing to a handle that the load of a graph has made, since only a shared class can give it to the user.

**Cost.** An operand that is equal to a known one, and not the same object, is searched for handles. The value of such a class's handle is freed late, which is [bug 1120](1120-a-scripts-class-keeps-its-handles.md). The tests need `pyarrow`.

**Test.** `test_a_dataframes_arguments_may_be_dropped_with_the_scheduler_in_this_process`, `test_a_dataframe_does_not_get_the_handles_of_an_equal_one` and `test_dropping_the_handle_of_a_scripts_class_leaves_it_to_a_task` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester reran the find's script, which passed, and saw the four cases of its tests that were tried fail on the old code. Seven more kinds of DataFrame whose handle is dropped after the submit (a keyword, from_map, from_delayed, a closure, a column, a groupby, set_index) were right and left nothing, with processes and with threads; six of them fail on the old code. Plain DataFrames, a chain of 25 assignments and a frame of 300,000 objects were right and about as fast as before. No node was killed.
