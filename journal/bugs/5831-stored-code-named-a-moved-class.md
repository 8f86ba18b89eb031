# Bug 5831: code in a save named a class that had moved

**How it showed.** A published lambda that used `Team`, from `from moorings import Team`, was saved with the class's old path. After a load its `lookup` raised `BadMessage`, for want of `moorings._teams`. So would all else under that name.
The same held for `Plan`, `LocalCluster`, `LocalNode` and asyncio's `Team` and `Plan`, and for a notebook's functions and classes. The save was made by giving the class its old `__module__`, and not by the old build.

**Found by.** A tester of the grouping of Python's private modules, before any release had it.

**Cause.** A function that travels by value pickles its globals, and a class is pickled as its defining module and name. The list of stored names had only what our own reducers call.

**Fix.** The three old modules are back, each with only those names. A `find_class` that maps old paths would have put Python into every unpickling.

**Test.** `tests/saves/test_stored_names.py` lists the old paths and the new ones, and fails if a public name's module is not in that list.
