# Bug 39: one `recv` rewrote an imported class

**How it showed.** A worker had `from ocean import Grid`, and a notebook sent an instance of its own `Grid`.
From then on `ocean.Grid` had the notebook's constants and methods.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The class was found by the sender's name for it, but whether to fill it in was decided by its own
name, `ocean.Grid`. Likewise a local class was filled in when its instance came home, which put its attributes
back as they had been.

**Fix.** A definition fills in only a class that this process made from such a definition, and never one that
was found by name.

**Cost.** It reads cloudpickle's private table of the classes that it has met.

**Test.** `test_receiving_an_instance_leaves_an_imported_class_of_that_name_alone` and
`test_a_class_is_not_rewound_when_its_instance_comes_home`, in `tests/notebooks/test_classes.py`.

**Attacked.** A second reader sent a local class out by cloudpickle, as Dask does, and had its instance sent home. The class was rewound, since Moorings had never sent it and took it for new.
Now a class counts as made here only if cloudpickle had not met it: `test_a_class_that_left_by_another_route_is_not_rewound_either`.
