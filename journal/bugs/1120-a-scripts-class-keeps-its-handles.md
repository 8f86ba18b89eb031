# Bug 1120: a script's class that has been through Dask keeps its handles after `drop`

**How it showed.** A script's class has a handle as an attribute, or a method that uses a global one. It is submitted to a scheduler in the same process. The user drops the handle and Dask forgets the task, but the value stays until the attribute or the class is deleted.

**Found by.** The developer of the fix for [bug 1021](1021-a-dataframe-keeps-the-users-handles.md).

**Cause.** cloudpickle loads a class into the process that defined it by setting its attributes anew. So the user and the scheduler's tasks have one class, with the scheduler's handles. To let the user drop one would free a task's argument.

**Still open.** This is a late free. Nothing has been tried. The scheduler could load a class of its own, but Dask in threads would then give back instances of that other class.

**Test.** `test_the_dropped_handle_of_a_scripts_class_lets_go_once_its_task_has` in `tests/with_dask/test_tasks.py` is expected to fail.

**Since.** [The Dask adapter's last rules](../decisions/dask-stops-growing.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. Plain cloudpickle also replaces the class's attributes. A passing test still records today's behaviour, and must go with a fix.

`test_the_dropped_handle_of_a_scripts_class_lets_go_once_its_task_has`, in `tests/with_dask/test_side_paths.py`, is expected to fail.

**Given up.** As in bug 56, the user and the scheduler have one handle between them, so to obey the drop could free a task's argument.
