---
topic: Languages and tools
summary: "Five packages for the private modules, hooks that are names, and a stored name that the move broke."
---

# Python's private modules

**The problem.** There were 47 private modules in one folder. Those that know the insides of `multiprocessing` lay among those that lay out a value. The extension imported eleven of them by name, in eleven files.

**The choice.** They are in five packages: `_core`, `_collectives`, `_pools`, `_compat` and `_launch`. A private module stays at the top only if a stored pickle can name it.

| for the stored names | against |
| --- | --- |
| Move all, and map old paths to new ones in the unpickler | A value with no handles is loaded by plain `pickle.loads`, which is faster and takes no map. |
| Move all, and leave a module that imports from the new one | New pickles would name the new path, which older releases can't load. |
| **Leave them where they are** | Chosen. Nine modules are outside the packages. |

**A mistake.** We found the stored names by searching the reducers, and the sample saves for the text `moorings.`. A masked array's description names a class, `_values.Masking`, and the samples hold descriptions in a form that the search did not see.
The test of the samples caught it four minutes after the move. `tests/saves/test_stored_names.py` now lists every such name.

**The hooks.** `_core/_hooks.py` gives the extension the name of the module for each job. We first meant to hand over the functions themselves. That would import NumPy's helpers and the pools' in each of a job's thousand processes, so the names are given and each is imported when it is first needed.
A function of Python's that did the importing would add a frame, and several rules about pools and forks read the caller's frames. The extension still names the public `moorings.errors`.
